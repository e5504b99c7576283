#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::snapshot::run_input(input));
