#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::json_api::run_input(input));
