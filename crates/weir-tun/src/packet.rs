//! Parses, rewrites and builds IP packets.

use std::net::{IpAddr, SocketAddr};

use etherparse::{
    Icmpv4Type, Icmpv6Type, IpHeaders, NetSlice, PacketBuilder, PacketBuilderStep, SlicedPacket, TcpHeader,
    TransportSlice, icmpv4, icmpv6,
};

/// Also the device's MTU, so that a segment costs one system call for 64 KiB and no datagram is fragmented.
pub const MAX_PACKET_SIZE: usize = 65_535;
const HOP_LIMIT: u8 = 64;
const IPV4_CHECKSUM_OFFSET: usize = 10;
const TCP_CHECKSUM_OFFSET: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Packet {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub payload: Payload,
    /// Where the TCP or UDP header starts.
    transport_offset: usize,
    /// The bytes after that header, which end the packet.
    pub data_size: usize,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Payload {
    Tcp(TcpHeader),
    Udp,
}

impl Packet {
    /// Returns `None` for a malformed packet, a fragment and another protocol. Checksums are left to the receiver, since
    /// only the local kernel writes to the device.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let packet = SlicedPacket::from_ip(bytes).ok()?;
        let (source, destination): (IpAddr, IpAddr) = match packet.net? {
            NetSlice::Ipv4(ip) => (ip.header().source_addr().into(), ip.header().destination_addr().into()),
            NetSlice::Ipv6(ip) => (ip.header().source_addr().into(), ip.header().destination_addr().into()),
            _ => return None,
        };
        let (ports, payload, transport, data) = match packet.transport? {
            TransportSlice::Tcp(tcp) => {
                ([tcp.source_port(), tcp.destination_port()], Payload::Tcp(tcp.to_header()), tcp.slice(), tcp.payload())
            }
            TransportSlice::Udp(udp) => {
                ([udp.source_port(), udp.destination_port()], Payload::Udp, udp.slice(), udp.payload())
            }
            _ => return None,
        };
        (data.as_ptr_range().end == bytes.as_ptr_range().end).then(|| Self {
            source: (source, ports[0]).into(),
            destination: (destination, ports[1]).into(),
            payload,
            transport_offset: bytes.len() - transport.len(),
            data_size: data.len(),
        })
    }

    /// Turns the TCP segment `bytes`, which `self` describes, into one from its destination to `receiver`.
    pub(crate) fn reflect_segment(&self, bytes: &mut [u8], receiver: SocketAddr) {
        let (header, segment) = bytes.split_at_mut(self.transport_offset);
        let address_range = if receiver.is_ipv4() { 12..20 } else { 8..40 };
        let (addresses, ports) = (&mut header[address_range], &mut segment[..4]);
        let previous_sums = [sum_words(addresses), sum_words(ports)];
        let address_size = addresses.len() / 2;
        addresses.copy_within(address_size.., 0);
        match receiver.ip() {
            IpAddr::V4(address) => addresses[address_size..].copy_from_slice(&address.octets()),
            IpAddr::V6(address) => addresses[address_size..].copy_from_slice(&address.octets()),
        }
        ports.copy_from_slice([self.destination.port(), receiver.port()].map(u16::to_be_bytes).as_flattened());
        let sums = [sum_words(addresses), sum_words(ports)];
        update_checksum(&mut segment[TCP_CHECKSUM_OFFSET..], previous_sums.iter().sum(), sums.iter().sum());
        if receiver.is_ipv4() {
            update_checksum(&mut header[IPV4_CHECKSUM_OFFSET..], previous_sums[0], sums[0]);
        }
    }
}

fn sum_words(bytes: &[u8]) -> u32 {
    bytes.as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum()
}

/// RFC 1624, for the checksum at the start of `bytes`, after words that add up to `previous_sum` have been replaced.
fn update_checksum(bytes: &mut [u8], previous_sum: u32, sum: u32) {
    const MODULUS: u32 = 0xffff;
    let checksum = (sum_words(&bytes[..2]) + previous_sum + MODULUS - sum % MODULUS) % MODULUS;
    bytes[..2].copy_from_slice(&(checksum as u16).to_be_bytes());
}

fn start_packet(source: IpAddr, destination: IpAddr) -> PacketBuilderStep<IpHeaders> {
    match (source, destination) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            PacketBuilder::ipv4(source.octets(), destination.octets(), HOP_LIMIT)
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            PacketBuilder::ipv6(source.octets(), destination.octets(), HOP_LIMIT)
        }
        _ => unreachable!("both addresses derive from one packet"),
    }
}

/// Returns a segment without data. Its ports replace those of `header`.
pub fn build_segment(source: SocketAddr, destination: SocketAddr, header: TcpHeader) -> Vec<u8> {
    let header = TcpHeader { source_port: source.port(), destination_port: destination.port(), ..header };
    let (builder, mut bytes) = (start_packet(source.ip(), destination.ip()).tcp_header(header), Vec::new());
    builder.write(&mut bytes, &[]).expect("a header fits a packet");
    bytes
}

/// Returns `None` if `data` does not fit a packet.
pub fn build_datagram(source: SocketAddr, destination: SocketAddr, data: &[u8]) -> Option<Vec<u8>> {
    let builder = start_packet(source.ip(), destination.ip()).udp(source.port(), destination.port());
    let mut bytes = Vec::with_capacity(builder.size(data.len()));
    builder.write(&mut bytes, data).ok().map(|()| bytes)
}

/// Returns the ICMP error that makes a datagram from `source` to `destination` fail with `ECONNREFUSED`.
pub fn build_port_unreachable(source: SocketAddr, destination: SocketAddr) -> Vec<u8> {
    let cause = build_datagram(source, destination, &[]).expect("a header fits a packet");
    let (builder, mut bytes) = (start_packet(destination.ip(), source.ip()), Vec::new());
    let result = match source.is_ipv4() {
        true => builder
            .icmpv4(Icmpv4Type::DestinationUnreachable(icmpv4::DestUnreachableHeader::Port))
            .write(&mut bytes, &cause),
        false => builder
            .icmpv6(Icmpv6Type::DestinationUnreachable(icmpv6::DestUnreachableCode::Port))
            .write(&mut bytes, &cause),
    };
    result.expect("the headers fit a packet");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reflected_segment_equals_a_built_one() {
        for addresses in [["198.19.0.1", "10.255.0.7", "198.19.0.3"], ["fd77::1", "fd20::ffff", "fd77::3"]] {
            let [source, destination, receiver] = addresses.map(|text| text.parse::<IpAddr>().unwrap());
            for port in (0..=u16::MAX).step_by(7) {
                let (destination, receiver) = ((destination, 443).into(), (receiver, port.wrapping_mul(31)).into());
                let header = TcpHeader::new(0, 0, u32::from(port) * 40_503, 9);
                let mut bytes = build_segment((source, port).into(), destination, header.clone());
                Packet::parse(&bytes).unwrap().reflect_segment(&mut bytes, receiver);
                assert_eq!(bytes, build_segment(destination, receiver, header), "{port}");
            }
        }
    }
}
