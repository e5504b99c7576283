//! A flow's stream gives the same datagrams however it is split, and a SOCKS5 datagram's destination survives the wire.

use weir_directory::{Destination, decode, encode};
use weir_endpoint::FlowDecoder;
use weir_local::parsers::split_datagram;

pub fn run_input(input: &[u8]) {
    let [chunk_size, input @ ..] = input else { return };
    let decode_frames = |chunk_size: usize| {
        let (mut decoder, mut frames) = (FlowDecoder::default(), Vec::new());
        input
            .chunks(chunk_size)
            .for_each(|chunk| decoder.decode_events(chunk, |event| frames.push(event.encode().unwrap())));
        frames
    };
    let frames = decode_frames(usize::MAX);
    assert!(input.starts_with(&frames.concat()));
    assert_eq!(frames, decode_frames(usize::from(*chunk_size) + 1));
    let from_text = decode::<Destination>(&encode(&String::from_utf8_lossy(input)));
    for destination in split_datagram(input).map(|(destination, _)| destination).into_iter().chain(from_text) {
        assert_eq!(decode(&encode(&destination)), Some(destination));
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let seeds: [&[u8]; 5] = [
        b"\x01\0\x02ab\xff\xff\0\0\0\x03c",
        b"\x01\0\0\0\x03\x08dns.weir\0\x35query",
        b"\x01\0\0\0\x01\x0a\0\0\x01\0\x35",
        b"\x01[fd00::1]:53/udp;40000",
        b"\x01_ldap._tcp.corp.example:389/srv",
    ];
    seeds.map(Vec::from).into()
}
