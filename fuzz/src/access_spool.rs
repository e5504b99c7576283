//! The input is a file of a connector's spool, which is the body that the controller receives.

use weir_directory::{
    Name,
    access::{AccessBatch, AccessEntry, AccessEvent, Accessor, StreamAccess, StreamEnd},
    decode,
    diagnosis::{Bottleneck, ClientError, ClientRelease, ClientReport, DirectionDiagnosis, PathDiagnosis},
    encode,
};

pub fn run_input(input: &[u8]) {
    let Some(batch) = decode::<AccessBatch>(input) else { return };
    assert!(batch.entries.len() <= input.len() && batch.get_end_sequence() >= batch.first_sequence);
    assert_eq!(decode::<AccessBatch>(&encode(&batch)).as_ref(), Some(&batch));
    for AccessEntry { accessor, event, .. } in &batch.entries {
        let mut texts = vec![accessor.user.to_string(), accessor.device.to_string()];
        match event {
            AccessEvent::Stream(StreamAccess { service, destination, end, .. }) => {
                texts.push(service.to_string());
                texts.extend(destination.as_ref().map(ToString::to_string));
                texts.extend(end.as_ref().and_then(|end| end.reason.as_ref()).map(Name::to_string));
            }
            AccessEvent::Client(ClientReport::Path(diagnosis)) => {
                assert!(!diagnosis.to_string().is_empty() && !diagnosis.format_rows().is_empty());
            }
            AccessEvent::Client(_) => {}
        }
        // The controller's query separates fields by tabs and rows by line feeds, and a terminal prints them.
        assert!(texts.iter().flat_map(|text| text.bytes()).all(|byte| byte.is_ascii_graphic()), "{texts:?}");
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let name: Name = "ada@example.com".parse().unwrap();
    let end = StreamEnd { is_refused: true, reason: Some(name.clone()), uploaded_bytes: 1, downloaded_bytes: 1 << 40 };
    let create_stream = |destination: &str| {
        AccessEvent::Stream(StreamAccess {
            session_token: u64::MAX,
            session_id: 2,
            stream_index: 3,
            service: name.clone(),
            destination: Some(destination.parse().unwrap()),
            age_ms: 4,
            end: Some(end.clone()),
        })
    };
    let direction =
        DirectionDiagnosis { bottleneck: Bottleneck::Relays, bytes_per_second: 9, segments: Default::default() };
    let reports = [
        ClientReport::Path(PathDiagnosis { rtt_ms: 30, download: direction, upload: direction }),
        ClientReport::Release(ClientRelease { version: name.clone(), operating_system: name.clone() }),
        ClientReport::Error(ClientError { age_seconds: 5, service: name.clone(), reason: name.clone() }),
    ];
    let streams = ["tickets.example:443", "[2001:db8::1]:53/udp"].map(create_stream);
    let encode_event = |event| {
        let accessor = Accessor { user: name.clone(), device: name.clone() };
        encode(&AccessBatch { entries: vec![AccessEntry { recorded_at: 1, accessor, event }], ..Default::default() })
    };
    streams.into_iter().chain(reports.map(AccessEvent::Client)).map(encode_event).collect()
}
