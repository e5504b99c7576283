//! The load generator's traffic through every interface, with each byte verified.

use weir_load::{Access, History, Network, Service, Workload, report::StreamClass, run_workload};

use crate::support::DevNetwork;

#[tokio::test]
async fn every_interface_carries_requests_and_transfers_in_both_directions() {
    let service = Service::start(([127, 0, 0, 1], 0).into(), 2, History::disabled()).unwrap();
    let network = DevNetwork::start(&[&format!("--service=load={}", service.local_address())]);
    let description = Network::load(&network.get_network_file()).unwrap();
    let arguments = "--loaded 300ms --timeout 60s --threads 1 --bulk 1 --direction both --probes 1 --open-loops 1";
    for access in [Access::Socks, Access::Forward, Access::Http, Access::HttpRequest, Access::Stdio, Access::Library] {
        let (target, workload) = (description.create_target(access).unwrap(), Workload::parse_arguments(arguments));
        let report = run_workload(&target, &workload.unwrap(), History::disabled()).await.unwrap();
        let errors: Vec<_> = report.classes.values().map(|class| &class.errors).collect();
        assert_eq!(report.count_errors(), 0, "{access:?}: {errors:?}");
        let finished_counts = [StreamClass::Bulk, StreamClass::Probe].map(|class| report.classes[&class].finished);
        assert_eq!(finished_counts, [1, 1], "{access:?}");
    }
}

#[tokio::test]
async fn prepared_circuits_become_ready_without_a_stream() {
    let network = DevNetwork::start(&["--relays=3"]);
    let target = Network::load(&network.get_network_file()).unwrap().create_target(Access::Library).unwrap();
    let workload = Workload::parse_arguments("--loaded 0s --timeout 60s --empty-circuits 20").unwrap();
    let report = run_workload(&target, &workload, History::disabled()).await.unwrap();
    assert_eq!((report.classes[&StreamClass::EmptyCircuit].finished, report.count_errors()), (20, 0));
}
