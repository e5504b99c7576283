//! A PAC file is refused, or names only proxies whose addresses are safe in a header.

use weir_transport::{Address, Evaluation, decode_text, run_script};

pub fn run_input(input: &[u8]) {
    let (Ok(script), target) = (decode_text(input), Address::parse("relay.test:443").unwrap()) else { return };
    let Ok(Evaluation::Routes(routes)) = run_script(&script, &target, [("relay.test".into(), None)].into()) else {
        return;
    };
    assert!(!routes.is_empty());
    for proxy in routes.into_iter().flatten() {
        assert!(proxy.to_string().bytes().all(|byte| byte.is_ascii_graphic()), "{proxy}");
        assert_eq!(Address::parse(&proxy.to_string()), Some(proxy));
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let script = "function FindProxyForURL(url, host) {
        if (shExpMatch(url, '*.corp/*') || isInNet(host, '10.0.0.0', '255.0.0.0') || dateRange(1, 'JAN', 1999)) return 'DIRECT';
        return 'PROXY a.test:3128; SOCKS b:1; HTTP [fd00::1]; DIRECT';
    }";
    vec![script.into(), format!("\u{feff}{script}").encode_utf16().flat_map(u16::to_le_bytes).collect()]
}
