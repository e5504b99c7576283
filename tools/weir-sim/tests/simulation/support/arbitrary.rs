//! Well-formed frames and messages with random and extreme field values.

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use weir_directory::{AdmissionError, Name};
use weir_proto::wire::{
    AccountId, BodyWriter, CircuitId, CloseReason, Frame, Gossip, Lane, Message, Notice, Outcome, Reason, Teardown,
};

/// Mostly small, so that it often names a circuit, stream or offset that exists.
fn draw_integer(rng: &mut StdRng) -> u64 {
    match rng.random_range(0..8) {
        0..4 => rng.random_range(0..4),
        4 => rng.random_range(0..10_000),
        5 => u64::MAX - rng.random_range(0..3),
        6 => (1u64 << rng.random_range(0..64)) - rng.random_range(0..2),
        _ => rng.random(),
    }
}

fn draw_name(rng: &mut StdRng) -> Name {
    let names = ["service-0", "service-0", "relay-0", "relay-1", "connector-0", "client-0", "site-0", "unknown"];
    names.choose(rng).unwrap().parse().unwrap()
}

fn draw_reason(rng: &mut StdRng) -> Reason {
    let reasons = [
        Reason::Finished,
        Reason::RelayLinkLost,
        Reason::ClientLinkSilent,
        Reason::ConnectorNotAttached,
        Reason::BufferLimit,
        Reason::ServiceDown,
        Reason::Timeout,
        Reason::Refused(AdmissionError::Expired),
        Reason::Refused(AdmissionError::Revoked),
    ];
    *reasons.choose(rng).unwrap()
}

fn draw_bytes(rng: &mut StdRng) -> Vec<u8> {
    (0..*[0, 1, 48, 96, 900].choose(rng).unwrap()).map(|_| rng.random()).collect()
}

/// Returns an encoded frame.
pub fn draw_frame(rng: &mut StdRng) -> Vec<u8> {
    let [first, second, third] = [(); 3].map(|()| draw_integer(rng));
    let (circuit, lane) = (CircuitId(draw_integer(rng) as u32), *Lane::ALL.choose(rng).unwrap());
    let (bytes, flag) = (draw_bytes(rng), rng.random::<bool>());
    let gossip = weir_directory::encode(&Gossip {
        directory_version: first,
        is_synchronized: rng.random(),
        is_subscribed: rng.random(),
        query_sites: vec![draw_name(rng)],
        unreachable_relays: vec![draw_name(rng)],
        unix_time: second,
        ..Gossip::default()
    });
    let teardown = Teardown {
        reason: draw_reason(rng),
        reporter: Some(draw_name(rng)),
        neighbor: flag.then(|| draw_name(rng)),
        silence_ms: first as u32,
        retry_after_ms: second as u32,
    };
    let frame = match rng.random_range(0..19) {
        0 => Frame::Welcome { token: first, worker_index: second as u8, worker_count: third as u8 },
        1 => Frame::Close(CloseReason::Unavailable { retry_after_ms: first as u32 }),
        2 => Frame::Ping { sent_at: first, heartbeat_ms: second as u32 },
        3 => Frame::Pong { sent_at: first, received_at: second, bulk_connection_bytes: third },
        4 => Frame::LinkCredit { limit: first, initial_window: second as u32, account_window: first as u32 },
        5 => Frame::Reclaim { keep: first as u32 },
        6 => Frame::Returned { total: first },
        7 => Frame::Credit { circuit, lane, freed: first, limit: second, part_count: first as u32 },
        8 => Frame::Blocked(flag.then_some((circuit, lane))),
        9 => Frame::Create {
            circuit,
            hop_index: first as u8,
            is_urgent: flag,
            handshake: &bytes,
            account: AccountId(second),
        },
        10 => Frame::Created { circuit, handshake: &bytes },
        11 => Frame::Destroy { teardown, circuits: vec![circuit; second as usize % 3] },
        12 => Frame::Notice { circuit, notice: Notice::ClientSilent },
        13 => Frame::Notice { circuit, notice: Notice::Draining { hop_index: first as u8 } },
        14 => Frame::BulkMoved,
        15 => Frame::Padding,
        16 => Frame::Gossip { is_last: flag, fragment: &bytes },
        _ => Frame::Gossip { is_last: true, fragment: &gossip },
    };
    frame.encode_record()
}

/// Returns a chunk's body with a few messages.
pub fn draw_body(rng: &mut StdRng) -> Vec<u8> {
    let mut body = vec![0; 960];
    let mut writer = BodyWriter::new(&mut body);
    for _ in 0..rng.random_range(1..4) {
        let [stream, first, second, third] = [(); 4].map(|()| draw_integer(rng));
        let (bytes, flag, reason) = (draw_bytes(rng), rng.random(), draw_reason(rng));
        let outcome = *[Outcome::Complete, Outcome::Refused(reason), Outcome::Reset(reason)].choose(rng).unwrap();
        let message = match rng.random_range(0..36) {
            0..5 => {
                writer.write_data(stream, first, bytes.len());
                continue;
            }
            5..10 => Message::Ack { stream, received: first, confirmed: second.min(first), limit: third },
            10..13 => Message::Fin { stream, offset: first },
            13..17 => Message::Open { stream, service: draw_name(rng), limit: first },
            17..19 => Message::Probe { stream },
            19..21 => Message::End { stream, outcome, confirmed: first },
            21..23 => Message::EndAck { stream },
            23..25 => {
                let (session, cause) =
                    ([stream as u8 / 4; 16], rng.random_bool(0.5).then(|| Box::new(Teardown::new(reason))));
                Message::Activate { session, epoch: first as u32, is_new: flag, rtt_us: second as u32, cause }
            }
            25 => Message::Activated { epoch: first as u32, is_known: flag, dropped_below: second },
            26 | 27 => Message::Ping { sent_at: first },
            28 => Message::Pong { sent_at: first },
            29 => Message::Extend { next_hop: draw_name(rng), is_urgent: flag, handshake: &bytes },
            30 => Message::Extended { handshake: &bytes },
            31 => Message::Interrupted { epoch: first as u32, cause: Box::new(Teardown::new(reason)) },
            32 => Message::AckRequest { stream, cell_count: first },
            33 => Message::BulkAck { cell_count: first, rtt_us: second as u32 },
            34 => Message::Resumed { stream, cause: Box::new(Teardown::new(reason)) },
            _ => Message::Data { stream, offset: first, length: second as u16 },
        };
        writer.write_message(&message);
    }
    let length = writer.finish();
    body.truncate(length);
    body
}
