#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::console::run_input(input));
