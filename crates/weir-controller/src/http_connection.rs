//! Serves the HTTP requests of a connection. Heartbeats let a caller tell a slow replica from a frozen one.

use std::{convert::Infallible, future::pending, pin::pin};

use futures_util::stream;
use http_body_util::{BodyExt, Full, StreamBody, combinators::UnsyncBoxBody};
use hyper::{
    Response,
    body::{Bytes, Frame},
    header::{CONNECTION, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{mpsc, oneshot},
    time::timeout,
};
use weir_enrollment::api::{HEARTBEAT, HEARTBEAT_INTERVAL};

const MAX_BUFFER_SIZE: usize = 64 << 10;

pub(crate) type Request = hyper::Request<hyper::body::Incoming>;

/// `answer_request` returns whether the request gets heartbeats, and its response. A response that follows a heartbeat
/// has the status 200, whatever its body says. Either side ends the connection with `Connection: close`.
pub(crate) async fn serve_requests<Answer: Future<Output = Response<Bytes>>>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    answer_request: impl Fn(Request) -> (bool, Answer),
) -> hyper::Result<()> {
    // A response body cannot borrow, so the answer is computed beside the connection and not within it.
    let (request_sender, mut requests) = mpsc::unbounded_channel();
    let service = service_fn(|request| {
        let (head_sender, head) = oneshot::channel();
        let _ = request_sender.send((request, head_sender));
        head
    });
    let send_responses = async {
        while let Some((request, head_sender)) = requests.recv().await {
            let (has_heartbeats, answer) = answer_request(request);
            send_response(head_sender, has_heartbeats, answer).await;
        }
        pending().await
    };
    let mut builder = http1::Builder::new();
    tokio::select! {
        result = builder.max_buf_size(MAX_BUFFER_SIZE).serve_connection(TokioIo::new(stream), service) => result,
        result = send_responses => result,
    }
}

/// Makes `response` the last of its connection.
pub(crate) fn close_after(response: &mut Response<Bytes>) {
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
}

/// Returns `None` if the connection has closed.
async fn send_response(
    head_sender: oneshot::Sender<Response<UnsyncBoxBody<Bytes, Infallible>>>,
    has_heartbeats: bool,
    answer: impl Future<Output = Response<Bytes>>,
) -> Option<()> {
    let mut answer = pin!(answer);
    let early_response =
        if has_heartbeats { timeout(HEARTBEAT_INTERVAL, &mut answer).await.ok() } else { Some(answer.as_mut().await) };
    if let Some(response) = early_response {
        return head_sender.send(response.map(|body| Full::new(body).boxed_unsync())).ok();
    }
    let (frame_sender, mut frames) = mpsc::unbounded_channel();
    let body = StreamBody::new(stream::poll_fn(move |context| frames.poll_recv(context)));
    head_sender.send(Response::new(body.boxed_unsync())).ok()?;
    let send_bytes = |bytes| frame_sender.send(Ok(Frame::data(bytes))).ok();
    loop {
        send_bytes(Bytes::from_static(&[HEARTBEAT]))?;
        if let Ok(response) = timeout(HEARTBEAT_INTERVAL, &mut answer).await {
            return send_bytes(response.into_body());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, duplex},
        time::sleep,
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_answer_follows_one_heartbeat_for_each_interval() {
        for (has_heartbeats, interval_count, expected_count) in [(true, 0.5, 0), (true, 20.5, 20), (false, 20.5, 0)] {
            let (mut caller, stream) = duplex(4096);
            caller.write_all(b"POST / HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
            let create_answer = || async {
                sleep(HEARTBEAT_INTERVAL.mul_f64(interval_count)).await;
                Response::new(Bytes::from("answer"))
            };
            serve_requests(stream, |_| (has_heartbeats, create_answer())).await.unwrap();
            let mut response = Vec::new();
            caller.read_to_end(&mut response).await.unwrap();
            assert_eq!(response.iter().filter(|&&byte| byte == HEARTBEAT).count(), expected_count);
            assert!(String::from_utf8_lossy(&response).contains("answer"));
        }
    }
}
