use std::{sync::Arc, time::Duration};

use weir_directory::*;

use crate::support::*;

#[test]
fn only_a_client_takes_a_younger_status_with_a_lower_sequence() {
    let (directory, mut table) = (sign_contents(&create_authority(), create_contents(), 1), StatusTable::default());
    let sign_status = |sequence| {
        let (name, body) = (parse_name("relay-0"), StatusBody::Relay(RelayStatus::default()));
        let status = Status { name, sequence, load_percent: 0, is_draining: false, body };
        Arc::new(SignedStatus::new(&create_identity(&create_authority(), "relay-0", Role::Relay), status))
    };
    let now = Duration::from_secs(10);
    assert!(table.insert_answer(&directory, sign_status(300), Duration::ZERO, Duration::ZERO));
    assert!(!table.insert_answer(&directory, sign_status(299), now, now));
    assert!(!table.insert(&directory, sign_status(10), Duration::ZERO, now));
    assert!(table.insert_answer(&directory, sign_status(10), Duration::ZERO, now));
    assert_eq!(table.get("relay-0").unwrap().sequence, 10);
}
