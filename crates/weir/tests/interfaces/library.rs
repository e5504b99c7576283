//! The streams of the library API.

use std::{
    io::{ErrorKind, Write},
    time::Duration,
};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use weir_endpoint::{Reason, StreamError};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn write_fails_after_a_reset_and_the_unread_data_stays_readable() {
    let fixture = Fixture::start(&[]);
    let client = fixture.start_library_client().await;
    for (index, write_size) in [1, 64 << 20].into_iter().enumerate() {
        let mut stream = client.connect("app").await.unwrap();
        super::tunnels::fill_and_reset_connection(fixture.app.accept_connection());
        let error = loop {
            match stream.write_all(&vec![0; write_size]).await {
                Ok(()) => tokio::time::sleep(Duration::from_millis(100)).await,
                Err(error) => break error,
            }
        };
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
        assert_eq!(error.downcast::<StreamError>().unwrap().reason, Reason::ApplicationReset);
        let mut received = Vec::new();
        assert_eq!(stream.read_to_end(&mut received).await.unwrap_err().kind(), ErrorKind::ConnectionReset);
        let reports = fixture.network.get_node("connector-0").wait_for_events("stream_reset", index + 1);
        assert_eq!(reports[index]["sent_offset"], received.len());
    }
}
