//! A SOCKS5 handshake must have one result, the same replies and the same unread data however it is split into reads.

use futures_util::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, BufReader};
use weir_local::parsers::{Negotiation, negotiate_target};

use crate::input::create_chunked_reader;

fn run_handshake(reader: impl AsyncRead + Unpin) -> (Option<Negotiation>, Vec<u8>, Vec<u8>) {
    let (mut replies, mut remainder) = (Vec::new(), Vec::new());
    let mut stream = BufReader::new(tokio::io::join(reader, &mut replies));
    let negotiation = negotiate_target(&mut stream).now_or_never().unwrap().ok();
    stream.read_to_end(&mut remainder).now_or_never().unwrap().unwrap();
    (negotiation, replies, remainder)
}

pub fn run_input(input: &[u8]) {
    let [chunk_size, input @ ..] = input else { return };
    let whole = run_handshake(input);
    assert!(input.ends_with(&whole.2));
    assert_eq!(whole, run_handshake(create_chunked_reader(input, *chunk_size)));
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let greetings: [&[u8]; 2] = [b"\x05\x01\0", b"\x05\x02\0\x02\x01\x03ada\x06secret"];
    let addresses: [&[u8]; 4] = [b"\x03\x08ssh.weir", b"\x03\x05[::1]", b"\x01\x7f\0\0\x01", &[4; 17]];
    let create_seed = |greeting, address| [&[1][..], greeting, b"\x05\x01\0", address, b"\0\x16SSH-2.0"].concat();
    greetings.into_iter().flat_map(|greeting| addresses.map(|address| create_seed(greeting, address))).collect()
}
