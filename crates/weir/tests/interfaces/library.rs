//! The streams of the library API.

use std::io::Write;

use tokio::io::AsyncReadExt;
use weir_endpoint::Reason;

use super::fixture::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn dropping_a_stream_is_a_reset_only_if_data_is_unread() {
    let fixture = Fixture::start(&[]);
    let client = fixture.start_library_client().await;
    for (read_size, expected_reason) in [(2, None), (1, Some(Reason::ApplicationReset))] {
        let mut stream = client.connect("app").await.unwrap();
        fixture.app.accept_connection().write_all(b"ab").unwrap();
        stream.read_exact(&mut vec![0; read_size]).await.unwrap();
        let closed = stream.wait_closed();
        drop(stream);
        assert_eq!(closed.await.err().map(|error| error.reason), expected_reason);
    }
}
