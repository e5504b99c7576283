#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::pac::run_input(input));
