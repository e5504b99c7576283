#![no_main]

libfuzzer_sys::fuzz_target!(|input| weir_fuzz::staff_list::run_input(input));
