//! Who may connect, and where a circuit may go.

use weir_directory::{AdmissionError, Authority, Credential, Identity, Role, SigningKey};
use weir_proto::wire::{AccountId, CloseReason, Frame, Outcome, Reason, Violation};
use weir_sim::{AccessLink, Fault, HostId, Simulation, StreamPlan};

use crate::support::{raw_client::RawClient, *};

/// Returns bad identities derived from the host's own, each with the expected refusal.
fn list_bad_identities(simulation: &Simulation, host: HostId) -> Vec<(Identity, AdmissionError)> {
    let (enrollment, foreign_authority) = (simulation.enrollment(), Authority::new(SigningKey::from([7; 32]), vec![]));
    let valid = Identity::clone(enrollment.get_identity(host));
    let credential = valid.credential().clone();
    let sign = |authority: &Authority, credential| Identity {
        signed_credential: authority.sign_credential(credential),
        ..valid.clone()
    };
    let mut altered = valid.clone();
    let signed = &mut altered.signed_credential.credential;
    let later = Credential { expires_at: signed.expires_at + 1, ..valid.credential().clone() };
    *signed = weir_directory::Signed::from_value(later, signed.signature());
    let other_host = simulation.topology().select_hosts(Role::Client)[0];
    let stolen = enrollment.get_identity(other_host).signed_credential.clone();
    let expired = Credential { expires_at: credential.issued_at, ..credential.clone() };
    vec![
        (sign(&foreign_authority, credential), AdmissionError::InvalidSignature),
        (altered, AdmissionError::InvalidSignature),
        (sign(&enrollment.authority, expired), AdmissionError::Expired),
        (Identity { signed_credential: stolen, ..valid.clone() }, AdmissionError::KeyMismatch),
    ]
}

#[test]
fn relays_and_connectors_refuse_forged_expired_stolen_and_revoked_credentials() -> TestResult {
    let mut topology = create_topology(3);
    let [host, revoked_host] = [(); 2].map(|()| topology.add_client(0, AccessLink::BROADBAND));
    let (mut simulation, _) = start_simulation(topology, 1)?;
    simulation.inject_fault(Fault::Revoke(revoked_host))?;
    simulation.run_for(seconds(1))?;
    let mut cases = list_bad_identities(&simulation, host);
    cases.push((Identity::clone(simulation.enrollment().get_identity(revoked_host)), AdmissionError::Revoked));
    let mut admitted_peer = RawClient::connect_as_host(&mut simulation, host);
    assert!(admitted_peer.build_full_circuit(&mut simulation).is_ok());
    for (identity, error) in cases {
        let peer = RawClient::connect(&mut simulation, host, identity.clone());
        assert_eq!(peer.close_reason, Some(CloseReason::Refused(error)));
        admitted_peer.identity = identity;
        assert_eq!(admitted_peer.build_full_circuit(&mut simulation), Err(Reason::Refused(error)));
    }
    Ok(())
}

#[test]
fn a_credential_serves_only_its_own_role() -> TestResult {
    let mut topology = create_topology(4);
    let spare_connector = topology.add_connector(0, 1);
    let (mut simulation, client) = start_simulation(topology, 1)?;
    let spare_relay = simulation.topology().select_hosts(Role::Relay)[3];
    for (host, hop_index) in [(client, 1), (client, 3), (spare_relay, 0), (spare_relay, 3), (spare_connector, 0)] {
        let mut peer = RawClient::connect_as_host(&mut simulation, host);
        let circuit = weir_proto::wire::CircuitId(1);
        peer.send_frame(
            &mut simulation,
            &Frame::Create { circuit, hop_index, is_urgent: true, handshake: &[], account: AccountId(0) },
        );
        peer.await_replies(&mut simulation);
        assert_eq!(peer.close_reason, Some(CloseReason::Protocol(Violation::UnexpectedFrame)), "hop {hop_index}");
    }
    let mut peer = RawClient::connect_as_host(&mut simulation, client);
    peer.identity = Identity::clone(simulation.enrollment().get_identity(spare_relay));
    assert_eq!(peer.build_full_circuit(&mut simulation), Err(Reason::Refused(AdmissionError::WrongRole)));

    let mut unlisted = Identity::clone(simulation.enrollment().get_identity(client));
    let credential = Credential { role: Role::Relay, ..unlisted.credential().clone() };
    unlisted.signed_credential = simulation.enrollment().authority.sign_credential(credential);
    let peer = RawClient::connect(&mut simulation, client, unlisted);
    assert_eq!(peer.close_reason, Some(CloseReason::Refused(AdmissionError::NotListed)));
    Ok(())
}

