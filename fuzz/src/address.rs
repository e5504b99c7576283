//! The input is what a technician pastes after `weir doctor`.

use weir_local::parsers::parse_address;

pub fn run_input(input: &[u8]) {
    let Ok(destination) = parse_address(&String::from_utf8_lossy(input)) else { return };
    let text = destination.to_string();
    assert!(text.bytes().all(|byte| byte.is_ascii_graphic()), "{text:?}");
    assert_eq!(parse_address(&text).map(|it| it.to_string()), Ok(text));
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "https://ada:secret@Tickets.Corp.Example./a?b=c#d",
        "ssh://git@[2001:db8::1]:2222/repository.git",
        "tickets.weir:8080/login",
        "dns:53/udp",
        "http://b\u{fc}cher.example/",
    ];
    texts.map(Vec::from).into()
}
