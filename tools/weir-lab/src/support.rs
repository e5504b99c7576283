//! Detects whether this machine can run a lab.

use std::fs::File;
use std::io::Write;

use crate::error::{Error, Result};
use crate::namespace::Namespace;

/// The environment variable that turns "the lab cannot run here" from a test failure into a skipped test.
pub const SKIP_VARIABLE: &str = "WEIR_SKIP_LAB_TESTS";
/// Names a file that gets a line for each skipped test.
const SKIP_LOG_VARIABLE: &str = "WEIR_SKIPPED_TEST_LOG";

/// Checks for root, namespaces, TUN devices, `ip` and `nft` by using each of them in a temporary namespace.
pub fn check_support() -> Result<()> {
    require_root()?;
    let namespace = Namespace::create()?;
    namespace.create_tun("probe")?;
    namespace.run_nft("table inet probe {}")
}

/// Returns true if the lab cannot run here and [`SKIP_VARIABLE`] is set.
///
/// # Panics
///
/// If the lab cannot run here and the variable is not set, so that a test never passes without having run.
pub fn should_skip_test() -> bool {
    let Err(error) = check_support() else { return false };
    assert!(std::env::var_os(SKIP_VARIABLE).is_some(), "{error}; set {SKIP_VARIABLE}=1 to skip tests that use the lab");
    eprintln!("skipped because {SKIP_VARIABLE} is set: {error}");
    if let Some(path) = std::env::var_os(SKIP_LOG_VARIABLE) {
        // The test harness names a test's thread after it. One write, so that concurrent lines stay whole.
        let line = format!("{:?} {:?}\n", std::env::args_os().next(), std::thread::current().name());
        let result = File::options().append(true).open(path).and_then(|mut file| file.write_all(line.as_bytes()));
        result.unwrap_or_else(|error| panic!("cannot append to the file in {SKIP_LOG_VARIABLE}: {error}"));
    }
    true
}

pub(crate) fn require_root() -> Result<()> {
    match nix::unistd::geteuid().as_raw() {
        0 => Ok(()),
        user_id => Err(Error::NotRoot { user_id }),
    }
}
