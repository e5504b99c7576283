//! A request as the HTTP proxy parses and rewrites it, and as a tunnel's scanner judges it. The rewritten request
//! must not carry the proxy's credentials, and the scanner's verdict must not depend on how the request is split.
//!
//! The bytes after a NUL are the service's response to the first request. The translator must forward exactly each
//! message's body, however it is split, and must report success only for a complete response.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
};
use weir_local::parsers::{BodyFraming, HeadScanner, HostPolicy, Peer, RequestHead, ResponseHead, Translator};

thread_local! {
    /// The translator writes to a real socket.
    static LOOPBACK: (TcpListener, Runtime) = {
        let runtime = Builder::new_current_thread().enable_io().build().unwrap();
        (runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap(), runtime)
    };
}

fn is_request_allowed(input: &[u8], chunk_size: usize) -> Option<bool> {
    let (mut scanner, service) = (HeadScanner::default(), "wiki".parse().unwrap());
    let mut chunks = input.chunks(chunk_size.max(1));
    chunks.find_map(|chunk| {
        Some(scanner.scan_chunk(chunk)?.check_request(&HostPolicy::default(), &service, None).is_ok())
    })
}

/// Returns the size of the request at the start of `input`, if it is complete.
fn check_rewrite(input: &[u8]) -> Option<usize> {
    let (mut request, head_size) = RequestHead::parse(input).ok()??;
    request.parse_username();
    // The proxy forwards no other form.
    if request.uri.scheme().is_some() {
        request.rewrite_headers();
        let encoded = request.encode();
        let (rewritten, size) = RequestHead::parse(&encoded).unwrap().unwrap();
        let has_header = |name| rewritten.headers.0.iter().any(|(key, _)| key.eq_ignore_ascii_case(name));
        assert!(rewritten.uri.host().is_none() && !has_header("proxy-authorization"), "{rewritten:?}");
        assert!(!(has_header("transfer-encoding") && has_header("content-length")), "{rewritten:?}");
        assert_eq!((size, rewritten.body), (encoded.len(), request.body));
    }
    let body_size = request.body.scan_bytes(&input[head_size..]).ok()?;
    request.body.is_complete().then_some(head_size + body_size)
}

/// Returns the part of `data` that belongs to the body, and whether it is whole if EOF follows `data`.
fn find_body(mut framing: BodyFraming, data: &[u8]) -> (&[u8], bool) {
    let size = framing.scan_bytes(data).unwrap_or(0);
    (&data[..size], framing.is_complete() || framing == BodyFraming::UntilClose)
}

/// Returns the framing of the final response in `data`, and the bytes after its head.
fn skip_response_heads<'a>(request: &RequestHead, mut data: &'a [u8]) -> Option<(BodyFraming, &'a [u8])> {
    loop {
        let (head, size) = ResponseHead::parse(data).ok()??;
        data = &data[size..];
        if let Some(framing) = head.parse_framing(request.options).ok()? {
            return Some((framing, data));
        }
    }
}

fn decode_chunks(mut data: &[u8]) -> Vec<u8> {
    let mut body = Vec::new();
    while data != b"0\r\n\r\n" {
        let (digits, rest) = data.split_at(data.iter().position(|&byte| byte == b'\r').expect("no last chunk"));
        let size = usize::from_str_radix(str::from_utf8(digits).unwrap(), 16).unwrap();
        let (chunk, rest) = rest.strip_prefix(b"\r\n").unwrap().split_at(size);
        assert!(!chunk.is_empty());
        body.extend(chunk);
        data = rest.strip_prefix(b"\r\n").unwrap();
    }
    body
}

/// Returns the data of a service's complete body, which may have extensions, trailers and lines that end in LF alone.
fn extract_chunk_data(mut data: &[u8]) -> Vec<u8> {
    let find_next_line = |data: &[u8]| data.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    let mut body = Vec::new();
    loop {
        let digit_count = data.iter().take_while(|byte| byte.is_ascii_hexdigit()).count();
        let size = usize::from_str_radix(str::from_utf8(&data[..digit_count]).unwrap(), 16).unwrap();
        if size == 0 {
            return body;
        }
        let (chunk, rest) = data[find_next_line(data)..].split_at(size);
        body.extend(chunk);
        data = &rest[find_next_line(rest)..];
    }
}

