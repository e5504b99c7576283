//! Tests of a stream's two halves.

use std::collections::VecDeque;

use proptest::{collection::vec, prelude::*};

use super::{receive_half::ReceiveHalf, send_half::SendHalf};
use crate::{Instant, create_property_config, wire::Lane};

const WINDOW: u64 = 3000;

fn get_byte(offset: u64) -> u8 {
    (offset.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

fn commit_bytes(send: &mut SendHalf, byte_count: usize, lane: Lane) {
    send.commit(Instant::ZERO, byte_count, false, false);
    if lane != Lane::Interactive || !send.try_assign_interactive(send.count_unassigned_bytes()) {
        send.assign_paced();
    }
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Write(usize, Lane),
    Finish,
    Transmit(usize, Lane),
    Arrive(Lane),
    Read(usize),
    Acknowledge,
    /// Gives back the credit above this much.
    Reclaim(u64),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let lane = || proptest::sample::select(&Lane::ALL[..]);
    prop_oneof![
        40 => (1..900usize, lane()).prop_map(|(length, lane)| Step::Write(length, lane)),
        1 => Just(Step::Finish),
        60 => (1..400usize, lane()).prop_map(|(length, lane)| Step::Transmit(length, lane)),
        60 => lane().prop_map(Step::Arrive),
        30 => (1..2000usize).prop_map(Step::Read),
        20 => Just(Step::Acknowledge),
        6 => (0..500u64).prop_map(Step::Reclaim),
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
                send.stage(&data, usize::MAX);
                commit_bytes(send, data.len(), lane);
            }
            Step::Write(..) | Step::Finish => send.finish(),
            Step::Transmit(max_length, lane) => {
                let (offset, parts) = send.get_pending_data(lane);
                let data: Vec<_> = parts.concat().into_iter().take(max_length).collect();
                assert_eq!(!data.is_empty(), send.unsent() > 0 && send.get_pending_lane() == Some(lane));
                if !data.is_empty() {
                    send.mark_sent(data.len());
                    lanes[lane as usize].push_back((offset, Some(data)));
                } else if let Some(offset) = send.take_fin() {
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
                send.release_sent();
                send.apply_confirmation(receive.confirmed()).unwrap();
                send.apply_grant(receive.raise_limit(receive.delivered() + WINDOW));
            }
            Step::Reclaim(keep) => receive.apply_return(send.return_credit(keep)).unwrap(),
        }
        assert!(send.confirmed_offset() <= receive.delivered());
        assert!(send.retained().max(receive.buffered()) as u64 <= WINDOW);
    }
}

fn generate_offset() -> impl Strategy<Value = u64> {
    prop_oneof![4 => 0..200u64, 1 => u64::MAX - 50..=u64::MAX, 1 => any::<u64>()]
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
    fn a_sender_refuses_a_confirmation_of_unsent_bytes(confirmed in generate_offset()) {
        let mut send = SendHalf::default();
        send.apply_grant(200);
        send.stage(&[0; 150], usize::MAX);
        commit_bytes(&mut send, 150, Lane::Short);
        send.mark_sent(100);
        send.finish();
        prop_assert_eq!(send.apply_confirmation(confirmed).is_ok(), confirmed <= 100);
        prop_assert!(send.confirmed_offset() <= 100 && send.retained() >= 50);
    }
}

#[test]
fn writes_that_alternate_between_lanes_stay_within_the_receivers_gap_limit() {
    for (fast_lane, slow_lane) in [(Lane::Interactive, Lane::Short), (Lane::Short, Lane::Interactive)] {
        let mut channel = Channel::default();
        channel.send.apply_grant(channel.receive.raise_limit(1 << 20));
        let write_byte = |channel: &mut Channel, lane| {
            channel.send.stage(&[0], usize::MAX);
            commit_bytes(&mut channel.send, 1, lane);
            let actual_lane = channel.send.get_pending_lane().unwrap();
            channel.send.mark_sent(1);
            actual_lane
        };
        for (offset, lane) in (0..10_000).zip([slow_lane, fast_lane].into_iter().cycle()) {
            if write_byte(&mut channel, lane) == fast_lane {
                assert_eq!(channel.receive.insert(offset, &[0]), Ok(()), "offset {offset}");
            }
        }
        channel.send.apply_confirmation(10_000).unwrap();
        assert_eq!(write_byte(&mut channel, Lane::Interactive), Lane::Interactive);
    }
}
