//! One sentence for each problem: what is wrong, and what to do.

use std::{fmt::Display, time::Duration};

use serde::{Deserialize, Serialize};
use weir_directory::{AdmissionError, Destination, Name, PortError};
use weir_endpoint::{Measurement, Reason, StartError, StreamError, StreamReport};
use weir_transport::{
    DialError, FIRST_LOGIN_RETRY_DELAY, HandshakeError, Interception, LOGIN_RETRY_INTERVAL, PROXY_LOGIN_FILE,
};

use crate::control::TunStatus;

const OK_CODE: &str = "ok";
const PORT_BLOCKED_CODE: &str = "port_blocked";
const PROXY_UNREACHABLE_CODE: &str = "proxy_unreachable";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// A stable name for scripts.
    pub code: String,
    /// One line without control characters.
    pub message: String,
    /// How many bytes of a complete stream the service has received.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed_offset: Option<u64>,
    /// How many bytes of a complete stream the client has written to the application.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub received_offset: Option<u64>,
    /// From `weir doctor`, if it has found no problem.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub measurements: Vec<Measurement>,
    /// From `weir doctor`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tun: Option<Box<TunStatus>>,
}

impl Diagnosis {
    pub fn is_ok(&self) -> bool {
        self.code == OK_CODE
    }

    /// `message` may quote what a proxy or a portal has sent, and ends up on a terminal.
    fn new(code: &str, message: impl AsRef<str>) -> Self {
        Self {
            code: code.into(),
            message: message.as_ref().replace(char::is_control, "\u{fffd}"),
            confirmed_offset: None,
            received_offset: None,
            measurements: Vec::new(),
            tun: None,
        }
    }

    /// Adds the message of `other`.
    pub(crate) fn append(self, other: &Self) -> Self {
        Self { message: format!("{} {}", self.message, other.message), ..self }
    }

    pub(crate) fn for_success(identity: &Name, services: &[Name], measurements: Vec<Measurement>) -> Self {
        let detail = match services {
            [] => "; run `weir doctor SERVICE` to check a service".into(),
            [service] => format!(", and {service} accepts connections"),
            _ => format!(", and {} services accept connections", services.len()),
        };
        // The limit of a transfer may be the problem that the user has.
        let prefix = if measurements.iter().any(|it| it.diagnosis.is_conclusive()) { "" } else { "No problem found: " };
        Self { measurements, ..Self::new(OK_CODE, format!("{prefix}{identity} is connected{detail}.")) }
    }

    pub(crate) fn for_denial(service: &Name, allowed_groups: &[&str], identity: &Name, groups: &[&str]) -> Self {
        let format_groups = |groups: &[&str]| match groups {
            [] => "no group".into(),
            [group] => format!("the group {group}"),
            _ => format!("the groups {}", groups.join(", ")),
        };
        let message = format!(
            "Access to {service} is denied by the policy, which allows it to {}, while {identity} is in {}; ask your \
             administrator for access.",
            format_groups(allowed_groups),
            format_groups(groups)
        );
        Self::new(Reason::Denied.code(), message)
    }

    pub(crate) fn for_empty_policy(identity: &Name) -> Self {
        let message =
            format!("Access is denied: the policy allows {identity} no service; ask your administrator for access.");
        Self::new(Reason::Denied.code(), message)
    }

    pub(crate) fn for_unknown_service(name: impl Display) -> Self {
        let message =
            format!("There is no service named {name}; run `weir status --all` to list those that you may use.");
        Self::new(Reason::UnknownService.code(), message)
    }

    /// The connector gives one reason for a failed lookup and a failed connect.
    pub(crate) fn for_unreachable_host(service: &Name, subject: impl Display) -> Self {
        let message = format!(
            "{subject} of {service} has no address at its site or accepts no connection, while the service's other \
             hosts may work; check the name and the port, and then tell the host's operator."
        );
        Self::new(Reason::ServiceDown.code(), message)
    }

