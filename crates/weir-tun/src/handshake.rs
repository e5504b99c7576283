//! The segments that the device itself sends.

use etherparse::{TcpHeader, TcpOptionElement};

/// Returns the SYN-ACK that answers `syn` as the sender of `peer_syn` would. It has the options that both offer.
pub fn create_syn_ack(syn: &TcpHeader, peer_syn: &TcpHeader) -> TcpHeader {
    use TcpOptionElement::*;
    let negotiate_option = |option: TcpOptionElement| {
        syn.options_iterator().map_while(Result::ok).find_map(|offer| match (&option, offer) {
            (Timestamp(value, _), Timestamp(echoed_value, _)) => Some(Timestamp(*value, echoed_value)),
            (MaximumSegmentSize(_), MaximumSegmentSize(_))
            | (WindowScale(_), WindowScale(_))
            | (SelectiveAcknowledgementPermitted, SelectiveAcknowledgementPermitted) => Some(option.clone()),
            _ => None,
        })
    };
    let options: Vec<_> = peer_syn.options_iterator().map_while(Result::ok).filter_map(negotiate_option).collect();
    let mut header = TcpHeader::new(0, 0, peer_syn.sequence_number, peer_syn.window_size);
    (header.syn, header.ack, header.acknowledgment_number) = (true, true, syn.sequence_number.wrapping_add(1));
    header.set_options(&options).expect("the options are a subset of those of peer_syn");
    header
}

/// Returns the reset that answers `segment`, which is a SYN or has an acknowledgement (RFC 9293, section 3.5.2).
pub fn create_reset(segment: &TcpHeader) -> TcpHeader {
    let reset = TcpHeader { rst: true, ..TcpHeader::default() };
    match segment.ack {
        true => TcpHeader { sequence_number: segment.acknowledgment_number, ..reset },
        false => TcpHeader { ack: true, acknowledgment_number: segment.sequence_number.wrapping_add(1), ..reset },
    }
}
