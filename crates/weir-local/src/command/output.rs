//! Renders the status and a ping for people.

use std::time::{Duration, UNIX_EPOCH};

use weir_directory::diagnosis::PathDiagnosis;
use weir_endpoint::Measurement;

use crate::control::{Diagnosis, PathStatus, Ping, Status, StreamStatus, TunStatus};

/// A longer table would push the connection's state off the screen.
const MAX_ROW_COUNT: usize = 10;
const NO_MEASUREMENT: &str = "No transfer has lasted long enough to tell what limits the rate.";

pub fn format_status(status: &Status, lists_all: bool) -> String {
    let state = match (&status.problem, status.dial_mode) {
        (Some(problem), _) => format!("not connected. {}", problem.message),
        (None, Some(mode)) => format!("connected ({mode})"),
        (None, None) => "connected".into(),
    };
    let expiry = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(status.credential_expires_at));
    let version = status.directory_version;
    let summary = format!("{}: {state}\ncredential expires {expiry}, directory version {version}\n", status.name);

    let listeners = &status.listeners;
    let proxies = [("socks", listeners.socks), ("http", listeners.http)];
    let proxies = proxies.into_iter().filter_map(|(name, address)| Some([name.into(), address?.to_string()]));
    let forwards = listeners.forwards.iter().map(|(name, address)| [format!("forward {name}"), address.to_string()]);
    let relays = status.relays.iter().map(|relay| {
        let state = if relay.silent { "silent" } else { "up" };
        [relay.name.to_string(), state.into(), relay.rtt_ms.map_or("-".into(), format_rtt)]
    });
    let paths = status.sites.iter().flat_map(|site| {
        let state = if site.interrupted { "interrupted" } else { "active" };
        [(state, &site.active_path), ("standby", &site.standby_path)].map(|(state, path)| {
            [site.name.to_string(), state.into(), path.as_ref().map_or("none".into(), format_path)]
        })
    });
    let streams = status.streams.iter().map(|stream| {
        [
            stream.stream_id.clone(),
            stream.service.to_string(),
            format_stream_state(stream),
            stream.sent_offset.to_string(),
            stream.confirmed_offset.to_string(),
            stream.received_offset.to_string(),
            format_seconds(stream.age_ms),
        ]
    });
    let services = status.services.iter().map(|service| {
        let hosts: String = service.hosts.iter().map(|host| format!(" {host}")).collect();
        let addresses = match service.ports.is_empty() {
            true => format!("{}:{}{hosts}", service.host, service.port),
            false => format!("{}{hosts}, ports {}", service.host, service.ports.join(" ")),
        };
        [service.name.to_string(), addresses]
    });
    let summarize = |count: usize, noun: &str| {
        (count > MAX_ROW_COUNT && !lists_all).then(|| format!("{count} {noun}; `weir status --all` lists them\n"))
    };
    let interrupted_count = status.streams.iter().filter(|stream| stream.interrupted).count();
    let interruptions = status.streams.iter().filter_map(|stream| stream.lease_remaining_ms).min().map(|it| {
        let (stream_count, lease) = (status.streams.len(), format_seconds(it));
        format!("{interrupted_count} of {stream_count} streams interrupted; the first lease ends in {lease}\n")
    });
    let sections = [
        Some(summary + &format_tun(status.tun.as_ref()) + &interruptions.unwrap_or_default()),
        format_table(["LISTENER", "ADDRESS"], proxies.chain(forwards)),
        format_table(["RELAY", "STATE", "RTT"], relays),
        summarize(status.sites.len(), "sessions").or_else(|| format_table(["SITE", "STATE", "PATH"], paths)),
        match &status.measurements[..] {
            [] => (!status.streams.is_empty()).then(|| format!("{NO_MEASUREMENT}\n")),
            all => Some(format_measurements(if lists_all { all } else { &all[..1] }.iter())),
        },
        summarize(status.streams.len(), "streams")
            .or_else(|| format_table(["STREAM", "SERVICE", "STATE", "SENT", "CONFIRMED", "RECEIVED", "AGE"], streams)),
        summarize(status.services.len(), "services").or_else(|| format_table(["SERVICE", "ADDRESS"], services)),
    ];
    sections.into_iter().flatten().collect::<Vec<_>>().join("\n")
}

pub fn format_ping(ping: &Ping) -> String {
    let positions = ["entry relay", "middle relay", "last relay", "connector"];
    let rows = positions.into_iter().zip(&ping.hops);
    let rows = rows.map(|(position, hop)| [position.into(), hop.name.to_string(), format_rtt(hop.rtt_ms)]);
    format_table(["HOP", "NAME", "RTT"], rows).unwrap_or_default()
}

fn format_tun(status: Option<&TunStatus>) -> String {
    match status {
        None => String::new(),
        Some(TunStatus::NoHelper) => {
            "TUN device: off; after `sudo weir tun install`, programs need no settings\n".into()
        }
        Some(TunStatus::Waiting) => "TUN device: waiting for its helper, which serves one client at a time\n".into(),
        Some(TunStatus::Active { pool }) => format!("TUN device: active, with names in {pool}\n"),
        Some(TunStatus::Failed { error }) => format!("TUN device: failed: {}\n", error.replace(char::is_control, " ")),
    }
}

fn format_stream_state(stream: &StreamStatus) -> String {
    match stream.reason.as_ref().zip(stream.lease_remaining_ms) {
        Some((reason, lease_ms)) => format!("interrupted ({reason}, held for {})", format_seconds(lease_ms)),
        None if stream.interrupted => "interrupted".into(),
        None => "open".into(),
    }
}

/// Of the inconclusive measurements it shows one, if it is the first.
pub fn format_diagnosis(Diagnosis { message, measurements, tun, .. }: &Diagnosis) -> String {
    let shown = measurements.iter().enumerate().filter(|(index, it)| *index == 0 || it.diagnosis.is_conclusive());
    let separator = if measurements.is_empty() { "" } else { "\n" };
    let tun = format_tun(tun.as_deref());
    format!("{message}\n{tun}{separator}{}", format_measurements(shown.map(|(_, measurement)| measurement)))
}

fn format_measurements<'a>(measurements: impl Iterator<Item = &'a Measurement>) -> String {
    let format_measurement = |Measurement { site, age_ms, verdict, diagnosis, .. }: &Measurement| {
        let age = if *age_ms < 1000 { "now".into() } else { format!("{} ago", format_seconds(*age_ms)) };
        let table = format_table(PathDiagnosis::TABLE_HEADER, diagnosis.format_rows().into_iter());
        format!("Site {site}, {age}: {verdict}\n{}", table.unwrap_or_default())
    };
    measurements.map(format_measurement).collect::<Vec<_>>().join("\n")
}

/// Rounds down to whole seconds.
pub fn format_seconds(milliseconds: u64) -> String {
    humantime::format_duration(Duration::from_secs(milliseconds / 1000)).to_string()
}

fn format_path(PathStatus { relays: [entry, middle, last], connector }: &PathStatus) -> String {
    format!("{entry} > {middle} > {last} > {connector}")
}

fn format_rtt(rtt_ms: f64) -> String {
    format!("{rtt_ms:.2} ms")
}

/// Returns `None` if there are no rows.
fn format_table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Option<String> {
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", cells.trim_end())
    };
    (rows.len() > 1).then(|| rows.iter().map(format_row).collect())
}
