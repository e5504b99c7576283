#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::http::run_input(input));
