//! Histories and break events as columns of integers, which compress to a few bytes for each stream.

use std::collections::BTreeSet;
use std::sync::Arc;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::check::{BreakEvent, BreakKind, NodeLog};
use crate::history::{DirectionRecord, Ending, Side, StreamRecord};

const SIDES: [Side; 2] = [Side::Generator, Side::Service];
const ENDINGS: [Ending; 4] = [Ending::Open, Ending::Eof, Ending::Reset, Ending::Mismatch];
const KINDS: [BreakKind; 4] = [BreakKind::Interrupted, BreakKind::Resumed, BreakKind::Reset, BreakKind::Refused];

/// Rows of integers, stored by column. The first two columns hold the difference from the previous row.
#[derive(Serialize, Deserialize)]
struct Columns(Vec<Vec<i64>>);

impl Columns {
    fn new<const N: usize>(rows: impl Iterator<Item = [i64; N]>) -> Self {
        let (mut columns, mut previous) = (vec![Vec::new(); N], [0; 2]);
        for row in rows {
            for (index, column) in columns.iter_mut().enumerate() {
                column.push(row[index].wrapping_sub(previous.get(index).copied().unwrap_or(0)));
            }
            previous = [row[0], row[1]];
        }
        Self(columns)
    }

    fn iterate_rows<const N: usize>(&self) -> impl Iterator<Item = [i64; N]> {
        let mut previous = [0; 2];
        (0..self.0[0].len()).map(move |row_index| {
            let row: [i64; N] = std::array::from_fn(|index| {
                self.0[index][row_index].wrapping_add(previous.get(index).copied().unwrap_or(0))
            });
            previous = [row[0], row[1]];
            row
        })
    }
}

fn encode_id(id: Option<u64>) -> i64 {
    id.map_or(-1, |id| id as i64)
}

fn decode_time(milliseconds: i64) -> Timestamp {
    Timestamp::from_millisecond(milliseconds).unwrap_or_default()
}

/// Keeps times to the millisecond, and neither addresses nor Weir's stream ids, so events must be joined beforehand.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedHistory(Columns);

impl PackedHistory {
    pub fn new(mut records: Vec<StreamRecord>) -> Self {
        records.sort_by_key(|record| (record.side as u8, record.id));
        let encode_state = |direction: DirectionRecord| direction.ending as i64 * 2 + i64::from(direction.is_complete);
        Self(Columns::new(records.iter().map(|record| {
            let (opened_at, closed_at) = (record.opened_at.as_millisecond(), record.closed_at.as_millisecond());
            let flags = record.side as i64
                | i64::from(record.is_stalled) << 1
                | encode_state(record.sent) << 2
                | encode_state(record.received) << 5;
            [
                encode_id(record.id),
                opened_at,
                closed_at - opened_at,
                record.sent.bytes as i64,
                record.received.bytes as i64,
                flags,
            ]
        })))
    }

    pub fn unpack_records(&self) -> impl Iterator<Item = StreamRecord> {
        let decode_direction = |bytes: i64, state: i64| DirectionRecord {
            bytes: bytes as u64,
            is_complete: state & 1 == 1,
            ending: ENDINGS[state as usize >> 1 & 3],
        };
        self.0.iterate_rows().map(move |[id, opened_at, duration, sent_bytes, received_bytes, flags]| StreamRecord {
            side: SIDES[flags as usize & 1],
            id: (id != -1).then_some(id as u64),
            stream_id: None,
            local_address: None,
            peer_address: None,
            opened_at: decode_time(opened_at),
            closed_at: decode_time(opened_at + duration),
            sent: decode_direction(sent_bytes, flags >> 2),
            received: decode_direction(received_bytes, flags >> 5),
            is_stalled: flags & 2 != 0,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedLog {
    name: String,
    #[serde(default)]
    is_in_process: bool,
    /// Each stream's id, and how many consecutive rows are its events.
    streams: Vec<(String, usize)>,
    /// Sorted. A column has indices into it.
    details: Vec<Option<Arc<str>>>,
    columns: Columns,
}

impl PackedLog {
    pub fn new(NodeLog { name, is_in_process, mut events }: NodeLog) -> Self {
        let format_id =
            |event: &BreakEvent| event.stream_id.as_str().map_or_else(|| event.stream_id.to_string(), Into::into);
        // The sort is stable, so each stream's events stay in order.
        events.sort_by_cached_key(format_id);
        let groups = events.chunk_by(|left, right| left.stream_id == right.stream_id);
        let details = Vec::from_iter(events.iter().map(|event| event.detail.clone()).collect::<BTreeSet<_>>());
        let columns = Columns::new(events.iter().map(|event| {
            let (id, side) = event.record_key.unzip();
            let flags = side.map_or(0, |side| side as i64) | (event.event as i64) << 1;
            let detail_index = details.partition_point(|detail| *detail < event.detail) as i64;
            [encode_id(id), event.timestamp.as_millisecond(), event.confirmed_offset as i64, flags, detail_index]
        }));
        Self {
            name,
            is_in_process,
            streams: groups.map(|group| (format_id(&group[0]), group.len())).collect(),
            details,
            columns,
        }
    }

    pub fn unpack_log(&self) -> NodeLog {
        let stream_ids = self.streams.iter().flat_map(|(stream_id, count)| std::iter::repeat_n(stream_id, *count));
        let events =
            self.columns.iterate_rows().zip(stream_ids).map(|([id, time, offset, flags, detail_index], stream_id)| {
                BreakEvent {
                    event: KINDS[flags as usize >> 1 & 3],
                    timestamp: decode_time(time),
                    stream_id: stream_id.as_str().into(),
                    detail: self.details[detail_index as usize].clone(),
                    confirmed_offset: offset as u64,
                    local_address: None,
                    peer_address: None,
                    record_key: (id != -1).then_some((id as u64, SIDES[flags as usize & 1])),
                }
            });
        NodeLog { name: self.name.clone(), is_in_process: self.is_in_process, events: events.collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_state_survives_packing() {
        let create_direction = |index: usize| DirectionRecord {
            bytes: 1 << (index % 40),
            is_complete: index & 1 == 1,
            ending: ENDINGS[index >> 1 & 3],
        };
        let create_record = |index: usize| StreamRecord {
            side: SIDES[index / 128],
            id: (index > 0).then_some(1 << 51 | index as u64),
            stream_id: None,
            local_address: None,
            peer_address: None,
            opened_at: decode_time(9000 - index as i64),
            closed_at: decode_time(9000 + index as i64),
            sent: create_direction(index),
            received: create_direction(index >> 3),
            is_stalled: index & 64 != 0,
        };
        let records: Vec<_> = (0..256).map(create_record).collect();
        assert_eq!(PackedHistory::new(records.clone()).unpack_records().collect::<Vec<_>>(), records);

        let create_event = |(index, record): (usize, &StreamRecord)| BreakEvent {
            event: KINDS[index % 4],
            timestamp: record.opened_at,
            stream_id: format!("{:03}", index / 3).into(),
            detail: (index % 7 > 0).then(|| format!("relay-{}", index % 5).into()),
            confirmed_offset: record.sent.bytes,
            local_address: None,
            peer_address: None,
            record_key: record.id.map(|id| (id, record.side)),
        };
        let log = NodeLog {
            name: "a".into(),
            is_in_process: true,
            events: records.iter().enumerate().map(create_event).collect(),
        };
        assert_eq!(PackedLog::new(log.clone()).unpack_log().events, log.events);
    }
}
