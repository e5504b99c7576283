//! Keeps other tests' deployments from running beside a test that needs a minimum throughput.
//!
//! One deployment per CPU saturates the machine. Each test has its own thread, whose end releases the lock. The lock serves
//! `cargo test`. Nextest gives each test a process, and isolates the group `load-sensitive` of `.config/nextest.toml`.

use std::{any::Any, cell::OnceCell, sync::RwLock};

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
