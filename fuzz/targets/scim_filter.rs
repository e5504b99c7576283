#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::scim_filter::run_input(input));