    pub(crate) fn for_missing_host(service: &Name) -> Self {
        let message = format!(
            "The service {service} has no default host and TCP port, so its name alone cannot be checked; run \
             `weir doctor HOST:PORT` with one of its hosts."
        );
        Self::new(Reason::ServiceNotConfigured.code(), message)
    }

    pub(crate) fn for_silent_host(service: &Name) -> Self {
        let message = format!(
            "The site of {service} is online, but the connection to the service timed out, so its host is off, \
             overloaded or behind a firewall, or the site's name server does not answer; tell the service's operator."
        );
        Self::new(Reason::Timeout.code(), message)
    }

    pub(crate) fn from_port_error(error: PortError) -> Self {
        Self::new(Reason::UnknownService.code(), format!("The host {error}."))
    }

    pub(crate) fn for_unknown_forward(destination: &Destination) -> Self {
        let message = format!(
            "The forward {destination} leads to no service; run `weir forward remove {destination}`, and \
             `weir status --all` to list the services."
        );
        Self::new(Reason::UnknownService.code(), message)
    }

    /// The value is not quoted, because it may hold a password.
    pub(crate) fn for_invalid_proxy(variable: &str) -> Self {
        let message = format!(
            "{variable} is invalid and is ignored; set it to http://[USER:PASSWORD@]HOST[:PORT], with USER and \
             PASSWORD percent-encoded."
        );
        Self::new("proxy_invalid", message)
    }

    pub(crate) fn for_forward_failure(error: impl Display) -> Self {
        Self::new("forward_failed", error.to_string())
    }

    pub(crate) fn for_silence() -> Self {
        let message = "No relay answers, so the network is down or its port is blocked; check the connection, or set \
                       HTTPS_PROXY if this network has a proxy.";
        Self::new(Reason::NetworkUnavailable.code(), message)
    }

    pub(crate) fn for_portal() -> Self {
        let message = "A captive portal answers in place of the relays; open any http:// page in a browser and log in.";
        Self::new("captive_portal", message)
    }

    /// Whether this says only that nothing answers.
    pub(crate) fn may_hide_portal(&self) -> bool {
        [PORT_BLOCKED_CODE, PROXY_UNREACHABLE_CODE, Reason::NetworkUnavailable.code()].contains(&self.code.as_str())
    }

    pub(crate) fn for_small_segments() -> Self {
        let message = "This network drops full-size packets without notice (an MTU black hole), which Weir avoids by \
                       sending small ones but other programs may not; lower this computer's MTU, or tell the network's \
                       operator.";
        Self::new("mtu_black_hole", message)
    }

    /// `skew` is the local time minus a relay's, in seconds.
    pub(crate) fn from_clock_skew(skew: i64) -> Self {
        let amount = humantime::format_duration(Duration::from_secs(skew.unsigned_abs()));
        let direction = if skew > 0 { "ahead" } else { "behind" };
        let message = format!(
            "This computer's clock is {amount} {direction}, which Weir tolerates but a service's login or certificate \
             check may not; correct the date and time."
        );
        Self::new("clock_wrong", message)
    }

    pub(crate) fn from_start_error(error: &StartError) -> Self {
        match error {
            StartError::NotEnrolled(path) => {
                let message = format!(
                    "This computer is not enrolled ({} holds no identity); run `weir login NETWORK`, or \
                     `weir enroll` with a token from your administrator.",
                    path.display()
                );
                Self::new("not_enrolled", message)
            }
            _ => {
                Self::new("state_unusable", format!("The client cannot start ({error}); correct that or enroll again."))
            }
        }
    }

