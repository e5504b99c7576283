//! What a client measures about its path, and what it tells the help desk. No traffic depends on any of it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Name;

/// What limits the traffic of one direction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// The link to the entry relay. Its samples are the same whichever end is narrow, so the name in JSON has both. Nodes
    /// exchange the variant's index, and a client of version 0.3.0 gives its local commands the alias.
    #[serde(rename = "access_link_or_entry_relay", alias = "access_link")]
    AccessLink,
    Relays,
    /// The same for the link between the last relay and the connector.
    #[serde(rename = "site_uplink_or_last_relay", alias = "site_uplink")]
    SiteUplink,
    Service,
    /// None of the four segments: the client's application reads or writes no faster.
    Application,
    /// None of the four segments: the sender waits for an endpoint's window, and nothing queues on the path.
    Window,
    /// The transfer started, accelerated or ended during the measurement.
    Unsteady,
    TooLittleTraffic,
}

impl Bottleneck {
    /// The segments of a path, from the client on.
    pub const SEGMENTS: [Self; 4] = [Self::AccessLink, Self::Relays, Self::SiteUplink, Self::Service];

    pub fn is_conclusive(self) -> bool {
        !matches!(self, Self::Unsteady | Self::TooLittleTraffic)
    }

    pub fn get_label(self) -> &'static str {
        match self {
            Self::AccessLink => "access link",
            Self::Relays => "relays",
            Self::SiteUplink => "site uplink",
            Self::Service => "service",
            Self::Application => "application",
            Self::Window => "window",
            Self::Unsteady => "unsteady",
            Self::TooLittleTraffic => "too little traffic",
        }
    }

    /// Returns the label of a segment that is the limit, with each end that may be its cause.
    pub fn format_limit_label(self) -> String {
        let other_end = match self {
            Self::AccessLink => " or entry relay",
            Self::SiteUplink => " or last relay",
            _ => "",
        };
        format!("{}{other_end} (limit)", self.get_label())
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentMeasurement {
    /// All cells on the link, those of other clients included. For the service, this session's.
    pub bytes_per_second: u32,
    /// `None` for the service, and for a link that carries no transfer.
    pub loss_permille: Option<u16>,
    /// The delay in the network's own queues, which every packet has.
    pub queue_delay_ms: u16,
    /// How long this session's data waits to enter the segment.
    pub backlog_ms: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectionDiagnosis {
    pub bottleneck: Bottleneck,
    /// Of the session.
    pub bytes_per_second: u32,
    /// In the order of [`Bottleneck::SEGMENTS`].
    pub segments: [SegmentMeasurement; 4],
}

/// The result of measuring one session's preferred path.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathDiagnosis {
    pub rtt_ms: u16,
    pub download: DirectionDiagnosis,
    pub upload: DirectionDiagnosis,
}

/// Names are used for text, so that it is safe to print.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientRelease {
    pub version: Name,
    pub operating_system: Name,
}

/// A stream that failed before any connector could record it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientError {
    pub age_seconds: u32,
    pub service: Name,
    /// The reason's code.
    pub reason: Name,
}

/// What a client tells a connector, for the controller. Each fits in one cell.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientReport {
    Release(ClientRelease),
    Path(PathDiagnosis),
    Error(ClientError),
}

impl PathDiagnosis {
    pub const TABLE_HEADER: [&str; 6] = ["DIRECTION", "SEGMENT", "RATE", "LOSS", "QUEUE", "BACKLOG"];

    fn list_directions(&self) -> [(&'static str, &DirectionDiagnosis); 2] {
        [("download", &self.download), ("upload", &self.upload)]
    }

    pub fn is_conclusive(&self) -> bool {
        self.download.bottleneck.is_conclusive() || self.upload.bottleneck.is_conclusive()
    }

    /// Returns the rows under [`Self::TABLE_HEADER`]: of each direction that has traffic, or else of the download.
    pub fn format_rows(&self) -> Vec<[String; 6]> {
        let mut directions = self.list_directions().to_vec();
        directions.retain(|(_, direction)| direction.bottleneck != Bottleneck::TooLittleTraffic);
        if directions.is_empty() {
            directions.push(self.list_directions()[0]);
        }
        let format_direction = |(name, direction): (&'static str, &DirectionDiagnosis)| {
            let bottleneck = direction.bottleneck;
            Bottleneck::SEGMENTS.into_iter().zip(direction.segments).map(move |(segment, it)| {
                [
                    name.into(),
                    if segment == bottleneck { segment.format_limit_label() } else { segment.get_label().into() },
                    format_rate(it.bytes_per_second),
                    it.loss_permille.map_or("-".into(), |loss| format!("{:.1}%", f64::from(loss) / 10.0)),
                    format!("{} ms", it.queue_delay_ms),
                    format!("{} ms", it.backlog_ms),
                ]
            })
        };
        directions.into_iter().flat_map(format_direction).collect()
    }
}

/// The verdict, as one sentence for each direction that has one.
impl fmt::Display for PathDiagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, direction) in self.list_directions() {
            let is_download = name == "download";
            let explanation = match direction.bottleneck {
                // A link has two ends, and its samples are the same whichever of them is narrow.
                Bottleneck::AccessLink => {
                    "the client's access link or the entry relay's port, and it is unknown which; stop other transfers \
                     or try another network, and tell Weir's administrator if that changes nothing"
                }
                Bottleneck::Relays => "the relays; tell Weir's administrator",
                Bottleneck::SiteUplink => {
                    "the site's uplink, its connector or the last relay's port, and it is unknown which; tell the site's \
                     operator, and Weir's administrator if the site's link is not full"
                }
                Bottleneck::Service if is_download => "the service, which sends no faster; the network has no backlog",
                Bottleneck::Service => "the service, which reads no faster; the network has no backlog",
                Bottleneck::Application if is_download => "no part of the path: the application reads no faster",
                Bottleneck::Application => "no part of the path: the application sends no faster",
                Bottleneck::Window => "no part of the path: an endpoint's window or CPU sets the rate",
                Bottleneck::Unsteady | Bottleneck::TooLittleTraffic => continue,
            };
            let rate = format_rate(direction.bytes_per_second);
            write!(formatter, "The {name} ({rate}) is limited by {explanation}. ")?;
        }
        if !self.is_conclusive() {
            let is_unsteady = self.list_directions().iter().any(|(_, it)| it.bottleneck == Bottleneck::Unsteady);
            let cause = if is_unsteady { "The traffic is too unsteady" } else { "There is too little traffic" };
            write!(formatter, "{cause} to tell what limits the rate; measure again during a slow transfer. ")?;
        }
        write!(formatter, "The round trip takes {} ms.", self.rtt_ms)
    }
}

fn format_rate(bytes_per_second: u32) -> String {
    match f64::from(bytes_per_second) {
        rate if rate >= 1e6 => format!("{:.1} MB/s", rate / 1e6),
        rate => format!("{:.0} kB/s", rate / 1e3),
    }
}
