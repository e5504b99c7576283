//! Parses a DNS query and builds its replies.

use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use simple_dns::{
    CLASS, Name, OPCODE, Packet, PacketFlag, QCLASS, QTYPE, Question, RCODE, ResourceRecord, TYPE,
    rdata::{OPT, PTR, RData},
};

/// An address never changes its meaning, so this only bounds how long a name is captured after its removal.
const TTL_SECONDS: u32 = 10;
const MIN_UDP_SIZE: usize = 512;
const MAX_UDP_SIZE: u16 = 4096;

pub struct Query<'a> {
    packet: Packet<'a>,
    /// In lowercase and without a final dot. `?` replaces each byte that no host name has. It is empty for a
    /// request that is no lookup.
    pub name: String,
    /// `None` for a query that is not for one type of the Internet class.
    pub record_type: Option<TYPE>,
    max_reply_size: usize,
}

impl<'a> Query<'a> {
    /// Returns `None` unless `bytes` are a request with one question.
    pub fn parse(bytes: &'a [u8], is_udp: bool) -> Option<Self> {
        let packet = Packet::parse(bytes).ok().filter(|packet| !packet.has_flags(PacketFlag::RESPONSE))?;
        let [question] = &packet.questions[..] else { return None };
        let decode_byte =
            |&byte: &u8| if byte.is_ascii_alphanumeric() || b"-_".contains(&byte) { byte.into() } else { '?' };
        let labels = question.qname.as_bytes().filter(|_| packet.opcode() == OPCODE::StandardQuery);
        let labels: Vec<String> = labels.map(|label| label.iter().map(decode_byte).collect()).collect();
        let record_type = match (question.qclass, question.qtype) {
            (QCLASS::CLASS(CLASS::IN), QTYPE::TYPE(record_type)) => Some(record_type),
            _ => None,
        };
        let udp_size = packet.opt().map_or(0, |opt| opt.udp_packet_size.min(MAX_UDP_SIZE));
        let max_reply_size = if is_udp { MIN_UDP_SIZE.max(udp_size.into()) } else { u16::MAX.into() };
        Some(Self { name: labels.join(".").to_ascii_lowercase(), packet, record_type, max_reply_size })
    }

    /// Returns the address of a name under `in-addr.arpa` or `ip6.arpa`.
    pub fn get_reverse_address(&self) -> Option<IpAddr> {
        crate::names::parse_reverse_name(&self.name)
    }

    pub fn reply_without_records(&self, code: RCODE) -> Vec<u8> {
        self.build_reply(code, Vec::new())
    }

    pub fn reply_with_address(&self, address: Ipv4Addr) -> Vec<u8> {
        self.build_reply(RCODE::NoError, vec![(TTL_SECONDS, RData::A(address.into()))])
    }

    pub fn reply_with_name(&self, name: &str) -> Vec<u8> {
        self.build_reply(RCODE::NoError, vec![(TTL_SECONDS, RData::PTR(PTR(Name::new_unchecked(name))))])
    }

    /// Copies the records of the query's type from the site's `response`, which is empty if it has none. Aliases and
    /// addresses are left out, since the application would take them for those of the computer's own network.
    pub fn reply_with_records(&self, response: &[u8]) -> Vec<u8> {
        let records = match Packet::parse(response) {
            Ok(packet) => packet.answers,
            Err(_) if response.is_empty() => Vec::new(),
            Err(_) => return self.reply_without_records(RCODE::ServerFailure),
        };
        let records = records.into_iter().filter(|record| Some(record.rdata.type_code()) == self.record_type);
        self.build_reply(RCODE::NoError, records.map(|record| (record.ttl, record.rdata)).collect())
    }

    /// Copies the SRV records of `response` whose target `is_allowed`, with a TTL of 0. Returns `None` if there is none.
    pub fn reply_with_targets(&self, response: &[u8], is_allowed: impl Fn(&str) -> bool) -> Option<Vec<u8>> {
        let mut records = Vec::from_iter(Packet::parse(response).ok()?.answers.into_iter().map(|it| (0, it.rdata)));
        let is_plain = |name: &Name<'_>| name.as_bytes().all(|label| !label.contains(&b'.'));
        records.retain(|(_, data)| {
            matches!(data, RData::SRV(it) if is_plain(&it.target) && is_allowed(&it.target.to_string().to_ascii_lowercase()))
        });
        (!records.is_empty()).then(|| self.build_reply(RCODE::NoError, records))
    }

