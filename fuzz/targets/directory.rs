#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::directory::run_input(input));
