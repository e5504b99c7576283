#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::cell_forward::run_input(input));
