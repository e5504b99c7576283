//! Reads a service's address as people paste it.

use url::{Host, Url};
use weir_directory::Destination;

/// The ports of the schemes that the `url` crate does not know.
const DEFAULT_PORTS: [(&str, u16); 8] = [
    ("ssh", 22),
    ("sftp", 22),
    ("smb", 445),
    ("rtsp", 554),
    ("rdp", 3389),
    ("postgres", 5432),
    ("postgresql", 5432),
    ("vnc", 5900),
];

/// Accepts a destination, a URL, or a URL without its scheme. The result is what a program would ask the client for.
pub fn parse_address(text: &str) -> Result<Destination, String> {
    let text = text.trim();
    let Some(url) =
        text.split_once('/').filter(|(start, rest)| start.ends_with(':') && rest.starts_with('/')).map(|_| text)
    else {
        let authority = text.split(['/', '?', '#']).next().unwrap_or_default();
        return text.parse().or_else(|_| authority.parse::<Destination>()).map_err(|error| error.to_string());
    };
    let url = Url::parse(url).map_err(|error| format!("the URL is invalid: {error}"))?;
    let host = match url.host().ok_or("the URL has no host")? {
        Host::Ipv6(address) => address.to_string(),
        host => host.to_string(),
    };
    let default_port = DEFAULT_PORTS.iter().find(|(scheme, _)| *scheme == url.scheme()).map(|&(_, port)| port);
    Destination::new(&host, url.port_or_known_default().or(default_port)).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_means_its_host_and_port() {
        for (text, expected) in [
            ("tickets", "tickets"),
            ("tickets.weir:8080", "tickets.weir:8080"),
            (" HTTPS://Tickets.Corp.Example/a?b=c#d\r\n", "tickets.corp.example:443"),
            ("http://ada:secret@tickets.weir:8080", "tickets.weir:8080"),
            ("tickets.corp.example/login?next=http://other/", "tickets.corp.example"),
            ("ssh://git@code/repository.git", "code:22"),
            ("other://files/", "files"),
        ] {
            assert_eq!(parse_address(text).map(|it| it.to_string()).as_deref(), Ok(expected), "{text}");
        }
        for text in ["", "https://", "file:///etc/hosts", "http://a b/", "http://a:70000/", "/path"] {
            assert!(parse_address(text).is_err(), "{text}");
        }
    }
}
