//! A request as the HTTP proxy parses and rewrites it, and as a tunnel's scanner judges it. The rewritten request
//! must not carry the proxy's credentials, and the scanner's verdict must not depend on how the request is split.

use std::convert::Infallible;

use futures_util::FutureExt;
use hyper::{Request, Response, body::Incoming, header, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use weir_local::parsers::{HeadScanner, HostPolicy, parse_username, rewrite_request};

fn is_request_allowed(input: &[u8], chunk_size: usize) -> Option<bool> {
    let (mut scanner, service) = (HeadScanner::default(), "wiki".parse().unwrap());
    let mut chunks = input.chunks(chunk_size.max(1));
    chunks.find_map(|chunk| {
        Some(scanner.scan_chunk(chunk)?.check_request(&HostPolicy::default(), &service, None).is_ok())
    })
}

async fn check_rewrite(request: Request<Incoming>) -> Result<Response<String>, Infallible> {
    parse_username(request.headers());
    let request = rewrite_request(request);
    let has_header = |name| request.headers().contains_key(name);
    assert!(request.uri().host().is_none() && !has_header(header::PROXY_AUTHORIZATION), "{request:?}");
    assert!(!(has_header(header::TRANSFER_ENCODING) && has_header(header::CONTENT_LENGTH)), "{request:?}");
    Ok(Response::default())
}

pub fn run_input(input: &[u8]) {
    let [chunk_size, input @ ..] = input else { return };
    assert_eq!(is_request_allowed(input, input.len()), is_request_allowed(input, (*chunk_size).into()));
    let socket = TokioIo::new(tokio::io::join(input, tokio::io::sink()));
    http1::Builder::new().half_close(true).serve_connection(socket, service_fn(check_rewrite)).now_or_never();
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let heads = [
        "CONNECT ssh.weir:22 HTTP/1.1\r\nHost: ssh.weir:22\r\nProxy-Authorization: Basic YWRhOng=",
        "GET http://wiki.weir/a?b=c HTTP/1.1\r\nHost: wiki.weir\r\nUser-Agent: Mozilla/5.0\r\nOrigin: http://[::1]:80",
        "GET ws://u:p@wiki.weir HTTP/1.1\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket",
        "GET / HTTP/1.1\r\nHost: 127.0.0.1\r\nAccept-Language: en\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: image",
        "POST http://wiki/ HTTP/1.1\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0",
    ];
    heads.map(|head| format!("\x07{head}\r\n\r\n").into_bytes()).into()
}
