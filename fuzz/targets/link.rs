#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::link::run_input(input));