    pub(crate) fn from_admission_error(error: AdmissionError) -> Self {
        const ENROLL: &str = "run `weir login`, or `weir enroll` with a new token from your administrator";
        match error {
            AdmissionError::Revoked => {
                Self::new("revoked", format!("This client's credential has been revoked; {ENROLL}."))
            }
            AdmissionError::Expired | AdmissionError::RetiredKey => Self::new(
                "credential_expired",
                format!(
                    "This client's credential has expired and no controller has renewed it; try again later, or {ENROLL}."
                ),
            ),
            AdmissionError::DirectoryExpired => Self::new(
                "directory_expired",
                "The relays' directory has expired, so they admit nobody; ask your administrator to check the controller.",
            ),
            AdmissionError::UnsupportedVersion => Self::new(
                Reason::Refused(error).code(),
                "This client and the relays use different protocol versions; upgrade Weir, or if this is the latest \
                 release, ask your administrator to upgrade the relays.",
            ),
            _ => Self::new("credential_refused", format!("The relays refuse this client ({error}); {ENROLL}.")),
        }
    }

    pub(crate) fn from_dial_error(error: &DialError) -> Self {
        let (code, message) = match error {
            DialError::ProxyAuthentication { proxy, schemes, has_credentials } => {
                let has_scheme = |name: &str| schemes.iter().any(|scheme| scheme.eq_ignore_ascii_case(name));
                let advice = match (["Basic", "NTLM", "Negotiate"].into_iter().any(has_scheme), has_credentials) {
                    (false, _) => {
                        "Weir supports only Basic, NTLM and Negotiate, so run a local authenticating proxy and set \
                         HTTPS_PROXY to it"
                            .into()
                    }
                    (true, true) => format!(
                        "it rejected the configured one, so correct USER:PASSWORD in the proxy's URL and restart the \
                         client. To avoid locking the account, Weir repeats a rejected password once after {} and then \
                         every {}; to repeat it now, delete {PROXY_LOGIN_FILE} in the state directory",
                        humantime::format_duration(FIRST_LOGIN_RETRY_DELAY),
                        humantime::format_duration(LOGIN_RETRY_INTERVAL),
                    ),
                    (true, false) if has_scheme("Negotiate") => {
                        format!("run `kinit`, or set HTTPS_PROXY=http://DOMAIN%5CUSER:PASSWORD@{proxy}")
                    }
                    (true, false) if has_scheme("NTLM") => {
                        format!("set HTTPS_PROXY=http://DOMAIN%5CUSER:PASSWORD@{proxy}")
                    }
                    (true, false) => format!("set HTTPS_PROXY=http://USER:PASSWORD@{proxy}"),
                };
                let schemes = if schemes.is_empty() { "no scheme named".into() } else { schemes.join(", ") };
                ("proxy_authentication", format!("The proxy {proxy} wants a password ({schemes}); {advice}."))
            }
            // A portal that is also the proxy answers with a redirect or with 511 (RFC 6585).
            DialError::ProxyRefused { status: 300..400 | 511, .. }
            | DialError::Intercepted {
                evidence: Interception::PlainHttp | Interception::WebSocketRefused(200..400 | 511),
                ..
            } => return Self::for_portal(),
            DialError::Stalled { .. } => (
                "connection_stalls",
                format!(
                    "Connections to the relays open but do not carry traffic in any mode ({error}), so this network \
                     cuts them or loses most packets; use another network."
                ),
            ),
            DialError::Handshake { error: HandshakeError::Busy { .. }, .. } => (
                "relays_overloaded",
                format!("The relays accept no new connection now ({error}); try again, and report it if it persists."),
            ),
            DialError::Intercepted { address, evidence } => (
                "intercepted",
                format!(
                    "A captive portal or a firewall answers in place of the relay {address} ({evidence}); log in with \
                     a browser, or use another network."
                ),
            ),
            DialError::ProxyRefused { proxy, address, status } => (
                "proxy_refused",
                format!(
                    "The proxy {proxy} refuses to connect to {address} (status {status}); ask its operator to allow \
                     that, or use another network."
                ),
            ),
            DialError::ProxyUnreachable { proxy, reason } => (
                PROXY_UNREACHABLE_CODE,
                format!(
                    "The proxy {proxy} is unreachable ({reason}); correct or remove HTTPS_PROXY or the proxy setting."
                ),
            ),
            DialError::PacFile { url, reason } => (
                PROXY_UNREACHABLE_CODE,
                format!("The PAC file {url} is unusable ({reason}); correct it, or set HTTPS_PROXY to the proxy."),
            ),
            DialError::TimedOut { .. } | DialError::Refused { .. } | DialError::Handshake { .. } => (
                PORT_BLOCKED_CODE,
                format!(
                    "This network blocks the relays' port, or the relays are down ({error}); set HTTPS_PROXY if the \
                     network has a proxy, or use another network."
                ),
            ),
            DialError::Dns { .. } | DialError::Unreachable { .. } => (
                Reason::NetworkUnavailable.code(),
                format!(
                    "This computer has no route to the relays ({error}); check its connection, or set HTTPS_PROXY."
                ),
            ),
            DialError::WrongKey { .. } | DialError::NoAddresses | DialError::InvalidAddress { .. } => (
                "directory_outdated",
                format!("The directory does not match the relays ({error}); tell your administrator, or enroll again."),
            ),
        };
        Self::new(code, message)
    }

