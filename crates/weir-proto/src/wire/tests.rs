//! Property tests: every decoder survives any input, and reads back what was written.

use proptest::{collection::vec, prelude::*};
use weir_directory::{AdmissionError, SignedCredential, SignedStatus, Update, decode, encode};

use super::*;
use crate::create_property_config;

/// Small bytes are variant indexes and short lengths, so they lead deep into a decoder.
pub(crate) fn generate_bytes(max_length: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![4 => 0..16u8, 1 => Just(b'a'), 1 => Just(0xff), 1 => any::<u8>()], 0..max_length)
}

proptest! {
    #![proptest_config(create_property_config(2000))]

    #[test]
    fn read_item_consumes_input_or_fails(mut record in generate_bytes(2 * CELL_SIZE)) {
        let mut rest = record.as_mut_slice();
        while let length @ 1.. = rest.len() && read_item(&mut rest).is_ok() {
            prop_assert!(rest.len() < length);
        }
    }

    #[test]
    fn a_decoded_frame_is_written_and_read_back(bytes in generate_bytes(40)) {
        for frame in (0..=bytes.len()).filter_map(|length| Frame::decode(&bytes[..length])) {
            let mut record = frame.encode_record();
            let item = read_item(&mut record.as_mut_slice());
            prop_assert!(matches!(item, Ok(Item::Frame(read)) if read == frame));
            let length = record.len();
            prop_assert!(read_item(&mut &mut record[..length - 1]).is_err());
        }
    }

    #[test]
    fn a_decoded_message_or_signal_is_written_and_read_back(bytes in generate_bytes(1000)) {
        let item = [&(bytes.len() as u16).to_be_bytes(), bytes.as_slice()].concat();
        if let Ok(Some((message, _))) = read_message::<Message>(&mut item.as_slice()) {
            let encoded = encode_item(&message);
            prop_assert_eq!(read_message(&mut encoded.as_slice()), Ok(Some((message, &[][..]))));
        }
        if let Ok(Some((signal, _))) = read_message::<Signal>(&mut item.as_slice()) {
            prop_assert_eq!(read_message(&mut encode_item(&signal).as_slice()).map(|it| it.map(|it| it.0)), Ok(Some(signal)));
        }
    }

    #[test]
    fn segments_fill_a_body_exactly(writes in vec((any::<u64>(), 0..6000usize), 1..8)) {
        let (mut body, mut expected) = ([0xff; MAX_BODY_SIZE], Vec::new());
        let mut writer = BodyWriter::new(&mut body);
        for (offset, available) in writes {
            let message = Message::Segment { offset, needs_ack: false };
            if let Some(space) = writer.write_item(&message, available) {
                prop_assert!(space.len() <= available);
                space.fill(offset as u8);
                expected.push((message, space.to_vec()));
            }
        }
        let size = writer.finish();
        let mut rest = &body[..size];
        let messages = std::iter::from_fn(|| read_message(&mut rest).unwrap().map(|(it, data)| (it, data.to_vec())));
        prop_assert_eq!(messages.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn cells_and_frames_are_read_back_in_order(items in vec(prop::option::weighted(0.9, (0..2u32, 0..8u8)), 1..100)) {
        let mut record = vec![0; MAX_RECORD_SIZE];
        let (mut writer, mut expected, mut actual) = (RecordWriter::new(&mut record), Vec::new(), Vec::new());
        for (item, byte) in items.into_iter().zip(0..) {
            match item {
                Some((id, kind)) if writer.has_room_for_cell() => {
                    let lane = Lane::ALL[usize::from(kind.saturating_sub(5))];
                    let header = RunHeader::new(CircuitId(id), lane, kind == 1);
                    writer.get_cell_space(header)[0].fill(byte);
                    writer.commit_cells(header, 1);
                    expected.push(Some((header, [byte; CELL_SIZE])));
                }
                _ => expected.extend(writer.write_frame(&Frame::Padding).then_some(None)),
            }
        }
        let length = writer.len();
        let mut rest = &mut record[..length];
        while !rest.is_empty() {
            match read_item(&mut rest)? {
                Item::Run(header, cells) => {
                    let last_header = actual.last().copied().flatten().map(|(header, _)| header);
                    prop_assert!(header.uses_floor || last_header != Some(header), "the writer split a run");
                    actual.extend(cells.iter().map(|cell| Some((header, *cell))));
                }
                Item::Frame(_) => actual.push(None),
            }
        }
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn decoded_structures_have_a_stable_encoding(bytes in generate_bytes(400)) {
        macro_rules! check { ($($type:ty),*) => { $(
            if let Ok((value, _)) = postcard::take_from_bytes::<$type>(&bytes) {
                prop_assert_eq!(decode::<$type>(&encode(&value)).map(|it| encode(&it)), Some(encode(&value)));
            }
        )* } }
        check!(Gossip, Hello, SignedCredential, SignedStatus, Update, Teardown);
        let is_version_refused = Hello::decode(&bytes) == Err(CloseReason::UnsupportedVersion);
        prop_assert_eq!(is_version_refused, bytes.first() != Some(&PROTOCOL_VERSION));
    }
}

#[test]
fn a_frame_of_a_later_release_is_skipped_or_mapped() {
    let notice = Frame::Notice { circuit: CircuitId(3), notice: Notice::ClientSilent };
    let refusal = Frame::Close(CloseReason::Refused(AdmissionError::Revoked));
    let replace_last_byte = |frame: &Frame<'_>| {
        let bytes = encode(frame);
        [&bytes[..bytes.len() - 1], &[99, 1, 2, 3]].concat()
    };
    for (bytes, expected) in [
        (vec![99, 1, 2, 3], Frame::Unknown),
        (vec![0x80, 1], Frame::Unknown),
        ([encode(&notice), vec![1, 2, 3]].concat(), notice.clone()),
        (replace_last_byte(&notice), Frame::Unknown),
        (replace_last_byte(&refusal), Frame::Close(CloseReason::Unknown)),
        (replace_last_byte(&Frame::Close(CloseReason::Idle)), Frame::Close(CloseReason::Unknown)),
    ] {
        let mut record = [&(bytes.len() as u16).to_be_bytes()[..], &bytes, &Frame::Padding.encode_record()].concat();
        let mut rest = record.as_mut_slice();
        assert!(matches!(read_item(&mut rest), Ok(Item::Frame(frame)) if frame == expected), "{bytes:?}");
        assert!(matches!(read_item(&mut rest), Ok(Item::Frame(Frame::Padding))), "{bytes:?}");
    }
}

#[test]
fn an_open_with_a_missing_or_malformed_field_is_refused() {
    assert_eq!(decode_prefix::<Signal>(&encode(&(3u8, 1u8, "app", 2u8))), None);
    assert_eq!(decode_prefix::<Signal>(&encode(&(3u8, 1u8, "app", 2u8, [1u8, 99, 0, 0, 0]))), None);
    assert!(decode_prefix::<Acceptance>(&[7]).is_none());
}

#[test]
fn a_datagram_has_its_specified_encoding_beside_a_segment() {
    let messages = [Message::Datagram { flow: 300, is_last: true }, Message::Segment { offset: 1, needs_ack: false }];
    let mut body = [0; 20];
    let mut writer = BodyWriter::new(&mut body);
    messages.iter().for_each(|message| writer.write_item(message, 2).unwrap().copy_from_slice(b"hi"));
    let length = writer.finish();
    assert_eq!(body[..length], *b"\0\x06\x06\xac\x02\x01hi\0\x05\0\x01\0hi");
    let mut rest = &body[..];
    let decoded: Vec<_> = std::iter::from_fn(|| read_message(&mut rest).unwrap()).collect();
    assert_eq!(decoded, messages.map(|message| (message, &b"hi"[..])));
}

#[test]
fn unknown_capabilities_are_ignored_and_the_fields_after_them_are_read() {
    let datagrams = Capabilities { has_datagrams: true, ..Capabilities::default() };
    for (numbers, expected) in [(vec![], false), (vec![300, u16::MAX], false), (vec![900, 0, 0, 7], true)] {
        let (offer, next_field): (Capabilities, u8) = decode(&encode(&(&numbers, 42u8))).unwrap();
        assert_eq!((offer.has_datagrams, next_field), (expected, 42), "{numbers:?}");
        assert_eq!(
            [offer.intersect(datagrams), offer.intersect(Capabilities::default())],
            [offer, Capabilities::default()]
        );
    }
    assert_eq!([encode(&datagrams), encode(&Capabilities::default())], [vec![1, 0], vec![0]]);
}

#[test]
fn the_fields_after_an_unknown_reason_are_read() {
    let teardown = Teardown { retry_after_ms: 500, ..Teardown::reported_by(Reason::Busy, &"relay".parse().unwrap()) };
    let other_fields = encode(&teardown).split_off(encode(&teardown.reason).len());
    let violation_index = encode(&Reason::Protocol(Violation::MalformedFrame))[1];
    for reason in [&[99u8][..], &[99, 1, 2, 3], &[violation_index, 99]] {
        let expected = Teardown { reason: Reason::Unknown, ..teardown.clone() };
        assert_eq!(decode(&[encode(reason), other_fields.clone()].concat()), Some(expected), "{reason:?}");
    }
}

#[test]
fn the_refusal_of_a_version_has_the_encoding_of_version_1() {
    assert_eq!(Frame::Close(CloseReason::UnsupportedVersion).encode_record(), [0, 2, 1, 5]);
}
