#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::ntlm::run_input(input));
