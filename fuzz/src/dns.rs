//! Each reply to a DNS query has its id and fits its transport, whatever the site has answered.

use weir_tun::parsers::Query;

/// The input is a byte with the size of the query, the query, and the site's response.
pub fn run_input(input: &[u8]) {
    let Some((request, response)) = input.split_first().and_then(|(&size, rest)| rest.split_at_checked(size.into()))
    else {
        return;
    };
    for (is_udp, max_size) in [(true, 4096), (false, u16::MAX.into())] {
        let Some(query) = Query::parse(request, is_udp) else { return };
        let address = match query.get_reverse_address() {
            Some(std::net::IpAddr::V4(address)) => address,
            _ => [198, 19, 0, 8].into(),
        };
        let replies =
            [query.reply_with_address(address), query.reply_with_name(&query.name), query.reply_with_records(response)];
        for reply in replies.into_iter().chain(query.reply_with_targets(response, |_| true)) {
            assert!(reply.starts_with(&request[..2]) && reply.len() <= max_size);
            assert!(Query::parse(&reply, is_udp).is_none());
        }
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let questions: [&[u8]; 3] = [
        b"\x03App\x04weir\0\0\x01\0\x01",
        b"\x018\x010\x0219\x03198\x07in-addr\x04arpa\0\0\x0c\0\x01",
        b"\x05_ldap\x04_tcp\x04corp\0\0\x21\0\x01",
    ];
    let create_seed = |question: &[u8]| {
        let query = [b"\0\x07\x01\0\0\x01\0\0\0\0\0\x01", question, b"\0\0\x29\x04\xd0\0\0\0\0\0\0"].concat();
        let record = b"\xc0\x0c\0\x21\0\x01\0\0\0\x3c\0\x0a\0\0\0\0\x01\x85\x02dc\0";
        [&[query.len() as u8][..], &query, b"\0\x07\x81\x80\0\x01\0\x01\0\0\0\0", question, record].concat()
    };
    questions.map(create_seed).into()
}
