//! One CONNECT exchange with a proxy, by one method of authentication.

use std::io;

use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::{Address, DialError, Interception, login::Login, ntlm};
use crate::http::{self, Head};

#[derive(Clone)]
pub enum Method<'a> {
    Anonymous,
    Kerberos(Vec<u8>),
    Basic(&'a Login),
    /// With the name of the scheme. Negotiate carries NTLM too.
    Ntlm(&'static str, &'a Login),
}

pub struct TunnelRequest<'a> {
    pub proxy: &'a Address,
    pub target: &'a Address,
    pub has_credentials: bool,
}

impl TunnelRequest<'_> {
    /// After `Ok`, `stream` is connected to the target.
    pub async fn send(&self, stream: &mut TcpStream, method: &Method<'_>) -> Result<(), DialError> {
        let (proxy, address) = (self.proxy.to_string(), self.target.to_string());
        let response = self.authenticate(stream, method).await;
        let response = response
            .map_err(|error| DialError::ProxyUnreachable { proxy: proxy.clone(), reason: error.to_string() })?;
        let challenge_header = match response.start_line {
            // The dialer speaks first in every mode, so bytes after the head are the body of a web page.
            200..300 => {
                let error = DialError::Intercepted { address, evidence: Interception::PlainHttp };
                return if response.into_remainder().is_empty() { Ok(()) } else { Err(error) };
            }
            407 => "proxy-authenticate",
            // Older releases of Tinyproxy answer a wrong password with this status.
            401 if matches!(method, Method::Basic(_)) => "www-authenticate",
            status => return Err(DialError::ProxyRefused { proxy, address, status }),
        };
        let schemes = response.get_headers(challenge_header).into_iter().flat_map(parse_schemes).collect();
        Err(DialError::ProxyAuthentication { proxy, schemes, has_credentials: self.has_credentials })
    }

    /// Returns the last response.
    async fn authenticate(&self, stream: &mut TcpStream, method: &Method<'_>) -> io::Result<Head<u16>> {
        let (scheme, login) = match method {
            Method::Anonymous => return self.exchange_heads(stream, None).await,
            Method::Kerberos(token) => return self.exchange_heads(stream, Some(("Negotiate", token))).await,
            Method::Basic(login) => return self.exchange_heads(stream, Some(("Basic", &login.credentials))).await,
            Method::Ntlm(scheme, login) => (*scheme, login),
        };
        let response = self.exchange_heads(stream, Some((scheme, &ntlm::create_negotiate_message()))).await?;
        let challenges = response.get_headers("proxy-authenticate").into_iter().flat_map(|value| value.split(','));
        let mut challenges = challenges.filter_map(|challenge| challenge.trim().split_once(' '));
        let challenge = challenges.find(|(name, _)| name.eq_ignore_ascii_case(scheme) && response.start_line == 407);
        let Some((_, token)) = challenge else { return Ok(response) };
        let credentials = String::from_utf8_lossy(&login.credentials);
        let (account, password) = credentials.split_once(':').unwrap_or_default();
        let message = BASE64_STANDARD.decode(token.trim()).ok();
        let answer = message.and_then(|message| ntlm::create_authenticate_message(&message, account, password));
        let answer = answer.ok_or(io::Error::other("its NTLM challenge is malformed"))?;
        // The challenge is valid only on this connection.
        response.skip_body(stream).await?;
        self.exchange_heads(stream, Some((scheme, &answer))).await
    }

    async fn exchange_heads(
        &self,
        stream: &mut TcpStream,
        credentials: Option<(&str, &[u8])>,
    ) -> io::Result<Head<u16>> {
        let mut request = format!("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n", self.target);
        if let Some((scheme, token)) = credentials {
            request += &format!("Proxy-Authorization: {scheme} {}\r\n", BASE64_STANDARD.encode(token));
            request += if scheme == "Basic" { "" } else { "Proxy-Connection: Keep-Alive\r\n" };
        }
        stream.write_all((request + "\r\n").as_bytes()).await?;
        http::read_response(stream).await
    }
}

/// Returns the scheme names of a list of challenges (RFC 9110, section 11.3), whose parameters also use commas.
fn parse_schemes(challenges: &str) -> Vec<String> {
    let unescaped = challenges.replace("\\\\", "").replace("\\\"", "");
    let unquoted: String = unescaped.split('"').step_by(2).collect();
    let parse_scheme = |element: &str| {
        let mut words = element.split_whitespace();
        let word = words.next().filter(|word| word.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-'))?;
        words.next().is_none_or(|next| !next.starts_with('=')).then(|| word.to_owned())
    };
    unquoted.split(',').filter_map(parse_scheme).collect()
}
