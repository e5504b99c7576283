#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::access_spool::run_input(input));
