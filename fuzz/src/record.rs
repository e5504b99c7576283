//! The decoders of a record's contents without any state, and so thousands of times faster than `link`. Whatever
//! decodes must survive a round trip.

use rand::{SeedableRng, rngs::StdRng};
use serde::{Serialize, de::DeserializeOwned};
use weir_directory::{decode, encode};
use weir_proto::wire::{
    Acceptance, Capabilities, Frame, Gossip, Hello, Introduction, Item, Lease, Purpose, decode_prefix, read_item,
    read_message,
};

use crate::{
    directory::NETWORK,
    link::{capture_records, create_keepalive},
    support::arbitrary::draw_body,
};

fn check_handshake_payload<T: Serialize + DeserializeOwned>(input: &[u8]) {
    if let Some(encoded) = decode_prefix::<T>(input).map(|payload| encode(&payload)) {
        assert_eq!(encode(&decode::<T>(&encoded).unwrap()), encoded);
    }
}

pub fn run_input(input: &[u8]) {
    if let Ok(hello) = Hello::decode(input) {
        assert_eq!(Hello::decode(&hello.encode()), Ok(hello));
    }
    check_handshake_payload::<Introduction>(input);
    check_handshake_payload::<Acceptance>(input);
    check_handshake_payload::<weir_proto::wire::Transfer>(input);
    let mut body = input;
    while let Ok(Some((message, _))) = read_message::<weir_proto::wire::Message>(&mut body) {
        assert_eq!(decode(&encode(&message)), Some(message));
    }
    let mut record = input.to_vec();
    let mut rest = record.as_mut_slice();
    while !rest.is_empty() {
        match read_item(&mut rest) {
            Ok(Item::Frame(Frame::Gossip { fragment, .. })) => {
                if let Some(encoded) = decode::<Gossip>(fragment).map(|gossip| encode(&gossip)) {
                    assert_eq!(encode(&decode::<Gossip>(&encoded).unwrap()), encoded);
                }
            }
            Ok(Item::Frame(frame)) => assert_eq!(decode(&encode(&frame)), Some(frame)),
            Ok(Item::Run(header, cells)) => {
                let mut run = header.encode_runs(&cells[..1]);
                assert!(matches!(read_item(&mut run.as_mut_slice()), Ok(Item::Run(decoded, _)) if decoded == header));
            }
            Err(_) => return,
        }
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut seeds: Vec<_> = capture_records().into_iter().map(|(_, record)| record).collect();
    seeds.push(seeds.iter().find_map(|record| create_keepalive(record)).expect("the network sent no paced record"));
    let signed_credential = NETWORK.get_first_identity().signed_credential.clone();
    let capabilities = Capabilities { has_datagrams: true, ..Capabilities::LINK };
    seeds.push(encode(&Introduction { capabilities, ..Introduction::new(signed_credential.clone(), [1; 16], 0) }));
    seeds.push(encode(&Acceptance {
        token: 1,
        ended: None,
        process: 2,
        lease: Lease::DEFAULT,
        endorsement: None,
        capabilities,
    }));
    seeds.push(Hello { signed_credential, purpose: Purpose::Link { worker_index: None } }.encode());
    let fragment = &encode(&Gossip { update: Some(NETWORK.create_update(0)), ..Gossip::default() });
    seeds.push(Frame::Gossip { is_last: true, fragment }.encode_record());
    let mut rng = StdRng::seed_from_u64(0);
    seeds.extend((0..40).map(|_| draw_body(&mut rng)));
    seeds
}
