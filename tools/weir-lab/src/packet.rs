//! Reads and rewrites IP, TCP and UDP headers.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};

pub(crate) const TCP: u8 = 6;
pub(crate) const UDP: u8 = 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub protocol: u8,
    /// Ports are 0 unless the packet is unfragmented TCP or UDP.
    pub source: SocketAddr,
    pub destination: SocketAddr,
    /// True for the first packet of a TCP connection: SYN without ACK.
    pub is_initial_syn: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Side {
    Source,
    Destination,
}

pub(crate) fn parse_header(packet: &[u8]) -> Option<Header> {
    let (protocol, source, destination, transport) = match packet.first()? >> 4 {
        4 => {
            let (source, destination) = (read_array::<4>(packet, 12)?, read_array::<4>(packet, 16)?);
            let is_fragment = u16::from_be_bytes(read_array(packet, 6)?) & 0x3fff != 0;
            let transport = if is_fragment { &[] } else { packet.get(get_ipv4_header_length(packet)..)? };
            (packet[9], IpAddr::from(source), IpAddr::from(destination), transport)
        }
        6 => {
            let (source, destination) = (read_array::<16>(packet, 8)?, read_array::<16>(packet, 24)?);
            (packet[6], IpAddr::from(source), IpAddr::from(destination), &packet[40..])
        }
        _ => return None,
    };
    let has_ports = matches!((protocol, transport.len()), (TCP, 20..) | (UDP, 8..));
    let read_port = |offset| read_array(transport, offset).filter(|_| has_ports).map_or(0, u16::from_be_bytes);
    Some(Header {
        protocol,
        source: SocketAddr::new(source, read_port(0)),
        destination: SocketAddr::new(destination, read_port(2)),
        is_initial_syn: has_ports && protocol == TCP && transport[13] & 0x12 == 0x02,
    })
}

/// Replaces one address and port, and updates the checksums. `packet` must be IPv4 with non-zero parsed ports.
pub(crate) fn rewrite_address(packet: &mut [u8], side: Side, address: SocketAddrV4) {
    let transport = get_ipv4_header_length(packet);
    let (address_offset, port_offset) = match side {
        Side::Source => (12, transport),
        Side::Destination => (16, transport + 2),
    };
    let address_change = replace_words(packet, address_offset, &address.ip().octets());
    let port_change = replace_words(packet, port_offset, &address.port().to_be_bytes());
    adjust_checksum(packet, 10, address_change);
    if packet[9] == TCP {
        adjust_checksum(packet, transport + 16, address_change + port_change);
    } else if packet[transport + 6..transport + 8] != [0, 0] {
        // In UDP, 0 means "no checksum", and a computed 0 is sent as 0xffff.
        if adjust_checksum(packet, transport + 6, address_change + port_change) == 0 {
            packet[transport + 6..transport + 8].fill(0xff);
        }
    }
}

/// Lowers the maximum segment size of an IPv4 SYN or SYN-ACK to `limit`. Linux sends that option first.
pub(crate) fn clamp_segment_size(packet: &mut [u8], limit: u16) {
    let transport = get_ipv4_header_length(packet);
    if let Some([2, 4, high, low]) = read_array(packet, transport + 20)
        && (packet[0] >> 4, packet[9], packet[transport + 13] & 0x02) == (4, TCP, 0x02)
        && u16::from_be_bytes([high, low]) > limit
    {
        let change = replace_words(packet, transport + 22, &limit.to_be_bytes());
        adjust_checksum(packet, transport + 16, change);
    }
}

/// Overwrites 16-bit words and returns the resulting change of the ones' complement sum.
fn replace_words(packet: &mut [u8], offset: usize, replacement: &[u8]) -> u32 {
    let field = &mut packet[offset..offset + replacement.len()];
    let change = (field.as_chunks().0.iter().zip(replacement.as_chunks().0))
        .map(|(old, new)| u32::from(!u16::from_be_bytes(*old)) + u32::from(u16::from_be_bytes(*new)))
        .sum();
    field.copy_from_slice(replacement);
    change
}

fn adjust_checksum(packet: &mut [u8], offset: usize, change: u32) -> u16 {
    let mut sum = u32::from(!u16::from_be_bytes([packet[offset], packet[offset + 1]])) + change;
    while sum > 0xffff {
        sum = (sum & 0xffff) + (sum >> 16);
    }
    let checksum = !(sum as u16);
    packet[offset..offset + 2].copy_from_slice(&checksum.to_be_bytes());
    checksum
}

fn get_ipv4_header_length(packet: &[u8]) -> usize {
    usize::from(packet[0] & 0x0f) * 4
}

fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}
