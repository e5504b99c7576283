#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::websocket::run_input(input));
