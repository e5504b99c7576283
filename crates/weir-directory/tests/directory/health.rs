use std::{sync::Arc, time::Duration};

use weir_directory::{
    health::{HealthView, Impairment},
    *,
};

use crate::support::*;

const SLOW: Impairment = Impairment { extra_delay_ms: 300, loss_permille: 0, saturated_kbit_s: None };
const LOSSY: Impairment = Impairment { extra_delay_ms: 0, loss_permille: 10, saturated_kbit_s: None };

/// Relays `a0` to `c2`. The letter is the region.
struct Network {
    directory: Directory,
    statuses: StatusTable,
}

impl Network {
    fn new() -> Self {
        let mut contents = create_contents();
        for name in ["a0", "a1", "a2", "b0", "b1", "b2", "c0", "c1", "c2"] {
            let keys = Some(create_identity(&create_authority(), name, Role::Relay).credential().keys);
            let relay = Relay { region: parse_name(&name[..1]), addresses: Vec::new(), keys };
            contents.relays.insert(parse_name(name), relay);
        }
        Self { directory: sign_contents(&create_authority(), contents, 1), statuses: StatusTable::default() }
    }

    /// Passes the status through its wire format, and returns whether the table accepts it.
    fn insert_status(&mut self, name: &str, body: StatusBody) -> bool {
        let identity = create_identity(&create_authority(), name, Role::Relay);
        let status = Status { name: parse_name(name), sequence: 1, load_percent: 0, is_draining: false, body };
        let signed = decode(&encode(&SignedStatus::new(&identity, status))).unwrap();
        self.statuses.insert(&self.directory, Arc::new(signed), Duration::ZERO, Duration::ZERO)
    }

    fn publish_health(&mut self, name: &str, impairment: Impairment, links: &[(&str, Impairment)]) {
        let degraded_links = links.iter().map(|&(peer, impairment)| (parse_name(peer), impairment)).collect();
        let body = RelayStatus { impairment, degraded_links, ..RelayStatus::default() };
        assert!(self.insert_status(name, StatusBody::Relay(body)));
    }

    /// Returns the delays of the two relays and of their link, in milliseconds.
    fn estimate_delays(&self, first: &str, second: &str) -> [u128; 3] {
        let (view, first, second) =
            (HealthView::new(&self.directory, &self.statuses), &parse_name(first), &parse_name(second));
        [view.estimate_relay_delay(first), view.estimate_relay_delay(second), view.estimate_link_delay(first, second)]
            .map(|delay| delay.as_millis())
    }
}

#[test]
fn reports_from_one_distant_region_blame_only_the_links() {
    let mut network = Network::new();
    network.publish_health("b0", Impairment::default(), &[("a0", SLOW)]);
    network.publish_health("b1", Impairment::default(), &[("a0", SLOW)]);
    assert_eq!(network.estimate_delays("a0", "b0"), [0, 0, 300]);
    assert_eq!(network.estimate_delays("a0", "c0"), [0, 0, 0]);
}

#[test]
fn two_independent_reports_blame_a_relay_that_has_no_status() {
    for second_reporter in ["a1", "c0"] {
        let mut network = Network::new();
        network.publish_health("b0", Impairment::default(), &[("a0", SLOW)]);
        network.publish_health(second_reporter, Impairment::default(), &[("a0", LOSSY)]);
        assert_eq!(network.estimate_delays("a0", "b0"), [100, 0, 200]);
        assert_eq!(network.estimate_delays("a0", "c1"), [100, 0, 0]);
    }
}

#[test]
fn degraded_relays_blame_no_neighbor() {
    let mut network = Network::new();
    network.publish_health("b0", SLOW, &[("a0", SLOW)]);
    network.publish_health("c0", SLOW, &[("a0", SLOW)]);
    assert_eq!(network.estimate_delays("a0", "b0"), [0, 300, 0]);
}

#[test]
fn a_long_list_is_truncated() {
    let mut network = Network::new();
    let unhealthy_services = (0..600).map(|index| parse_name(&format!("{index:064}"))).collect();
    let body = ConnectorStatus { unhealthy_services, ..ConnectorStatus::default() };
    assert!(network.insert_status("york-0", StatusBody::Connector(body)));
    let size = network.statuses.get("york-0").unwrap().count_encoded_bytes();
    assert!((MAX_STATUS_SIZE - 65..=MAX_STATUS_SIZE).contains(&size), "{size}");
}
