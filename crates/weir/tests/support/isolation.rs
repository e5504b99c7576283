//! Keeps other tests' deployments from running beside a test that needs a minimum throughput.
//!
//! One deployment per CPU saturates the machine. Each test has its own thread, whose end releases the lock. The lock serves
//! `cargo test`. Nextest gives each test a process, and isolates the group `load-sensitive` of `.config/nextest.toml`.

use std::{
    any::Any,
    cell::OnceCell,
    hint::spin_loop,
    sync::{Arc, RwLock},
    thread,
};

static MACHINE_LOCK: RwLock<()> = RwLock::new(());

thread_local! {
    /// A `LockResult`, which holds the lock even if a failed test has poisoned it.
    static MACHINE_GUARD: OnceCell<Box<dyn Any>> = const { OnceCell::new() };
}

/// Waits for the running deployments, and delays new ones until this test ends. It must precede the test's own.
pub fn reserve_machine() {
    if let Ok(group) = std::env::var("NEXTEST_TEST_GROUP") {
        assert_eq!(group, "load-sensitive", "add this test to that group in .config/nextest.toml");
    }
    MACHINE_GUARD.with(|guard| _ = guard.get_or_init(|| Box::new(MACHINE_LOCK.write())));
}

/// Waits while another test has reserved the machine.
pub fn share_machine() {
    MACHINE_GUARD.with(|guard| _ = guard.get_or_init(|| Box::new(MACHINE_LOCK.read())));
}

/// Reserves the machine, and runs `test` while one busy thread for each of its CPUs competes with it.
pub fn run_under_cpu_load(test: impl FnOnce()) {
    reserve_machine();
    // The threads end when this is dropped, which a panic does too.
    let owner = Arc::new(());
    for _ in 0..thread::available_parallelism().unwrap().get() {
        let observer = Arc::downgrade(&owner);
        thread::spawn(move || {
            while observer.strong_count() > 0 {
                spin_loop();
            }
        });
    }
    test();
}
