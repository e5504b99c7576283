#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::system_state::run_input(input));
