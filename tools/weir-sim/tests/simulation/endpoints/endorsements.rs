//! A client gives streams to a connector only after an endorsement or a check with a controller. The tests play both the
//! controller and the client's driver.

use std::time::Duration;

use weir_directory::{Authority, Endorsement};
use weir_sim::{Failure, Source, StreamPlan};

use super::*;

const LIFETIME: Duration = Duration::from_secs(20);

fn start_network() -> Result<(Simulation, HostId), Failure> {
    let mut topology = create_topology(4);
    topology.client_config.idle_circuit_timeout = seconds(900);
    let (mut simulation, host) = start_simulation(topology, 1)?;
    simulation.edit_client(host, |client, now| {
        client.require_endorsements(LIFETIME);
        client.set_controller_time(now, now.as_micros() / 1_000_000);
    })?;
    Ok((simulation, host))
}

/// Gives the connector an endorsement that `authority` has signed for the key of `subject`, `age` seconds ago.
fn set_endorsement(simulation: &Simulation, authority: &Authority, subject: Role, age: i64) {
    let agreement_key =
        simulation.enrollment().get_identity(get_first_host(simulation, subject)).credential().keys.agreement;
    let issued_at = (simulation.now().as_micros() / 1_000_000).saturating_add_signed(-age);
    let connector = simulation.get_connector(get_first_host(simulation, Role::Connector)).unwrap();
    connector.set_endorsement(authority.sign_endorsement(Endorsement { agreement_key, issued_at }));
}

fn needs_check(simulation: &Simulation, client: HostId) -> bool {
    simulation.get_client(client).unwrap().needs_connector_check()
}

fn run_with_endorsements(simulation: &mut Simulation, client: HostId, second_count: u64) -> TestResult {
    for _ in 0..second_count {
        set_endorsement(simulation, &simulation.enrollment().authority, Role::Connector, 3);
        simulation.run_for(seconds(1))?;
        assert!(!needs_check(simulation, client));
    }
    Ok(())
}

fn create_request(client: HostId) -> StreamPlan {
    StreamPlan { is_optimistic: true, ..StreamPlan::new(client, 0, Source::Bytes(100), Source::Bytes(100)) }
}

#[test]
fn a_stream_waits_for_a_check_unless_the_endorsement_is_valid() -> TestResult {
    for (is_forged, subject, age, is_valid) in [
        (false, Role::Connector, 0, true),
        (false, Role::Connector, 20, false),
        (false, Role::Connector, -60, false),
        (false, Role::Relay, 0, false),
        (true, Role::Connector, 0, false),
    ] {
        let (mut simulation, client) = start_network()?;
        let forger = Authority::new([9; 32].into(), Vec::new());
        set_endorsement(
            &simulation,
            if is_forged { &forger } else { &simulation.enrollment().authority },
            subject,
            age,
        );
        let handle = simulation.add_stream(create_request(client));
        simulation.run_for(seconds(2))?;
        let state = (simulation.get_stream(handle).service.is_some(), needs_check(&simulation, client));
        assert_eq!(state, (is_valid, !is_valid), "is_forged = {is_forged}, {subject}, age = {age}");
        simulation.edit_client(client, |client, now| client.record_connector_check(now, seconds(30)))?;
        simulation.run_for(seconds(1))?;
        assert!(simulation.get_stream(handle).is_complete() && !needs_check(&simulation, client));
    }
    Ok(())
}

#[test]
fn an_open_stream_causes_a_check_only_once_the_endorsements_stop() -> TestResult {
    let (mut simulation, client) = start_network()?;
    simulation.add_stream(StreamPlan::keystrokes(client, 0, seconds(50), 10));
    run_with_endorsements(&mut simulation, client, 120)?;
    run_until(&mut simulation, LIFETIME, |it| needs_check(it, client))?;
    simulation.edit_client(client, |client, now| client.record_connector_check(now, seconds(30)))?;
    simulation.run_for(seconds(29))?;
    assert!(!needs_check(&simulation, client));
    run_until(&mut simulation, seconds(2), |it| needs_check(it, client))?;
    Ok(())
}

#[test]
fn an_idle_session_needs_a_new_endorsement_for_its_next_stream() -> TestResult {
    let (mut simulation, client) = start_network()?;
    for _ in 0..2 {
        let handle = simulation.add_stream(create_request(client));
        run_with_endorsements(&mut simulation, client, 1)?;
        assert!(simulation.get_stream(handle).is_complete());
        run_with_endorsements(&mut simulation, client, 60)?;
    }
    simulation.run_for(LIFETIME)?;
    assert!(!needs_check(&simulation, client));
    let handle = simulation.add_stream(create_request(client));
    simulation.run_for(seconds(1))?;
    assert!(simulation.get_stream(handle).service.is_none() && needs_check(&simulation, client));
    Ok(())
}
