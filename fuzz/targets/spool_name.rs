#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::spool_name::run_input(input));