/// Checks what the service receives. Returns what the application receives if the exchange succeeds.
async fn translate_exchange(
    listener: &TcpListener,
    (request, upload): (&RequestHead, &[u8]),
    response: &[u8],
    chunk_size: usize,
) -> Option<Vec<u8>> {
    let mut application = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    application.set_zero_linger().unwrap();
    let peer = Arc::new(Peer::new(listener.accept().await.unwrap().0));
    peer.unread_bytes(upload);
    let mut translator = Translator::new(peer.clone(), request);
    let (mut sent, mut buffer, mut context) = (Vec::new(), vec![0; chunk_size], Context::from_waker(Waker::noop()));
    while let Poll::Ready(size) = translator.poll_request(&mut context, &mut buffer) {
        sent.extend_from_slice(&buffer[..size.unwrap()]);
    }
    assert_eq!(sent, [&request.encode(), find_body(request.body, upload).0].concat());
    translator.request_offsets.confirmed = if chunk_size.is_multiple_of(2) { sent.len() as u64 } else { 0 };
    translator.end_head_delay();
    let forward_response = async {
        let mut rest = response;
        while let Some(part) = rest.chunks(chunk_size).next()
            && let Ok(size) = poll_fn(|context| translator.poll_response(context, part)).await
        {
            rest = &rest[size..];
        }
        translator.handle_service_fin().unwrap();
        let is_complete = translator.get_result().unwrap().is_ok();
        if is_complete {
            peer.write_all(translator.get_response_suffix()).await.unwrap();
        }
        peer.send_fin().unwrap();
        is_complete
    };
    let mut received = Vec::new();
    let (is_complete, result) = tokio::join!(forward_response, application.read_to_end(&mut received));
    result.unwrap();
    is_complete.then_some(received)
}

/// Returns `None` if the request is incomplete or invalid, or the response is.
fn check_exchange(input: &[u8], chunk_size: usize) -> Option<()> {
    let (mut request, head_size) = RequestHead::parse(input).ok()??;
    let mut parts = input[head_size..].splitn(2, |&byte| byte == 0);
    let (upload, response) = (parts.next().filter(|upload| find_body(request.body, upload).1)?, parts.next()?);
    // An upgraded exchange has no end, and its bytes are not parsed.
    request.options.allows_upgrade = false;
    request.rewrite_headers();
    let received = LOOPBACK.with(|(listener, runtime)| {
        runtime.block_on(translate_exchange(listener, (&request, upload), response, chunk_size))
    });
    let expected = skip_response_heads(&request, response).filter(|&(framing, data)| find_body(framing, data).1);
    assert_eq!(received.is_some(), expected.is_some());
    let (received, (framing, data)) = received.zip(expected)?;
    let (received_framing, body) = skip_response_heads(&request, &received).unwrap();
    if (framing, received_framing) == (BodyFraming::UntilClose, BodyFraming::CHUNKED) {
        assert_eq!(decode_chunks(body), data);
    } else if framing == BodyFraming::CHUNKED && request.options.minor_version == 0 {
        assert_eq!((received_framing, body), (BodyFraming::UntilClose, &extract_chunk_data(data)[..]));
    } else {
        assert_eq!((received_framing, body), (framing, find_body(framing, data).0));
    }
    Some(())
}

pub fn run_input(input: &[u8]) {
    let [chunk_size, input @ ..] = input else { return };
    assert_eq!(is_request_allowed(input, input.len()), is_request_allowed(input, (*chunk_size).into()));
    check_exchange(input, usize::from(*chunk_size).max(1));
    let mut offset = 0;
    while let Some(size) = check_rewrite(&input[offset..]) {
        offset += size;
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let heads = [
        "GET http://wiki/ HTTP/1.1\r\nConnection: close",
        "GET http://wiki/ HTTP/1.0",
        "HEAD http://wiki/ HTTP/1.0\r\nConnection: keep-alive",
        "CONNECT ssh.weir:22 HTTP/1.1\r\nHost: ssh.weir:22\r\nProxy-Authorization: Basic YWRhOng=",
        "GET http://wiki.weir/a?b=c HTTP/1.1\r\nHost: wiki.weir\r\nUser-Agent: Mozilla/5.0\r\nOrigin: http://[::1]:80",
        "GET ws://u:p@wiki.weir HTTP/1.1\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket",
        "GET / HTTP/1.1\r\nHost: 127.0.0.1\r\nAccept-Language: en\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: image",
        "POST http://wiki/ HTTP/1.1\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0",
    ];
    let responses = [
        "HTTP/1.0 200 OK\r\nFolded: a\r\n b\r\n\r\nuntil the connection closes",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\nabc",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip, chunked\r\n\r\n2;a=b\r\nab\r\n0\r\nDigest: 1\r\n\r\n",
        "HTTP/1.1 304 Not Modified\r\nTransfer-Encoding: identity\r\nContent-Length: 9\r\n\r\n",
    ];
    let create_exchanges = |head| responses.map(|response| format!("\x07{head}\r\n\r\n\0{response}").into_bytes());
    heads.map(create_exchanges).concat()
}