    pub(crate) fn from_reason(service: &Name, reason: Reason) -> Self {
        let message = match reason {
            Reason::Refused(error) => return Self::from_admission_error(error),
            Reason::UnknownService => return Self::for_unknown_service(service),
            Reason::Denied => {
                format!("Access to {service} is denied by the policy; ask your administrator for access.")
            }
            Reason::ServiceDown => {
                format!("The service {service} is down, although its site is online; tell the service's operator.")
            }
            Reason::ServiceNotConfigured => format!(
                "The service {service} is in the topology but not in its connector's file, which needs a target or \
                 `allowed_networks`; tell the site's operator, or name a host if the service has wildcards or subnets."
            ),
            Reason::AddressNotAllowed => format!(
                "The address of this host of {service} is not in its connector's `allowed_networks`, or belongs to \
                 a service that the policy denies to you; tell the site's operator."
            ),
            Reason::SiteOffline => format!(
                "The site of {service} is offline: none of its connectors is reachable; tell the site's operator."
            ),
            Reason::NetworkUnavailable => "No relay is reachable; run `weir doctor` to learn why.".into(),
            _ => format!("The connection to {service} failed ({reason}); try again, and report it if it persists."),
        };
        Self::new(reason.code(), message)
    }

    pub(crate) fn from_stream_end(service: &Name, end: Result<StreamReport, StreamError>) -> Self {
        let StreamError { reason, report } = match end {
            Ok(report) => {
                let diagnosis = Self::new(OK_CODE, format!("The stream to {service} is complete."));
                return Self {
                    confirmed_offset: Some(report.confirmed_offset),
                    received_offset: Some(report.received_offset),
                    ..diagnosis
                };
            }
            Err(error) => error,
        };
        let cause =
            report.as_ref().and_then(|report| report.cause.as_ref()).map_or(reason.to_string(), ToString::to_string);
        let details = report.map(|report| {
            let StreamReport { stream_id, sent_offset, confirmed_offset, received_offset, .. } = *report;
            format!(
                " stream_id={stream_id} sent_offset={sent_offset} confirmed_offset={confirmed_offset} \
                 received_offset={received_offset}"
            )
        });
        let (code, details) = (reason.code(), details.unwrap_or_default());
        Self::new(code, format!("The stream to {service} was reset: {cause} [reason={code}{details}]"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_from_a_proxy_cannot_control_the_terminal() {
        let schemes = vec!["NTLM\x1b[2J\n".into()];
        let error = DialError::ProxyAuthentication { proxy: "proxy:3128".into(), schemes, has_credentials: true };
        let message = Diagnosis::from_dial_error(&error).message;
        assert!(message.contains("(NTLM\u{fffd}[2J\u{fffd}); Weir supports only Basic"), "{message}");
    }

    #[test]
    fn clock_skew_has_an_amount_and_a_direction() {
        assert!(Diagnosis::from_clock_skew(3660).message.contains("clock is 1h 1m ahead"));
        assert!(Diagnosis::from_clock_skew(-900).message.contains("clock is 15m behind"));
    }
}
