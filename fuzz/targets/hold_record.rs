#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::hold_record::run_input(input));
