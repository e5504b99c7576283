//! Processes on a host end with the lab.
#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, ChildStdout, Command, Stdio};

use weir_lab::{Lab, should_skip_test};

/// The background process outlives its parent, and writes to stdout if it is not killed.
const ORPHAN_SCRIPT: &str = "(echo started; sleep 30; echo survived) &";

fn start_and_wait_for_output(command: &mut Command) -> (Child, BufReader<ChildStdout>) {
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let (mut stdout, mut line) = (BufReader::new(child.stdout.take().unwrap()), String::new());
    stdout.read_line(&mut line).unwrap();
    assert_eq!(line, "started\n");
    (child, stdout)
}

/// EOF arrives once every process that inherited the pipe has ended.
fn assert_no_more_output(mut child: Child, mut stdout: impl Read) {
    child.wait().unwrap();
    let mut rest = String::new();
    stdout.read_to_string(&mut rest).unwrap();
    assert_eq!(rest, "");
}

#[test]
fn dropping_a_lab_kills_its_descendants_only() {
    if should_skip_test() {
        return;
    }
    let (lab, other_lab) = (Lab::new().unwrap(), Lab::new().unwrap());
    let (host, other_host) = (lab.add_host("host").unwrap(), other_lab.add_host("host").unwrap());
    let (child, stdout) = start_and_wait_for_output(host.command("sh").args(["-c", ORPHAN_SCRIPT]));
    let mut unrelated = other_host.command("cat").stdin(Stdio::piped()).spawn().unwrap();
    drop(lab);
    assert_no_more_output(child, stdout);
    assert!(unrelated.wait().unwrap().success());
}

#[test]
fn killing_the_lab_process_kills_its_descendants() {
    if should_skip_test() {
        return;
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_weir-lab"));
    let (mut child, stdout) =
        start_and_wait_for_output(command.args(["pair", "--server", ORPHAN_SCRIPT, "--client", "sleep 60"]));
    child.kill().unwrap();
    assert_no_more_output(child, stdout);
}
