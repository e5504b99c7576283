//! Whatever packets the device reads, it writes only valid ones to its own addresses, or a reset to their sender.

use std::{cell::RefCell, net::SocketAddr};

use weir_tun::{
    Pool,
    parsers::{Event, Packet, Payload, Splicer, TcpHeader, build_datagram, build_segment},
};

/// The input is a series of packets, each after a byte of flags and a byte with its size.
pub fn run_input(mut input: &[u8]) {
    let written = RefCell::new(Vec::new());
    let mut splicer =
        Splicer::new(Pool::default(), |packet: &[u8]| written.borrow_mut().push(Packet::parse(packet).unwrap()));
    let mut attempts = Vec::new();
    while let Some(&[flags, size]) = input.split_off(..2)
        && let Some(bytes) = input.split_off(..size.into())
    {
        let packet = Packet::parse(bytes);
        match splicer.handle_packet(&mut bytes.to_vec()) {
            Some(Event::Connect(attempt)) => {
                assert!(written.borrow().is_empty());
                splicer.announce_mirror(attempt);
                attempts.push(attempt);
            }
            Some(Event::Datagram(key, data)) => {
                let reply = build_datagram(key.remote, key.local, data).unwrap();
                assert!(Packet::parse(&reply).is_some_and(|it| it.data_size == data.len()) && reply.ends_with(data));
            }
            _ => {}
        }
        for output in written.take() {
            let (input, Payload::Tcp(header)) = (packet.as_ref().unwrap(), &output.payload) else {
                panic!("{output:?}")
            };
            let is_own =
                ["198.19.0.", "fd77:6569:72ff::"].iter().any(|it| output.destination.ip().to_string().starts_with(it));
            assert!(is_own || (header.rst && output.destination == input.source));
            assert!(output.source == input.destination && [0, input.data_size].contains(&output.data_size));
        }
        match (flags % 4, attempts.last()) {
            (1, Some(&attempt)) => splicer.accept_attempt(attempt),
            (2, Some(&attempt)) => splicer.refuse_attempt(attempt),
            (3, Some(&attempt)) => splicer.forget_attempt(attempt),
            _ => {}
        }
        assert!(written.take().iter().all(|packet| packet.data_size == 0));
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let create_seed = |addresses: [&str; 3]| {
        let [application, mirror, remote] = addresses.map(|text| text.parse::<SocketAddr>().unwrap());
        let mut syn = TcpHeader { syn: true, ..TcpHeader::default() };
        syn.set_options_raw(b"\x02\x04\xff\xd7\x04\x02\x08\x0a\0\0\0\x01\0\0\0\0\x01\x03\x03\x07").unwrap();
        let fin = TcpHeader { ack: true, fin: true, ..TcpHeader::default() };
        let packets = [
            (0, build_segment(application, remote, syn.clone())),
            (1, build_segment(mirror, remote, syn)),
            (0, build_segment(mirror, remote, fin)),
            (3, build_datagram(application, remote, b"query").unwrap()),
        ];
        packets.into_iter().flat_map(|(flags, bytes)| [vec![flags, bytes.len() as u8], bytes].concat()).collect()
    };
    let ipv6 = ["[fd77:6569:72ff::1]:700", "[fd77:6569:72ff::3]:1724", "[fd20::1]:22"];
    [["198.19.0.1:40000", "198.19.0.2:40000", "10.0.0.1:22"], ipv6].map(create_seed).into()
}
