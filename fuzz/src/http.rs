//! A request as the HTTP proxy parses and rewrites it, and as a tunnel's scanner judges it. The rewritten request
//! must not carry the proxy's credentials, and the scanner's verdict must not depend on how the request is split.

use weir_local::parsers::{HeadScanner, HostPolicy, RequestHead};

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

pub fn run_input(input: &[u8]) {
    let [chunk_size, input @ ..] = input else { return };
    assert_eq!(is_request_allowed(input, input.len()), is_request_allowed(input, (*chunk_size).into()));
    let mut offset = 0;
    while let Some(size) = check_rewrite(&input[offset..]) {
        offset += size;
    }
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
