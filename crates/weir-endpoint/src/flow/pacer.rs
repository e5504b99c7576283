//! Holds a flow's datagrams for their service's rate limit. In the stream's window they would wait without ageing.

use tokio::time::Instant;

use super::{FlowState, framing::decode_frame};

impl FlowState {
    /// Delivers the paced datagrams that `allowance` completes. Returns the part of `allowance` that it has used.
    pub(super) fn release_output(&mut self, allowance: usize) -> usize {
        let Self { socket, queue, paced_output: Some(output), waker, is_finished, .. } = self else { return 0 };
        output.record_backlog(Instant::now(), 0, true);
        output.report_drops();
        let size = output.release_frames(allowance, |frame| socket.deliver_event(decode_frame(frame), queue));
        // The stream's end, or an error of the socket, is now ready to be read.
        if size > 0 && (*is_finished || !queue.is_empty()) {
            waker.iter().for_each(std::task::Waker::wake_by_ref);
        }
        size
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::mpsc,
        task::{Context, Poll, Waker},
        time::Duration,
    };

    use weir_proto::budget::Budget;

    use super::{super::FlowAdapter, *};
    use crate::{SocketAdapter, flow::FlowEvent};

    /// Returns a paced flow, and the time and the bytes of each datagram that it delivers.
    fn create_flow() -> (FlowAdapter, mpsc::Receiver<(Instant, Vec<u8>)>) {
        let (sender, receiver) = mpsc::channel();
        let adapter = FlowAdapter::new(move |event: FlowEvent<'_>| {
            let FlowEvent::Datagram(data) = event else { panic!("expected a datagram") };
            sender.send((Instant::now(), data.to_vec())).unwrap();
        });
        adapter.set_budget(&Budget::new(64 << 20));
        assert!(adapter.set_output_paced(true));
        (adapter, receiver)
    }

    fn write_datagram(adapter: &FlowAdapter, data: &[u8]) {
        let frame = FlowEvent::Datagram(data).encode().unwrap();
        assert!(adapter.poll_write(&mut Context::from_waker(Waker::noop()), &frame).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn overload_uses_the_rate_and_bounds_the_wait() {
        const FRAME_SIZE: usize = 1202;
        // The rate is in bytes per millisecond.
        for (rate, load) in [16, 125, 1250].into_iter().flat_map(|rate| [0.8, 2.0, 10.0].map(|load| (rate, load))) {
            let ((adapter, receiver), start, mut offered_count) = (create_flow(), Instant::now(), 0);
            for time in 0..5000u16 {
                while ((offered_count * FRAME_SIZE) as f64) < f64::from(time) * rate as f64 * load {
                    write_datagram(&adapter, &time.to_be_bytes().repeat(600));
                    offered_count += 1;
                }
                adapter.release_output(rate);
                tokio::time::advance(Duration::from_millis(1)).await;
            }
            let get_wait = |(time, data): (Instant, Vec<u8>)| {
                (time - start).as_millis() as usize - usize::from(u16::from_be_bytes([data[0], data[1]]))
            };
            let waits: Vec<_> = receiver.try_iter().map(get_wait).collect();
            let rate_use = (waits.len() * FRAME_SIZE) as f64 / (5000 * rate) as f64;
            assert!((0.95 * load.min(1.0)..=1.0).contains(&rate_use), "{rate} {load}: {rate_use}");
            assert!(waits.iter().all(|&wait| wait <= 52 + FRAME_SIZE / rate), "{rate} {load}: {waits:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn last_datagram_outlasts_a_late_turn_and_precedes_the_end() {
        let ((adapter, receiver), mut context) = (create_flow(), Context::from_waker(Waker::noop()));
        write_datagram(&adapter, b"query");
        adapter.send_fin().unwrap();
        assert_eq!(adapter.release_output(0), (0, true));
        tokio::time::advance(Duration::from_millis(200)).await;
        assert!(adapter.poll_read(&mut context, &mut [0; 8]).is_pending());
        assert_eq!(adapter.release_output(1024), (7, false));
        assert_eq!(receiver.try_recv().unwrap().1, b"query");
        assert!(matches!(adapter.poll_read(&mut context, &mut [0; 8]), Poll::Ready(Ok(0))));
    }

    #[tokio::test(start_paused = true)]
    async fn sender_above_the_limit_does_not_postpone_the_end_of_an_outdated_flow() {
        let ((adapter, _receiver), mut context) = (create_flow(), Context::from_waker(Waker::noop()));
        write_datagram(&adapter, &[0; 100]);
        adapter.0.lock().is_finished = true;
        for _ in 0..2 {
            write_datagram(&adapter, &[0; 100]);
            adapter.release_output(60);
        }
        assert!(matches!(adapter.poll_read(&mut context, &mut [0; 8]), Poll::Ready(Ok(0))));
    }

    #[tokio::test(start_paused = true)]
    async fn removal_of_the_limit_keeps_the_order() {
        let (adapter, receiver) = create_flow();
        write_datagram(&adapter, b"a");
        assert!(!adapter.set_output_paced(false));
        write_datagram(&adapter, b"b");
        assert_eq!(receiver.try_iter().flat_map(|(_, data)| data).collect::<Vec<_>>(), b"ab");
    }
}
