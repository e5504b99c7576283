#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::socks::run_input(input));
