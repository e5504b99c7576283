#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::record::run_input(input));