    fn build_reply(&self, code: RCODE, records: Vec<(u32, RData<'_>)>) -> Vec<u8> {
        let question = &self.packet.questions[0];
        let mut reply = Packet::new_reply(self.packet.id());
        reply.set_flags(PacketFlag::RECURSION_AVAILABLE);
        if self.packet.has_flags(PacketFlag::RECURSION_DESIRED) {
            reply.set_flags(PacketFlag::RECURSION_DESIRED);
        }
        *reply.rcode_mut() = code;
        *reply.opt_mut() = self.packet.opt().map(|_| OPT {
            opt_codes: Vec::new(),
            udp_packet_size: MAX_UDP_SIZE,
            version: 0,
            flags: 0,
        });
        reply.questions.push(question.clone());
        let create_record = |(ttl, data)| ResourceRecord::new(question.qname.clone(), CLASS::IN, ttl, data);
        reply.answers = records.into_iter().map(create_record).collect();
        reply.build_bytes_vec_compressed().ok().filter(|bytes| bytes.len() <= self.max_reply_size).unwrap_or_else(
            || {
                reply.answers.clear();
                reply.set_flags(PacketFlag::TRUNCATION);
                reply.build_bytes_vec().unwrap_or_default()
            },
        )
    }
}

/// Returns `None` if `name` is no DNS name.
pub fn build_query(name: &str, record_type: TYPE) -> Option<Vec<u8>> {
    let mut packet = Packet::new_query(RandomState::new().hash_one(name) as u16);
    packet.set_flags(PacketFlag::RECURSION_DESIRED);
    packet.questions.push(Question::new(Name::new(name).ok()?, record_type.into(), CLASS::IN.into(), false));
    packet.build_bytes_vec().ok()
}

pub fn list_addresses(reply: &[u8]) -> Vec<IpAddr> {
    let find_address = |record: ResourceRecord<'_>| match record.rdata {
        RData::A(data) => Some(Ipv4Addr::from(data.address).into()),
        RData::AAAA(data) => Some(Ipv6Addr::from(data.address).into()),
        _ => None,
    };
    Packet::parse(reply).into_iter().flat_map(|packet| packet.answers).filter_map(find_address).collect()
}

pub fn is_truncated(reply: &[u8]) -> bool {
    simple_dns::header_buffer::has_flags(reply, PacketFlag::TRUNCATION).unwrap_or(false)
}

pub fn has_response_code(reply: &[u8], code: RCODE) -> bool {
    simple_dns::header_buffer::rcode(reply).is_ok_and(|it| it == code)
}

#[cfg(test)]
mod tests {
    use simple_dns::rdata::SRV;

    use super::*;

    #[test]
    fn reply_keeps_the_case_of_the_question_and_is_truncated_only_over_udp() {
        let name = Name::new_unchecked("_LDAP._tcp.Corp.example");
        let mut packet = Packet::new_query(7);
        packet.questions.push(Question::new(name.clone(), TYPE::SRV.into(), CLASS::IN.into(), false));
        let query = packet.build_bytes_vec().unwrap();
        let service = RData::SRV(SRV { priority: 0, weight: 0, port: 389, target: Name::new_unchecked("dc.example") });
        for data in std::iter::repeat_n(service, 40).chain([RData::A(Ipv4Addr::LOCALHOST.into())]) {
            packet.answers.push(ResourceRecord::new(name.clone(), CLASS::IN, 60, data));
        }
        for (is_udp, expected_count) in [(true, 0), (false, 40)] {
            let query = Query::parse(&query, is_udp).unwrap();
            assert_eq!(query.name, "_ldap._tcp.corp.example");
            let bytes = query.reply_with_records(&packet.build_bytes_vec().unwrap());
            let reply = Packet::parse(&bytes).unwrap();
            assert_eq!((reply.id(), reply.questions[0].qname.to_string()), (7, name.to_string()));
            assert_eq!((reply.answers.len(), reply.has_flags(PacketFlag::TRUNCATION)), (expected_count, is_udp));
        }
    }
}
