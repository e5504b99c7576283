//! Moves a connector's flow to another process, which keeps its source port and its stream's framing.

use std::{
    io,
    os::fd::{OwnedFd, RawFd},
};

use tokio::time::Instant;
use weir_proto::endpoint::snapshot::FlowSnapshot;

use super::{FlowOrigin, FlowState, queue::SendQueue, service_socket::create_adapter};
use crate::pump::ApplicationSocket;

impl FlowState {
    pub(super) fn capture_flow(&self) -> Option<(FlowSnapshot, RawFd)> {
        // `is_finished` follows from the socket's FINs.
        let Self { socket, queue, decoder, paced_output: _, waker: _, timer: _, is_finished: _, framing_sizes: _ } =
            self;
        let [received_part, unsent_part] =
            [decoder.get_partial_frame(), queue.get_unsent_part()].map(|part| part.to_vec().into());
        Some((FlowSnapshot { received_part, unsent_part }, socket.get_descriptor()?))
    }
}

/// Nothing is sent or received until the pump serves the result.
pub fn restore_flow(
    descriptor: OwnedFd,
    snapshot: &FlowSnapshot,
    has_fin: bool,
    origin: FlowOrigin,
) -> io::Result<ApplicationSocket> {
    let (adapter, addresses) = create_adapter(descriptor.into(), origin)?;
    {
        let FlowState { queue, decoder, is_finished, .. } = &mut *adapter.0.lock();
        decoder.decode_events(&snapshot.received_part, |_| {});
        (*queue, *is_finished) = (SendQueue::from_unsent_part(Instant::now(), &snapshot.unsent_part), has_fin);
    }
    Ok(ApplicationSocket::Adapter(Box::new(adapter), Some(addresses)))
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, task::Context, time::Duration};

    use super::*;
    use crate::{
        SocketAdapter,
        flow::{FlowEvent, service_socket::tests::create_origin},
    };

    #[tokio::test(start_paused = true)]
    async fn datagrams_that_handovers_split_at_any_offset_arrive_whole() {
        let frame = FlowEvent::Datagram(b"datagram").encode().unwrap();
        let mut context = Context::from_waker(std::task::Waker::noop());
        for offset in 1..frame.len() {
            let [service, socket] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
            socket.connect(service.local_addr().unwrap()).and_then(|()| socket.set_nonblocking(true)).unwrap();
            service.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            let (first, mut buffer) =
                (create_adapter(socket.try_clone().unwrap(), create_origin()).unwrap().0, [0; 64]);
            first.0.lock().queue.push_frame(Instant::now(), frame.clone());
            assert!(first.poll_read(&mut context, &mut buffer[..offset]).is_ready());
            assert!(first.poll_write(&mut context, &frame[..offset]).is_ready());

            let mut adapter: Box<dyn SocketAdapter> = Box::new(first);
            for _ in 0..2 {
                let (descriptor, snapshot) = (socket.try_clone().unwrap().into(), adapter.capture_flow().unwrap().0);
                let Ok(ApplicationSocket::Adapter(successor, _)) =
                    restore_flow(descriptor, &snapshot, false, create_origin())
                else {
                    panic!("the flow was not restored")
                };
                adapter = successor;
                // A whole datagram would be dropped at this age.
                adapter.record_backlog(0, true);
                tokio::time::advance(Duration::from_secs(1)).await;
                adapter.record_backlog(0, true);
            }
            assert!(adapter.poll_read(&mut context, &mut buffer[offset..]).is_ready());
            assert_eq!(buffer[..frame.len()], frame);
            assert!(adapter.poll_write(&mut context, &frame[offset..]).is_ready());
            let size = service.recv(&mut buffer).unwrap();
            assert_eq!(&buffer[..size], b"datagram");
        }
    }
}