#[test]
fn a_relay_extends_only_to_the_directorys_nodes_in_their_positions() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(4), 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, client);
    let paths: [&[&str]; 7] = [
        &["relay-0", "example.com"],
        &["relay-0", "client-0"],
        &["relay-0", "relay-0"],
        &["relay-0", "connector-0"],
        &["relay-0", "relay-1", "relay-0"],
        &["relay-0", "relay-1", "connector-0"],
        &["relay-0", "relay-1", "relay-2", "relay-3"],
    ];
    for path in paths {
        assert_eq!(peer.build_circuit(&mut simulation, path), Err(Reason::InvalidNextHop), "{path:?}");
    }
    let past_connector = ["relay-0", "relay-1", "relay-2", "connector-0", "relay-3"];
    assert_eq!(peer.build_circuit(&mut simulation, &past_connector), Err(Violation::UnexpectedMessage.into()));
    assert!(peer.build_full_circuit(&mut simulation).is_ok());
    Ok(())
}

#[test]
fn a_revocation_resets_open_streams_at_both_ends() -> TestResult {
    let (mut simulation, client) = start_simulation(create_topology(6), 1)?;
    let open_stream = simulation.add_stream(StreamPlan::keystrokes(client, 0, millis(100), 1000));
    simulation.run_for(seconds(2))?;
    simulation.inject_fault(Fault::Revoke(client))?;
    let plan = StreamPlan { start_delay: seconds(1), ..StreamPlan::download(client, 0, 1) };
    let new_stream = simulation.add_stream(plan);
    simulation.run_for(seconds(2))?;
    let reason = Reason::Refused(AdmissionError::Revoked);
    assert!(simulation.get_stream(open_stream).ends().map(|end| end.outcome).eq([Some(Outcome::Reset(reason)); 2]));
    assert!(simulation.get_stream(new_stream).ends().map(|end| end.outcome).eq([Some(Outcome::Refused(reason))]));
    simulation.run_until_idle(seconds(1))
}

/// The link has a valid credential, so the entry relay ends nothing.
#[test]
fn a_connector_ends_each_circuit_within_5_seconds_of_its_credentials_expiry() -> TestResult {
    let (mut simulation, host) = start_simulation(create_topology(3), 1)?;
    let mut peer = RawClient::connect_as_host(&mut simulation, host);
    let get_unix_time = |simulation: &Simulation| simulation.now().as_micros() / 1_000_000;
    let circuits = [20, 4].map(|lifetime| {
        let expires_at = get_unix_time(&simulation) + lifetime;
        let credential = Credential { expires_at, ..peer.identity.credential().clone() };
        peer.identity.signed_credential = simulation.enrollment().authority.sign_credential(credential);
        let circuit = peer.build_full_circuit(&mut simulation).unwrap();
        assert!(peer.ping_hop(&mut simulation, circuit, 3));
        (circuit, expires_at)
    });
    while get_unix_time(&simulation) <= circuits[0].1 + 5 {
        peer.await_replies(&mut simulation);
        for (circuit, expires_at) in circuits {
            let (unix_time, reason) = (get_unix_time(&simulation), peer.get_destroy_reason(circuit));
            assert!(unix_time >= expires_at || reason.is_none(), "{reason:?}");
            assert!(
                unix_time <= expires_at + 5 || reason == Some(Reason::Refused(AdmissionError::Expired)),
                "{reason:?}"
            );
        }
    }
    Ok(())
}
