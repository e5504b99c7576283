#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::cell_backward::run_input(input));
