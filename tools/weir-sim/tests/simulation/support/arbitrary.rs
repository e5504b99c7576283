//! Well-formed frames and messages with random and extreme field values.

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use weir_directory::{AdmissionError, Name};
use weir_proto::wire::{
    AccountId, Allocation, Break, CircuitId, CloseReason, CpuUse, Delays, Demand, Frame, Gossip, Lane, Message, Notice,
    Outcome, Progress, Reason, RecordHeader, Routing, Signal, Teardown,
};

use super::encode_with_bytes;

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
    let frame = match rng.random_range(0..26) {
        0 => Frame::Welcome { token: first, worker_index: second as u8, worker_count: third as u8 },
        1 => Frame::Close(CloseReason::Unavailable { retry_after_ms: first as u32 }),
        2 => Frame::Ping { sent_at: first, heartbeat_ms: second as u32 },
        3 => Frame::Pong { sent_at: first, received_at: second },
        4 => Frame::LinkCredit {
            limit: first,
            initial_window: second as u32,
            account_window: first as u32,
            interactive_reserve: second as u32 / 2,
        },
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
        14 => Frame::Paced(RecordHeader { sequence: first as u32, sent_at: second as u32, is_report_requested: flag }),
        17 => Frame::Report {
            cpu_use: [CpuUse::Light, CpuUse::Busy, CpuUse::Saturated][second as usize % 3],
            record_counts: vec![first as u16; second as usize % 3],
            delays: flag.then_some(Delays {
                burst_span: (first ^ third) as u32,
                min: first as u32,
                latest_above_min: second as u32,
                max_rise: third as u32,
            }),
        },
        19 => Frame::Retire,
        22 => Frame::Demand(Demand { rate: first as u32, weight: second as u32, train_rate: third as u32 }),
        23 => Frame::Allocation(Allocation {
            share_rate: flag.then_some(first as u32),
            queue_delay: second as u32,
            is_competing: third % 2 == 0,
            initial_window: third as u8,
        }),
        24 => Frame::Spread { account: AccountId(second), percent: first as u16 },
        25 => Frame::LostPackets { count: first as u32 },
        18 => Frame::ConnectionRequest { count: first as u8 },
        15 => Frame::Padding,
        16 => Frame::Gossip { is_last: flag, fragment: &bytes },
        _ => Frame::Gossip { is_last: true, fragment: &gossip },
    };
    frame.encode_record()
}

/// Returns a body with a few messages.
pub fn draw_body(rng: &mut StdRng) -> Vec<u8> {
    let draw_message = |rng: &mut StdRng| {
        let ([first, second, third], flag) = ([(); 3].map(|()| draw_integer(rng)), rng.random());
        let bytes: Vec<_> = draw_bytes(rng).into_iter().take(48).collect();
        let message = match rng.random_range(0..16) {
            0 | 1 => return encode_with_bytes(&Message::Segment { offset: first, needs_ack: flag }, &bytes),
            2 | 3 => Message::Ping { sent_at: first },
            4 => Message::Pong { sent_at: first },
            5 => Message::Extend { next_hop: draw_name(rng), is_urgent: flag, handshake: &bytes },
            6 => Message::Extended { handshake: &bytes },
            7 => return encode_with_bytes(&(first | 64), &bytes),
            8 => return encode_with_bytes(&Message::Datagram { flow: first, is_last: flag }, &bytes),
            _ => Message::Progress(Progress {
                received: Lane::ALL.map(|_| if rng.random_bool(0.9) { 0 } else { first }),
                progress_count: second,
                delay_us: third as u32,
                needs_reply: flag,
                is_hedging: rng.random(),
            }),
        };
        encode_with_bytes(&message, &[])
    };
    (0..rng.random_range(1..3)).flat_map(|_| draw_message(rng)).collect()
}

/// Returns a few signals, for a segment.
pub fn draw_signals(rng: &mut StdRng) -> Vec<u8> {
    let draw_signal = |rng: &mut StdRng| {
        let [stream, first, second] = [(); 3].map(|()| draw_integer(rng));
        let (bytes, reason) = (draw_bytes(rng).into_iter().take(48).collect::<Vec<_>>(), draw_reason(rng));
        let outcome = *[Outcome::Complete, Outcome::Refused(reason), Outcome::Reset(reason)].choose(rng).unwrap();
        let signal = match rng.random_range(0..32) {
            0..5 => return encode_with_bytes(&Signal::Data { stream, offset: first }, &bytes),
            5..10 => Signal::Ack { stream, confirmed: if rng.random() { 0 } else { first }, granted: second },
            10..13 => Signal::Fin { stream, offset: first },
            13..16 => Signal::Open {
                stream,
                service: draw_name(rng),
                granted: first,
                destination: None,
                has_replica: false,
                timeout_ms: 0,
            },
            16..18 => Signal::Flush { stream },
            18..20 => Signal::End { stream, outcome, confirmed: first },
            20..23 => Signal::Reclaim { stream, keep: first },
            23..25 => Signal::Returned { stream, total: first },
            25 | 26 => Signal::Routing(Box::new(Routing {
                order: vec![first as u32, second as u32],
                copy_delays_ms: vec![first as u8; second as usize % 3],
                margin_ms: second as u16,
                relays: vec![draw_name(rng)],
            })),
            27..30 => {
                let (number, subflow, cause) = (first as u32, second as u32, Teardown::new(reason));
                Signal::Break(Box::new(Break { number, subflow, stream_limit: stream, cause }))
            }
            30 => Signal::Stalled {
                subflow: first as u32,
                lane: *Lane::ALL.choose(rng).unwrap(),
                offset: second,
                is_repeated: rng.random(),
            },
            _ => return encode_with_bytes(&(first | 64), &bytes),
        };
        encode_with_bytes(&signal, &[])
    };
    (0..rng.random_range(1..3)).flat_map(|_| draw_signal(rng)).collect()
}
