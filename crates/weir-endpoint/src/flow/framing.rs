//! A flow's datagrams within its stream: each follows its 16-bit size.

/// No datagram is this large. Alone, it says that the far host has refused an earlier one.
const UNREACHABLE_SIZE: u16 = u16::MAX;
pub(super) const HEADER_SIZE: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FlowEvent<'a> {
    Datagram(&'a [u8]),
    /// The destination has no open port, or the flow was refused.
    Unreachable,
}

impl FlowEvent<'_> {
    /// Returns `None` for a datagram that UDP cannot carry.
    pub fn encode(self) -> Option<Vec<u8>> {
        let Self::Datagram(data) = self else { return Some(UNREACHABLE_SIZE.to_be_bytes().into()) };
        let size = u16::try_from(data.len()).ok().filter(|&size| size != UNREACHABLE_SIZE)?;
        Some([&size.to_be_bytes(), data].concat())
    }
}

/// It holds at most one incomplete datagram.
#[derive(Default)]
pub struct FlowDecoder {
    partial_frame: Vec<u8>,
}

/// Returns the size of the frame that starts `bytes`, or that of a header if even that is incomplete.
fn get_frame_size(bytes: &[u8]) -> usize {
    let size = bytes.first_chunk().map(|&header| u16::from_be_bytes(header));
    HEADER_SIZE + usize::from(size.filter(|&size| size != UNREACHABLE_SIZE).unwrap_or(0))
}

pub(super) fn decode_frame(frame: &[u8]) -> FlowEvent<'_> {
    if frame == UNREACHABLE_SIZE.to_be_bytes() {
        FlowEvent::Unreachable
    } else {
        FlowEvent::Datagram(&frame[HEADER_SIZE..])
    }
}

impl FlowDecoder {
    #[cfg(target_os = "linux")]
    pub(super) fn get_partial_frame(&self) -> &[u8] {
        &self.partial_frame
    }

    pub fn decode_events(&mut self, mut bytes: &[u8], mut handle_event: impl FnMut(FlowEvent<'_>)) {
        while !bytes.is_empty() {
            if self.partial_frame.is_empty()
                && let Some(frame) = bytes.split_off(..get_frame_size(bytes))
            {
                handle_event(decode_frame(frame));
                continue;
            }
            let missing_size = get_frame_size(&self.partial_frame) - self.partial_frame.len();
            self.partial_frame.extend(bytes.split_off(..missing_size.min(bytes.len())).unwrap_or_default());
            if self.partial_frame.len() == get_frame_size(&self.partial_frame) {
                handle_event(decode_frame(&std::mem::take(&mut self.partial_frame)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_arrive_whole_however_the_stream_is_split() {
        let large = vec![0xff; 65_534];
        let events =
            [FlowEvent::Datagram(b""), FlowEvent::Unreachable, FlowEvent::Datagram(&large), FlowEvent::Datagram(b"a")];
        let bytes = events.map(|event| event.encode().unwrap()).concat();
        for chunk_size in [1, 2, 3, 1000, bytes.len()] {
            let (mut decoder, mut expected) = (FlowDecoder::default(), events.iter());
            for chunk in bytes.chunks(chunk_size) {
                decoder.decode_events(chunk, |event| assert_eq!(Some(&event), expected.next()));
            }
            assert_eq!(expected.next(), None);
        }
        assert_eq!(FlowEvent::Datagram(&[0; 65_535]).encode(), None);
    }
}
