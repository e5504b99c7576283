use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
    test_runner::RngSeed,
};

use super::*;
use crate::tls::tests::create_record_layers;

fn seal_record(sender: &mut RecordLayer, content_type: u8, content: &[u8]) -> Vec<u8> {
    let mut record = [&[0; RECORD_HEADER_SIZE], content, &[0; RECORD_TRAILER_SIZE]].concat();
    sender.send.seal(content_type, &mut record);
    record
}

/// Returns the wire bytes of `messages`, each after a key update if its flag is set.
fn seal_messages(sender: &mut RecordLayer, messages: &[(bool, Vec<u8>)]) -> Vec<u8> {
    let mut wire = Vec::new();
    for (has_update, plaintext) in messages {
        sender.is_update_requested = *has_update;
        let mut update = [0; KEY_UPDATE_RECORD_SIZE];
        let size = sender.write_key_update(&mut update);
        wire.extend(&update[..size]);
        wire.extend(seal_record(sender, APPLICATION_DATA, plaintext));
    }
    wire
}

/// Opens `wire` as it arrives in chunks. Returns the non-empty plaintexts, and the error that ended the stream.
fn open_records(receiver: &mut RecordLayer, wire: &[u8], chunk_size: usize) -> (Vec<Vec<u8>>, Option<RecordError>) {
    let (mut buffer, mut plaintexts) = (Vec::new(), Vec::new());
    for chunk in wire.chunks(chunk_size) {
        buffer.extend(chunk);
        loop {
            let before = buffer.clone();
            match receiver.open(&mut buffer) {
                Ok(Some(OpenedRecord { consumed, plaintext })) => {
                    plaintexts.extend((!plaintext.is_empty()).then(|| buffer[plaintext].to_vec()));
                    buffer.drain(..consumed);
                }
                Ok(None) => break assert_eq!(buffer, before),
                Err(error) => return (plaintexts, Some(error)),
            }
        }
    }
    (plaintexts, None)
}

fn generate_messages() -> impl Strategy<Value = Vec<(bool, Vec<u8>)>> {
    let plaintext = prop_oneof![8 => vec(any::<u8>(), 1..300), 1 => vec(0..1u8, 1..4), 1 => Just(vec![7; 16_384])];
    vec((any::<bool>(), plaintext), 1..8)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn boundaries_survive_any_chunking(
        messages in generate_messages(),
        chunk_size in 1..600usize,
        cipher in select(&RecordCipher::ALL),
    ) {
        let (mut sender, mut receiver) = create_record_layers(cipher);
        let opened = open_records(&mut receiver, &seal_messages(&mut sender, &messages), chunk_size);
        prop_assert_eq!(opened, (messages.into_iter().map(|(_, plaintext)| plaintext).collect(), None));
    }

    #[test]
    fn a_modified_byte_ends_delivery(
        messages in generate_messages(),
        index: Index,
        mask in 1..=255u8,
        cipher in select(&RecordCipher::ALL),
    ) {
        let (mut sender, mut receiver) = create_record_layers(cipher);
        let mut wire = seal_messages(&mut sender, &messages);
        *index.get_mut(&mut wire) ^= mask;
        let (plaintexts, _) = open_records(&mut receiver, &wire, usize::MAX);
        prop_assert!(plaintexts.len() < messages.len());
        prop_assert!(plaintexts.iter().zip(&messages).all(|(actual, (_, expected))| actual == expected));
    }

    #[test]
    fn forged_records_are_rejected(body in vec(any::<u8>(), 0..40), cipher in select(&RecordCipher::ALL)) {
        let wire = [&[APPLICATION_DATA, 3, 3, 0, body.len() as u8], &body[..]].concat();
        let opened = open_records(&mut create_record_layers(cipher).1, &wire, 3);
        prop_assert_eq!(opened, (Vec::new(), Some(RecordError::Authentication)));
    }

    #[test]
    fn control_records_yield_no_plaintext(
        content_type in ALERT..=HANDSHAKE,
        content in vec(prop_oneof![0..3u8, Just(NEW_SESSION_TICKET), Just(KEY_UPDATE)], 0..12),
    ) {
        let (mut client, mut server) = create_record_layers(RecordCipher::Aegis128L);
        let wire = seal_record(&mut server, content_type, &content);
        prop_assert!(open_records(&mut client, &wire, usize::MAX).0.is_empty());
    }
}

#[test]
fn invalid_content_has_a_specific_error() {
    let cases: [(u8, &[u8], RecordError); 7] = [
        (ALERT, &[2, 40], RecordError::Alert(40)),
        (0, &[0, 0], RecordError::UnexpectedContentType(0)),
        (20, &[1], RecordError::UnexpectedContentType(20)),
        (HANDSHAKE, &[], RecordError::UnexpectedMessage),
        (HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 2], RecordError::UnexpectedMessage),
        (HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0, KEY_UPDATE, 0, 0, 1, 0], RecordError::UnexpectedMessage),
        (HANDSHAKE, &[NEW_SESSION_TICKET, 0, 0, 0], RecordError::UnexpectedMessage),
    ];
    for (content_type, content, expected) in cases {
        let (mut client, mut server) = create_record_layers(RecordCipher::Aegis128L);
        assert_eq!(server.open(&mut seal_record(&mut client, content_type, content)), Err(expected));
    }
}

#[test]
fn an_invalid_header_fails_before_the_body_arrives() {
    let (_, mut server) = create_record_layers(RecordCipher::Aegis128L);
    assert_eq!(server.open(&mut [APPLICATION_DATA, 3, 3, 0x40, 17]), Ok(None));
    assert_eq!(server.open(&mut [APPLICATION_DATA, 3, 3, 0x40, 18]), Err(RecordError::Oversize(MAX_RECORD_SIZE + 1)));
    assert_eq!(server.open(&mut [ALERT, 3, 3, 0, 2]), Err(RecordError::UnexpectedContentType(ALERT)));
}

#[test]
fn padding_is_removed_and_a_replay_is_rejected() {
    let (mut client, mut server) = create_record_layers(RecordCipher::Aegis128L);
    let record = seal_record(&mut client, 0, &[b'a', 0, APPLICATION_DATA, 0, 0]);
    let opened = open_records(&mut server, &record.repeat(2), usize::MAX);
    assert_eq!(opened, (vec![vec![b'a', 0]], Some(RecordError::Authentication)));
}

#[test]
fn a_key_update_is_due_at_the_record_limit() {
    let (mut client, mut server) = create_record_layers(RecordCipher::Aegis128L);
    (client.send.sequence, server.receive.sequence) = (RECORDS_PER_KEY - 1, RECORDS_PER_KEY - 1);
    let mut update = [0; KEY_UPDATE_RECORD_SIZE];
    assert_eq!(client.write_key_update(&mut update), 0);
    let last = seal_record(&mut client, APPLICATION_DATA, b"old key");
    assert_eq!(client.write_key_update(&mut update[1..]), 0);
    assert_eq!(client.write_key_update(&mut update), KEY_UPDATE_RECORD_SIZE);
    assert_eq!(client.write_key_update(&mut [0; 64]), 0);
    let wire = [last, update.to_vec(), seal_record(&mut client, APPLICATION_DATA, b"new key")].concat();
    assert_eq!(open_records(&mut server, &wire, usize::MAX), (vec![b"old key".to_vec(), b"new key".to_vec()], None));
}
