//! Tests of a stream's two halves.

use std::collections::VecDeque;

use proptest::{collection::vec, prelude::*};

use super::{receive_half::ReceiveHalf, send_half::SendHalf};
use crate::{create_property_config, wire::Lane};

const WINDOW: u64 = 3000;

fn get_byte(offset: u64) -> u8 {
    (offset.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Write(usize, Lane),
    Finish,
    Transmit(usize, Lane),
    Arrive(Lane),
    Read(usize),
    Acknowledge,
    /// Moves to a new circuit, which loses what is in flight or leaves it to arrive twice.
    Rewind(bool),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let lane = || prop_oneof![Just(Lane::Interactive), Just(Lane::Bulk)];
    prop_oneof![
        40 => (1..900usize, lane()).prop_map(|(length, lane)| Step::Write(length, lane)),
        1 => Just(Step::Finish),
        60 => (1..400usize, lane()).prop_map(|(length, lane)| Step::Transmit(length, lane)),
        60 => lane().prop_map(Step::Arrive),
        30 => (1..2000usize).prop_map(Step::Read),
        20 => Just(Step::Acknowledge),
        6 => any::<bool>().prop_map(Step::Rewind),
    ]
}

/// Two halves joined by two lanes, each of which keeps its own order. `None` stands for the FIN.
#[derive(Default)]
struct Channel {
    send: SendHalf,
    receive: ReceiveHalf,
    lanes: [VecDeque<(u64, Option<Vec<u8>>)>; Lane::ALL.len()],
}

impl Channel {
    fn apply_step(&mut self, step: Step) {
        let Self { send, receive, lanes } = self;
        match step {
            Step::Write(length, lane) if !send.is_finished() => {
                let data: Vec<_> = (send.end()..).take(length.min(send.credit())).map(get_byte).collect();
                send.stage(&data);
                send.commit(data.len(), lane);
            }
            Step::Write(..) | Step::Finish => send.finish(),
            Step::Transmit(max_length, lane) => {
                let (offset, length) = send.get_pending_range(lane);
                assert_eq!(length > 0, send.unsent() > 0 && send.get_pending_lane() == Some(lane));
                let mut data = vec![0; length.min(max_length)];
                if !data.is_empty() {
                    send.transmit(&mut data);
                    lanes[lane as usize].push_back((offset, Some(data)));
                } else if let Some(offset) = send.get_pending_fin() {
                    send.mark_fin_sent();
                    lanes[lane as usize].push_back((offset, None));
                }
            }
            Step::Arrive(lane) => match lanes[lane as usize].pop_front() {
                Some((offset, Some(data))) => receive.insert(offset, &data).unwrap(),
                Some((offset, None)) => receive.set_final_offset(offset).unwrap(),
                None => {}
            },
            Step::Read(max_length) => {
                let data: Vec<_> = receive.peek().concat().into_iter().take(max_length).collect();
                assert!(data.iter().zip(receive.delivered()..).all(|(&byte, offset)| byte == get_byte(offset)));
                receive.consume(data.len());
                assert!(!receive.take_fin() || (send.is_finished() && receive.delivered() == send.end()));
                receive.confirm(0);
            }
            Step::Acknowledge => {
                let (received, confirmed) = receive.get_ack();
                receive.raise_limit(receive.delivered() + WINDOW);
                send.apply_ack(received, confirmed).unwrap();
                send.raise_limit(receive.limit());
            }
            Step::Rewind(is_lossy) => {
                lanes.iter_mut().filter(|_| is_lossy).for_each(VecDeque::clear);
                send.rewind(500);
            }
        }
        assert!(send.confirmed_offset() <= receive.delivered());
        assert!(send.retained().max(receive.buffered()) as u64 <= WINDOW);
    }
}

fn generate_offset() -> impl Strategy<Value = u64> {
    prop_oneof![4 => 0..200u64, 1 => u64::MAX - 50..=u64::MAX, 1 => any::<u64>()]
}

/// A stream probes only while it has no sendable data, so a held tail that counted would outlast a dropped `Ack`.
#[test]
fn a_partial_cell_at_the_limit_waits_for_the_far_end() {
    const SENT_SIZE: usize = 100 << 10;
    const END: usize = SENT_SIZE + 100;
    let releases: [fn(&mut SendHalf); 3] = [
        |send| send.raise_limit(END as u64 + 1),
        |send| send.apply_ack(SENT_SIZE as u64, 0).unwrap(),
        SendHalf::finish,
    ];
    for release in releases {
        let mut send = SendHalf::default();
        send.raise_limit(END as u64);
        send.stage(&vec![0; END]);
        send.commit(END, Lane::Bulk);
        assert!(send.has_sendable_data());
        send.transmit(&mut vec![0; SENT_SIZE]);
        assert_eq!((send.get_pending_lane(), send.has_sendable_data()), (None, false));
        release(&mut send);
        assert_eq!((send.get_pending_lane(), send.has_sendable_data()), (Some(Lane::Bulk), true));
    }
}

proptest! {
    #![proptest_config(create_property_config(500))]

    #[test]
    fn every_byte_arrives_once_and_in_order(steps in vec(generate_step(), 0..400)) {
        let mut channel = Channel::default();
        steps.into_iter().chain([Step::Finish]).for_each(|step| channel.apply_step(step));
        for lane in Lane::ALL.into_iter().cycle().take(800) {
            for step in [Step::Transmit(400, lane), Step::Arrive(lane), Step::Read(2000), Step::Acknowledge] {
                channel.apply_step(step);
            }
        }
        prop_assert!(channel.send.is_confirmed() && channel.receive.is_fin_delivered());
        prop_assert_eq!((channel.send.retained(), channel.receive.delivered()), (0, channel.send.end()));
    }

    #[test]
    fn a_receiver_keeps_to_its_limit_on_any_input(inputs in vec((generate_offset(), 0..60u64), 0..100)) {
        let (mut receive, mut is_present) = (ReceiveHalf::default(), [false; 151]);
        receive.raise_limit(150);
        for (offset, length) in inputs {
            let data: Vec<_> = (0..length).map(|index| get_byte(offset.wrapping_add(index))).collect();
            if length == 0 {
                prop_assert!(receive.set_final_offset(offset).is_err() || offset <= 150);
            } else if receive.insert(offset, &data).is_ok() {
                is_present[offset as usize..][..data.len()].fill(true);
            }
            let expected: Vec<_> = (0..).take_while(|&offset| is_present[offset as usize]).map(get_byte).collect();
            prop_assert_eq!(receive.peek().concat(), expected);
            prop_assert!(receive.buffered() <= 150);
        }
    }

    #[test]
    fn a_sender_refuses_an_ack_for_unsent_bytes(received in generate_offset(), confirmed in generate_offset()) {
        let mut send = SendHalf::default();
        send.raise_limit(200);
        send.stage(&[0; 150]);
send.commit(150, Lane::Bulk);
        send.transmit(&mut [0; 100]);
        send.finish();
        prop_assert_eq!(send.apply_ack(received, confirmed).is_ok(), confirmed <= received && received <= 100);
        send.apply_final_confirmation(confirmed);
        prop_assert!(send.confirmed_offset() <= 100 && send.retained() >= 50);
    }
}
