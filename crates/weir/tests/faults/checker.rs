//! Plants faults in a real run, to show that the history check of the other tests can fail.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    thread,
};

use weir_load::{
    check::{BreakKind, NodeLog, ViolationKind, check_history},
    history::StreamRecord,
};

use crate::{breaks::*, relay_failure::BUSY, scenario::*};

const PROXY_ADDRESS: &str = "127.0.0.1:7001";
const BLOCK_SIZE: usize = 10_000;

#[derive(Debug, Clone, Copy)]
enum PlantedFault {
    AlterByte,
    RepeatBlock,
    SkipBlock,
    CloseEarly,
    ConnectTwice,
}

fn find_violations(records: &[StreamRecord], logs: &[NodeLog]) -> Vec<ViolationKind> {
    let mut kinds: Vec<_> = check_history(records, logs, FAILURE_TIMEOUT).violations.iter().map(|it| it.kind).collect();
    kinds.dedup();
    kinds
}

/// Forwards one download between the connector and the service, with `fault` after its first block.
fn run_faulty_proxy(listener: TcpListener, fault: PlantedFault) -> io::Result<u64> {
    let (mut connector, mut service) = (listener.accept()?.0, TcpStream::connect(SERVICE_ADDRESS)?);
    let (mut header, mut block) = ([0; weir_load::HEADER_SIZE], [0; BLOCK_SIZE]);
    connector.read_exact(&mut header)?;
    service.write_all(&header)?;
    service.read_exact(&mut block)?;
    connector.write_all(&block)?;
    match fault {
        PlantedFault::AlterByte => {
            service.read_exact(&mut block)?;
            block[BLOCK_SIZE / 2] ^= 1;
            connector.write_all(&block)?;
        }
        PlantedFault::RepeatBlock => connector.write_all(&block)?,
        PlantedFault::SkipBlock => service.read_exact(&mut block)?,
        PlantedFault::CloseEarly => {
            connector.shutdown(Shutdown::Write)?;
            return io::copy(&mut connector, &mut io::sink());
        }
        PlantedFault::ConnectTwice => {
            let mut second = TcpStream::connect(SERVICE_ADDRESS)?;
            second.write_all(&header)?;
            second.read_exact(&mut block)?;
        }
    }
    io::copy(&mut service.take(BLOCK_SIZE as u64), &mut connector)?;
    rustix::net::sockopt::set_socket_linger(&connector, Some(std::time::Duration::ZERO))?;
    connector.read(&mut [0]).map(|count| count as u64)
}

#[test]
fn the_checker_finds_faults_planted_in_a_stream() {
    for (fault, expected) in [
        (PlantedFault::AlterByte, ViolationKind::WrongBytes),
        (PlantedFault::RepeatBlock, ViolationKind::WrongBytes),
        (PlantedFault::SkipBlock, ViolationKind::WrongBytes),
        (PlantedFault::CloseEarly, ViolationKind::TruncatedEof),
        (PlantedFault::ConnectTwice, ViolationKind::DuplicateConnection),
    ] {
        run_scenario(&format!("--relays 3 --service faulty={PROXY_ADDRESS}"), |mut scenario| {
            let listener = TcpListener::bind(PROXY_ADDRESS).unwrap();
            let proxy = thread::spawn(move || run_faulty_proxy(listener, fault));
            let load = scenario.start_service_load(0, "faulty", "--bulk 1");
            if let PlantedFault::ConnectTwice = fault {
                scenario.wait_for_streams(0, 1);
                load.finish();
                _ = proxy.join().unwrap();
            } else {
                // The generator resets the stream when it finds the fault, which ends the proxy.
                _ = proxy.join().unwrap();
                load.finish();
            }
            let (records, logs) = scenario.collect_history();
            assert!(find_violations(&records, &logs).contains(&expected), "{fault:?}: {records:#?}");
        });
    }
}

#[test]
fn the_checker_finds_faults_planted_in_the_logs_of_a_break() {
    run_scenario("--relays 3", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 20));
        let load = scenario.start_load(0, BUSY.0);
        scenario.wait_for_confirmed_streams(0, BUSY.1);
        scenario.get_node("relay-0").kill();
        assert_reported_breaks(scenario.get_client(0), scenario.get_node("connector-0"), BUSY.1, RESET);
        load.finish();
        let (records, logs) = scenario.collect_history();
        assert_eq!(find_violations(&records, &logs), []);

        let check_edit = |edit: fn(&mut Vec<NodeLog>), expected| {
            let mut logs = logs.clone();
            edit(&mut logs);
            assert_eq!(find_violations(&records, &logs), [expected]);
        };
        check_edit(|logs| logs[0].events[0].confirmed_offset += 1 << 20, ViolationKind::FalseConfirmedOffset);
        check_edit(|logs| logs[1].events.clear(), ViolationKind::OneSidedInterruption);
        check_edit(
            |logs| logs[0].events.retain(|it| it.event != BreakKind::Reset),
            ViolationKind::UnresolvedInterruption,
        );
        check_edit(|logs| logs.iter_mut().for_each(|log| log.events.clear()), ViolationKind::UnloggedBreak);
    });
}
