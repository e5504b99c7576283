//! Each invalid peer is refused, and the node that refuses it logs why.

use weir_directory::{AdmissionError, Authority, Credential, Identity, Role, Signed, SigningKey};
use weir_proto::wire::{CloseReason, PROTOCOL_VERSION, Reason, Violation};

use crate::{
    fixture::*,
    support::raw_client::{RawClient, Refusal},
};

pub const FULL_PATH: [&str; 4] = ["relay-0", "relay-1", "relay-2", CONNECTOR];

#[test]
fn missing_forged_expired_and_borrowed_credentials_are_refused_with_a_logged_reason() {
    let network = start_network(&["--relays=3", "--clients=2"]);
    let (relay, connector) = (network.get_node("relay-0"), network.get_node(CONNECTOR));
    let valid = network.get_node("client-0").load_identity();

    let reason = CloseReason::Protocol(Violation::MalformedFrame);
    let refusal = RawClient::send_hello(relay, &valid.keys.signing, &[PROTOCOL_VERSION]).err();
    assert_eq!(refusal, Some(Refusal::Link(reason)));
    assert_eq!(relay.wait_for_events("link_refused", 1)[0]["reason"], reason.to_string());

    let foreign = Authority::new(SigningKey::from([7; 32]), Vec::new()).sign_credential(valid.credential().clone());
    let mut extended = valid.clone();
    let signed = &mut extended.signed_credential.credential;
    let later = Credential { expires_at: signed.expires_at + 1, ..valid.credential().clone() };
    *signed = Signed::from_value(later, signed.signature());
    let borrowed = network.get_node("client-1").load_identity().signed_credential;
    let cases = [
        (Identity { signed_credential: foreign, ..valid.clone() }, AdmissionError::InvalidSignature),
        (extended, AdmissionError::InvalidSignature),
        (network.reissue_identity(&valid, |it| it.expires_at = it.issued_at - 1), AdmissionError::Expired),
        (Identity { signed_credential: borrowed, ..valid.clone() }, AdmissionError::KeyMismatch),
    ];
    let mut admitted = RawClient::connect(relay, &valid).unwrap();
    for (index, (identity, error)) in cases.into_iter().enumerate() {
        assert_eq!(RawClient::connect(relay, &identity).err(), Some(Refusal::Link(CloseReason::Refused(error))));
        let result = admitted.build_circuit(&network, &FULL_PATH, &identity);
        assert_eq!(result, Err(Refusal::Circuit(Reason::Refused(error))));
        let relay_line = &relay.wait_for_events("link_refused", index + 2)[index + 1];
        for line in [relay_line, &connector.wait_for_events("client_refused", index + 1)[index]] {
            assert_eq!(line["reason"], error.to_string());
            assert_eq!(line["peer"], identity.name().as_str());
        }
    }
    assert_eq!(admitted.build_circuit(&network, &FULL_PATH, &valid), Ok(()));
}

#[test]
fn client_cannot_act_as_a_relay_or_connector() {
    let network = start_network(&["--relays=3"]);
    let (relay, client) = (network.get_node("relay-0"), network.get_node("client-0"));
    let valid = client.load_identity();
    for (role, name) in [(Role::Relay, "relay-1"), (Role::Connector, CONNECTOR)] {
        let mut edited = valid.clone();
        let credential = Credential { role, name: name.parse().unwrap(), ..valid.credential().clone() };
        edited.signed_credential.credential =
            Signed::from_value(credential, valid.signed_credential.credential.signature());
        let signed_credential = network.get_node(name).load_identity().signed_credential;
        for (identity, error) in [
            (network.reissue_identity(&edited, |_| {}), AdmissionError::NotListed),
            (edited, AdmissionError::InvalidSignature),
            (Identity { signed_credential, ..valid.clone() }, AdmissionError::KeyMismatch),
        ] {
            assert_eq!(RawClient::connect(relay, &identity).err(), Some(Refusal::Link(CloseReason::Refused(error))));
            relay.wait_for_matching_event("link_refused", |it| it["peer"] == name && it["reason"] == error.to_string());
        }
    }

    // Only a relay may create the second hop of a circuit.
    let reason = CloseReason::Protocol(Violation::UnexpectedFrame);
    let relay_keys = relay.load_identity().credential().keys;
    let result = RawClient::connect(relay, &valid).unwrap().add_hop(1, &relay.name, relay_keys, &valid);
    assert_eq!(result, Err(Refusal::Link(reason)));
    relay.wait_for_matching_event("link_closed", |it| it["peer"] == "client-0" && it["reason"] == reason.to_string());

    client.kill();
    for role in ["relay", "connector"] {
        let error = read_error(&mut client.create_command(&[role]));
        assert!(error.contains(&format!("the identity of a client, not of a {role}")), "{error}");
    }
}

#[test]
fn relay_extends_only_to_nodes_of_the_directory() {
    let network = start_network(&["--relays=3"]);
    let identity = network.get_node("client-0").load_identity();
    let mut peer = RawClient::connect(network.get_node("relay-0"), &identity).unwrap();
    for hop_count in 1..=3 {
        for next_hop in ["127.0.0.1", "localhost", "client-0"] {
            let result = peer.build_circuit(&network, &[&FULL_PATH[..hop_count], &[next_hop]].concat(), &identity);
            assert_eq!(result, Err(Refusal::Circuit(Reason::InvalidNextHop)), "{next_hop} after {hop_count} hops");
            let relay = network.get_node(FULL_PATH[hop_count - 1]);
            let line = relay.wait_for_matching_event("extend_refused", |line| line["next_hop"] == next_hop);
            assert_eq!(line["reason"], "invalid_next_hop");
        }
    }
}
