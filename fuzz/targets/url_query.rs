#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::url_query::run_input(input));
