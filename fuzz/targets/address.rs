#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::address::run_input(input));
