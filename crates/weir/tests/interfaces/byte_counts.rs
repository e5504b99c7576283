//! `weir connect` compares its byte counts with the stream's, so that no fault of the local connection is silent.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpStream},
    process::Stdio,
    thread,
};

use serde_json::json;

use super::fixture::*;
use crate::support::*;

const PAYLOAD_SIZE: usize = 100_000;
const FAULT_OFFSET: u64 = 50_000;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    None,
    DropByte,
    InsertByte,
}

fn copy_with_fault(mut source: &TcpStream, mut sink: &TcpStream, fault: Fault) -> io::Result<()> {
    io::copy(&mut source.take(FAULT_OFFSET), &mut sink)?;
    match fault {
        Fault::None => {}
        Fault::DropByte => source.read_exact(&mut [0])?,
        Fault::InsertByte => sink.write_all(&[0])?,
    }
    io::copy(&mut source, &mut sink)?;
    sink.shutdown(Shutdown::Write)
}

#[test]
fn connect_fails_if_the_local_connection_drops_or_inserts_a_byte() {
    let (fixture, proxy, payload) = (Fixture::start(&[]), MockServer::start(), create_payload(PAYLOAD_SIZE));
    let (control_address, token) = fixture.read_control_file();
    let control_file = json!({ "address": proxy.address(), "token": token }).to_string();
    fs::write(fixture.client.config.with_file_name("state").join("control.json"), control_file).unwrap();
    let input_path = fixture.network.directory().join("input");
    fs::write(&input_path, &payload).unwrap();
    for (faults, expected_error) in [
        ([Fault::None, Fault::None], None),
        ([Fault::DropByte, Fault::None], Some("[input_size=100000 confirmed_offset=99999]")),
        ([Fault::InsertByte, Fault::None], Some("[input_size=100000 confirmed_offset=100001]")),
        ([Fault::None, Fault::DropByte], Some("[output_size=99999 received_offset=100000]")),
        ([Fault::None, Fault::InsertByte], Some("[output_size=100001 received_offset=100000]")),
    ] {
        let mut command = fixture.client.create_command(&["connect", "app"]);
        command.stdin(fs::File::open(&input_path).unwrap()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut process = Process::spawn(&mut command);
        // The command's first connection carries the report, and its second one the stream.
        for [upload_fault, download_fault] in [[Fault::None; 2], faults] {
            let (command_socket, client_socket) = (proxy.accept_connection(), connect_tcp(control_address).unwrap());
            let (source, sink) = (command_socket.try_clone().unwrap(), client_socket.try_clone().unwrap());
            thread::spawn(move || copy_with_fault(&source, &sink, upload_fault));
            thread::spawn(move || copy_with_fault(&client_socket, &command_socket, download_fault));
        }
        let mut service = fixture.app.accept_connection();
        read_until_eof(&mut service);
        service.write_all(&payload).and_then(|()| service.shutdown(Shutdown::Write)).unwrap();
        let error = io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
        assert_eq!(process.wait_for_exit().code(), Some(expected_error.is_some().into()), "{faults:?}: {error}");
        assert!(error.contains(expected_error.unwrap_or_default()), "{faults:?}: {error}");
    }
}
