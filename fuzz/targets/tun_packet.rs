#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::tun_packet::run_input(input));
