//! The arguments and the output of `weir admin access` and `weir admin show`.

use std::{
    fmt::{Display, Write},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use clap::Args;
use serde::Serialize;
use weir_directory::{Name, access::UnixMilliseconds, diagnosis::PathDiagnosis};

use super::{
    api::{AccessFilter, AccessRow, AdminReply, DeviceEntry, ErrorEntry, NodeEntry, UserDetails},
    output::{TableRow, format_json, format_optional, format_rows},
};
use crate::{
    access::MAX_ROW_COUNT,
    error::{Error, refuse_input},
    fleet::format_variant,
    identities::format_time,
    identities::join_names,
    session_reports::Presence,
};

const CSV_HEADER: [&str; 13] = [
    "started_at",
    "ended_at",
    "user",
    "device",
    "service",
    "destination",
    "connector",
    "outcome",
    "reason",
    "uploaded_bytes",
    "downloaded_bytes",
    "stream_id",
    "missing_entry_count",
];

#[derive(Debug, Clone, Args)]
pub struct AccessArgs {
    #[arg(long, value_name = "NAME")]
    user: Option<Name>,
    #[arg(long, value_name = "NAME")]
    service: Option<Name>,
    /// Only streams that were open at or after TIME: an age such as 2h, or in UTC 2027-01-09 or 2027-01-09T14:30:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<UnixMilliseconds>,
    /// Only streams that started before TIME
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<UnixMilliseconds>,
    /// Show the newest N streams [default: 100 in a table, and otherwise all, which must be at most 1,000,000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_ROW_COUNT)))]
    limit: Option<u32>,
    /// Print CSV for a spreadsheet
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl AccessArgs {
    pub(super) fn to_filter(&self, is_json: bool) -> Result<AccessFilter, Error> {
        let Self { user, service, since, until, limit, csv } = self.clone();
        if since.zip(until).is_some_and(|(since, until)| since >= until) {
            return Err(refuse_input(None, "--since must be earlier than --until").into());
        }
        let limit = limit.unwrap_or(if is_json || csv { MAX_ROW_COUNT } else { 100 });
        Ok(AccessFilter { user, service, since: since.unwrap_or(0), until, limit, min_start: 0 })
    }

    /// An export that nobody has limited must be complete.
    pub(super) fn format_reply(&self, reply: AdminReply, is_json: bool) -> Result<String, Error> {
        let AdminReply::Accesses { rows, is_truncated } = reply else { return Err(Error::UnexpectedReply) };
        if is_truncated && self.limit.is_none() && (is_json || self.csv) {
            let message =
                format!("more than {MAX_ROW_COUNT} streams match; divide the period with --since and --until");
            return Err(refuse_input(None, message).into());
        } else if is_truncated {
            eprintln!("Only the newest streams are shown; raise --limit for older ones.");
        }
        Ok(if self.csv { format_csv(&rows) } else { format_rows(&rows, is_json) })
    }
}

pub(super) fn parse_time(text: &str) -> Result<UnixMilliseconds, String> {
    let time = parse_timestamp(text).or_else(|| {
        // `humantime` takes 0 as an age, although it more likely means the epoch.
        let age = humantime::parse_duration(text).ok().filter(|_| text.contains(char::is_alphabetic));
        age.map(|age| SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH))
    });
    let time = time.ok_or("expected an age such as 2h or 30days, or in UTC 2027-01-09 or 2027-01-09T14:30:00Z")?;
    Ok(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

/// Parses a date, or a date and a time, in UTC.
fn parse_timestamp(text: &str) -> Option<SystemTime> {
    let (date, time) = text.split_once(['T', ' ']).unwrap_or((text, "00:00"));
    let time = time.strip_suffix('Z').or(time.strip_suffix("+00:00")).unwrap_or(time);
    // `humantime` ignores an offset that follows a fraction.
    let is_valid = date.len() == "2027-01-09".len() && time.chars().all(|it| it.is_ascii_digit() || ":.".contains(it));
    let seconds = if time.len() == "00:00".len() { ":00" } else { "" };
    humantime::parse_rfc3339(&format!("{date}T{time}{seconds}Z")).ok().filter(|_| is_valid)
}

pub(super) fn format_csv(rows: &[AccessRow]) -> String {
    let (mut writer, mut cell) = (csv::Writer::from_writer(Vec::new()), String::new());
    let convert_time = |time| humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time));
    let mut write_record = |values: [Option<&dyn Display>; CSV_HEADER.len()]| {
        for value in values {
            cell.clear();
            value.into_iter().for_each(|value| _ = write!(cell, "{value}"));
            // A spreadsheet evaluates a cell that starts with one of these characters, unless an apostrophe precedes it.
            if cell.starts_with(['=', '+', '-', '@', '\t', '\r']) {
                cell.insert(0, '\'');
            }
            writer.write_field(&cell).expect("a vector takes any bytes");
        }
        writer.write_record(None::<&str>).expect("every record has the same length");
    };
    fn erase_type(value: &Option<impl Display>) -> Option<&dyn Display> {
        value.as_ref().map(|value| value as _)
    }
    write_record(CSV_HEADER.each_ref().map(|title| Some(title as _)));
    for row in rows {
        write_record([
            Some(&convert_time(row.started_at_ms)),
            erase_type(&row.ended_at_ms.map(convert_time)),
            erase_type(&row.user),
            erase_type(&row.device),
            erase_type(&row.service),
            erase_type(&row.destination),
            erase_type(&row.connector),
            Some(&row.outcome),
            erase_type(&row.reason),
            erase_type(&row.uploaded_bytes),
            erase_type(&row.downloaded_bytes),
            erase_type(&row.stream_id),
            erase_type(&row.missing_entry_count),
        ]);
    }
    String::from_utf8(writer.into_inner().expect("a vector takes any bytes")).expect("every cell is a string")
}

impl TableRow for AccessRow {
    const HEADER: &[&str] =
        &["STARTED", "DURATION", "USER", "DEVICE", "SERVICE", "DESTINATION", "CONNECTOR", "UP", "DOWN", "OUTCOME"];

    fn format_cells(&self) -> Vec<String> {
        let duration = self.ended_at_ms.map(|end| end.saturating_sub(self.started_at_ms) as f64 / 1000.0);
        let count = self.missing_entry_count.map(|count| format!("({count} entries)"));
        let outcome = [Some(self.outcome.clone()), self.reason.clone(), count].into_iter().flatten();
        let names = [&self.user, &self.device, &self.service, &self.destination, &self.connector];
        [format_time(self.started_at_ms / 1000), format_optional(duration.map(|seconds| format!("{seconds:.1}s")))]
            .into_iter()
            .chain(names.map(|name| format_optional(name.as_ref())))
            .chain([self.uploaded_bytes, self.downloaded_bytes].map(format_optional))
            .chain([outcome.collect::<Vec<_>>().join(" ")])
            .collect()
    }
}

impl TableRow for DeviceEntry {
    const HEADER: &[&str] = &["DEVICE", "LAST CONTACT", "VERSION", "SYSTEM"];

    fn format_cells(&self) -> Vec<String> {
        let (version, system) = self.release.as_ref().map(|it| (&it.version, &it.operating_system)).unzip();
        vec![self.device.clone(), format_time(self.last_contact_at), format_optional(version), format_optional(system)]
    }
}

impl TableRow for ErrorEntry {
    const HEADER: &[&str] = &["LAST FAILURE", "SERVICE", "REASON"];

    fn format_cells(&self) -> Vec<String> {
        vec![format_time(self.failed_at), self.service.clone(), self.reason.clone()]
    }
}

#[derive(Serialize)]
struct SegmentRow([String; 6]);

impl TableRow for SegmentRow {
    const HEADER: &[&str] = &PathDiagnosis::TABLE_HEADER;

    fn format_cells(&self) -> Vec<String> {
        self.0.to_vec()
    }
}

pub(super) fn format_user(details: &UserDetails, nodes: &[NodeEntry], is_json: bool) -> String {
    fn format_section<T: TableRow>(rows: &[T]) -> Option<String> {
        (!rows.is_empty()).then(|| format_rows(rows, false))
    }
    if is_json {
        return format_json(details);
    }
    let UserDetails { identity, last_contact_at, devices, sessions, paths, errors } = details;
    let summary = format!(
        "{}: {}, {}\ngroups        {}\nexpires       {}\nlast contact  {}\n",
        identity.name,
        format_variant(identity.state),
        match Presence::determine(!sessions.is_empty(), nodes) {
            Presence::Online => "online",
            Presence::Offline => "no session",
            Presence::Unknown => "sessions unknown, because a connector is unreported",
        },
        if identity.groups.is_empty() { "none".into() } else { join_names(&identity.groups) },
        format_optional(identity.expires_at.map(format_time)),
        last_contact_at.map_or("none on record".into(), format_time),
    );
    let measurements = paths.iter().map(|path| {
        let rows: Vec<_> = path.diagnosis.format_rows().into_iter().map(SegmentRow).collect();
        let (time, table) = (format_time(path.measured_at), format_rows(&rows, false));
        format!("Site {}, from {} at {time}: {}\n{table}", path.site, path.device, path.verdict)
    });
    let no_measurement =
        paths.is_empty().then(|| "No transfer has lasted long enough to tell what limits it.\n".into());
    let sections =
        [Some(summary), format_section(devices), format_section(sessions), format_section(errors), no_measurement];
    sections.into_iter().flatten().chain(measurements).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_an_age_a_date_or_a_timestamp() {
        for text in
            ["1970-01-02", "1970-01-02T00:00:00Z", "1970-01-02 00:00:00", "1970-01-02 00:00", "1970-01-02T00:00Z"]
        {
            assert_eq!(parse_time(text), Ok(86_400_000), "{text}");
        }
        let age = crate::access::get_unix_milliseconds().abs_diff(parse_time("2h").unwrap());
        assert!(age.abs_diff(7_200_000) < 600_000 && parse_time("1000years") == Ok(0));
        for text in ["", "0", "yesterday", "2027", "09/01/2027", "2027-02-30", "2027-01-09T14:30:00+02:00"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_cell_cannot_start_a_formula_or_another_cell() {
        let row = AccessRow { user: Some("=1+1".into()), service: Some("a,\"b".into()), ..AccessRow::default() };
        assert!(format_csv(&[row]).ends_with("1970-01-01T00:00:00.000Z,,'=1+1,,\"a,\"\"b\",,,,,,,,\n"));
    }

    #[test]
    fn offset_of_a_timestamp_is_refused_unless_it_is_zero() {
        let expected = parse_time("2027-01-09T14:30:00Z");
        for text in ["2027-01-09T14:30:00.000000+00:00", "2027-01-09T14:30:00.000Z", "2027-01-09T14:30:00+00:00"] {
            assert_eq!(parse_time(text), expected, "{text}");
        }
        for zone in ["+02:00", "-05:30", "+0200", " 02:00", "+02", "+25:00", "Z+02:00", " CET", "é"] {
            assert!(parse_time(&format!("2027-01-09T16:30:00.000{zone}")).is_err(), "{zone}");
        }
    }
}
