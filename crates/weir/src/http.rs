//! A small HTTP server, for `/metrics` and the demo service.

use std::{convert::Infallible, time::Duration};

use futures_util::{StreamExt, stream};
use http_body_util::Full;
use hyper::{Response, StatusCode, body::Bytes, header::CONTENT_TYPE, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpListener, time};

const MAX_CONNECTION_COUNT: usize = 256;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Answers requests for `path` with the result of `create_body`, one request per connection. It never returns.
pub async fn serve_document(
    listener: TcpListener,
    path: &str,
    content_type: &str,
    create_body: impl AsyncFn() -> String,
) {
    let handle_request = async |request: hyper::Request<hyper::body::Incoming>| {
        let (status, content_type, body) = if request.uri().path() == path {
            (StatusCode::OK, content_type, create_body().await)
        } else {
            (StatusCode::NOT_FOUND, "text/plain", format!("Not found. The only path is {path}\n"))
        };
        let response = Response::builder().status(status).header(CONTENT_TYPE, content_type);
        Ok::<_, Infallible>(response.body(Full::<Bytes>::from(body)).expect("the content type is a valid header value"))
    };
    let handle_request = &handle_request;
    stream::poll_fn(|context| listener.poll_accept(context).map(Some))
        .for_each_concurrent(MAX_CONNECTION_COUNT, |result| async move {
            let Ok((socket, _)) = result else { return time::sleep(ACCEPT_RETRY_DELAY).await };
            let service = service_fn(handle_request);
            let connection = http1::Builder::new()
                .keep_alive(false)
                .half_close(true)
                .serve_connection(TokioIo::new(socket), service);
            _ = time::timeout(CONNECTION_TIMEOUT, connection).await;
        })
        .await;
}
