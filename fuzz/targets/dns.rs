#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::dns::run_input(input));
