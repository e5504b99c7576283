//! WebSocket frames must yield the same bytes and the same end however they are split into reads.

use futures_util::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, empty, join, sink};
use weir_transport::Tunnel;

use crate::input::create_chunked_reader;

/// Returns the payload, and whether the peer closed cleanly.
fn read_payload(reader: impl AsyncRead + Unpin, is_client: bool) -> (Vec<u8>, bool) {
    let (mut tunnel, mut payload) = (Tunnel::new(join(reader, sink()), is_client), Vec::new());
    // The tunnel yields after several frames without data.
    let is_clean =
        std::iter::repeat_with(|| tunnel.read_to_end(&mut payload).now_or_never()).flatten().next().unwrap().is_ok();
    (payload, is_clean)
}

pub fn run_input(input: &[u8]) {
    let [role, chunk_size, input @ ..] = input else { return };
    let is_client = role % 2 == 1;
    assert_eq!(read_payload(input, is_client), read_payload(create_chunked_reader(input, *chunk_size), is_client));
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let create_seed = |is_client: bool| {
        let ping: &[u8] = if is_client { b"\x89\x01a" } else { b"\x89\x81\0\0\0\0a" };
        let mut seed = [&[is_client.into(), 3], ping].concat();
        let mut sender = Tunnel::new(join(empty(), &mut seed), !is_client);
        for length in [5, 300] {
            sender.write_all(&vec![7; length]).now_or_never().unwrap().unwrap();
        }
        sender.shutdown().now_or_never().unwrap().unwrap();
        seed
    };
    [false, true].map(create_seed).into()
}
