#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::datagram::run_input(input));
