//! SOCKS5 (RFC 1928) with username authentication (RFC 1929).

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use futures_util::FutureExt;

use tokio::{
    io::{AsyncBufRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::timeout,
};
use weir_directory::{Destination, DestinationError};
use weir_endpoint::LookupError;
use weir_proto::wire::Reason;

use crate::{
    flows::FlowTable,
    gateway::{Gateway, HANDSHAKE_TIMEOUT, Tunnel},
    socket::{SocketIo, close_with_reply},
    target::{Target, get_isolation_key},
    udp::{bind_udp_address, relay_datagrams},
    users::UserPolicy,
};

const VERSION: u8 = 5;
const AUTHENTICATION_VERSION: u8 = 1;
const METHOD_NONE: u8 = 0;
const METHOD_USERNAME: u8 = 2;
const METHOD_UNACCEPTABLE: u8 = 0xff;
const COMMAND_CONNECT: u8 = 1;
const COMMAND_UDP_ASSOCIATE: u8 = 3;
const ADDRESS_IPV4: u8 = 1;
const ADDRESS_DOMAIN: u8 = 3;
const ADDRESS_IPV6: u8 = 4;

#[derive(Debug, Clone, Copy)]
enum ReplyCode {
    Succeeded = 0,
    GeneralFailure = 1,
    NotAllowed = 2,
    NetworkUnreachable = 3,
    HostUnreachable = 4,
    ConnectionRefused = 5,
    TtlExpired = 6,
    CommandNotSupported = 7,
    AddressTypeNotSupported = 8,
}

impl ReplyCode {
    fn encode(self) -> Vec<u8> {
        vec![VERSION, self as u8, 0, ADDRESS_IPV4, 0, 0, 0, 0, 0, 0]
    }
}

impl From<Reason> for ReplyCode {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::Denied | Reason::AddressNotAllowed | Reason::Refused(_) => Self::NotAllowed,
            Reason::SiteOffline | Reason::NetworkUnavailable => Self::NetworkUnreachable,
            Reason::UnknownService => Self::HostUnreachable,
            Reason::ServiceDown | Reason::ServiceNotConfigured => Self::ConnectionRefused,
            Reason::Timeout => Self::TtlExpired,
            _ => Self::GeneralFailure,
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Negotiation {
    Connect {
        destination: Destination,
        username: Vec<u8>,
    },
    Associate {
        username: Vec<u8>,
    },
    /// Holds the last reply.
    Refuse(Vec<u8>),
}

pub async fn serve_connection(gateway: Gateway, users: Arc<UserPolicy>, socket: TcpStream, is_user_allowed: bool) {
    let mut reader = BufReader::with_capacity(1024, SocketIo(&socket));
    match timeout(HANDSHAKE_TIMEOUT, negotiate_target(&mut reader)).await {
        Ok(Ok(_)) if !is_user_allowed => close_with_reply(socket, &ReplyCode::NotAllowed.encode()).await,
        Ok(Ok(Negotiation::Connect { destination, username })) => {
            let (initial_data, success_reply) = (reader.buffer().to_vec(), ReplyCode::Succeeded.encode());
            let target = match gateway.client.resolve_stream_service(&destination).await {
                Ok(service) => Target::new(service, destination, &username),
                // The application has probably resolved a service's name by itself.
                Err(LookupError::Refused(Reason::UnknownService)) if destination.get_address().is_some() => {
                    return close_with_reply(socket, &ReplyCode::AddressTypeNotSupported.encode()).await;
                }
                Err(error) => return close_with_reply(socket, &ReplyCode::from(error.get_reason()).encode()).await,
            };
            let tunnel = Tunnel { target, socket, initial_data, success_reply };
            gateway.open_tunnel(tunnel, |reason| std::future::ready(ReplyCode::from(reason).encode())).await;
        }
        Ok(Ok(Negotiation::Associate { username })) => {
            let flows = FlowTable::new(gateway.client, users, get_isolation_key(&username));
            let _ = serve_association(flows, socket).await;
        }
        Ok(Ok(Negotiation::Refuse(reply))) => close_with_reply(socket, &reply).await,
        Ok(Err(error)) => tracing::debug!(event = "socks_handshake_failed", %error),
        Err(_) => tracing::debug!(event = "socks_handshake_failed", error = "timed out"),
    }
}

/// Relays the datagrams of the host of `control`, until that connection ends.
async fn serve_association(flows: FlowTable<Vec<u8>>, control: TcpStream) -> io::Result<()> {
    let (peer, local) = (control.peer_addr()?.ip().to_canonical(), control.local_addr()?.ip().to_canonical());
    let (socket, address) = bind_udp_address((local, 0).into())?;
    let (mut control, mut sink) = (SocketIo(&control), tokio::io::sink());
    control.write_all(&encode_association_reply(address)).await?;
    let split_request = |sender: SocketAddr, bytes: &[u8]| split_datagram(bytes).filter(|_| sender.ip() == peer);
    tokio::select! {
        () = relay_datagrams(flows, socket, split_request) => Ok(()),
        result = tokio::io::copy(&mut control, &mut sink) => result.map(drop),
    }
}

/// Consumes exactly the handshake, so that pipelined data stays in the buffer of `stream`.
pub async fn negotiate_target(stream: &mut (impl AsyncBufRead + AsyncWrite + Unpin)) -> io::Result<Negotiation> {
    // This also stops a web page: no request that a browser sends starts with this byte.
    check_version(stream, VERSION).await?;
    let methods = read_field(stream).await?;
    let Some(method) = [METHOD_USERNAME, METHOD_NONE].into_iter().find(|method| methods.contains(method)) else {
        return Ok(Negotiation::Refuse(vec![VERSION, METHOD_UNACCEPTABLE]));
    };
    stream.write_all(&[VERSION, method]).await?;

    let mut username = Vec::new();
    if method == METHOD_USERNAME {
        check_version(stream, AUTHENTICATION_VERSION).await?;
        username = read_field(stream).await?;
        let _password = read_field(stream).await?;
        stream.write_all(&[AUTHENTICATION_VERSION, 0]).await?;
    }

    check_version(stream, VERSION).await?;
    let mut header = [0; 3];
    stream.read_exact(&mut header).await?;
    let [command, _reserved, address_type] = header;
    let Some(destination) = read_destination(stream, address_type).await? else {
        return Ok(Negotiation::Refuse(ReplyCode::AddressTypeNotSupported.encode()));
    };
    Ok(match (command, destination) {
        (COMMAND_CONNECT, Ok(destination)) => Negotiation::Connect { destination, username },
        (COMMAND_CONNECT, Err(DestinationError)) => Negotiation::Refuse(ReplyCode::HostUnreachable.encode()),
        // The address would be that of the application's UDP socket, which most do not know yet.
        (COMMAND_UDP_ASSOCIATE, _) => Negotiation::Associate { username },
        _ => Negotiation::Refuse(ReplyCode::CommandNotSupported.encode()),
    })
}

/// Returns `None` for an unknown `address_type`.
async fn read_destination(
    stream: &mut (impl AsyncBufRead + Unpin),
    address_type: u8,
) -> io::Result<Option<Result<Destination, DestinationError>>> {
    let host = match address_type {
        ADDRESS_DOMAIN => String::from_utf8_lossy(&read_field(stream).await?).into(),
        ADDRESS_IPV4 => IpAddr::V4(stream.read_u32().await?.into()).to_string(),
        ADDRESS_IPV6 => IpAddr::V6(stream.read_u128().await?.into()).to_string(),
        _ => return Ok(None),
    };
    Ok(Some(Destination::new(&host, Some(stream.read_u16().await?))))
}

/// Returns the destination of an application's datagram, and the size of its header. A fragment has neither.
pub fn split_datagram(datagram: &[u8]) -> Option<(Destination, usize)> {
    let (&[0, 0, 0, address_type], mut rest) = datagram.split_first_chunk()? else { return None };
    let destination = read_destination(&mut rest, address_type).now_or_never()?.ok()??.ok()?;
    Some((destination, datagram.len() - rest.len()))
}

fn encode_association_reply(address: SocketAddr) -> Vec<u8> {
    let (address_type, octets) = match address.ip() {
        IpAddr::V4(ip) => (ADDRESS_IPV4, ip.octets().to_vec()),
        IpAddr::V6(ip) => (ADDRESS_IPV6, ip.octets().to_vec()),
    };
    [&[VERSION, ReplyCode::Succeeded as u8, 0, address_type], &octets[..], &address.port().to_be_bytes()].concat()
}

async fn check_version(stream: &mut (impl AsyncBufRead + Unpin), expected: u8) -> io::Result<()> {
    match stream.read_u8().await? {
        version if version == expected => Ok(()),
        version => Err(io::Error::other(format!("the version byte is {version}, expected {expected}"))),
    }
}

async fn read_field(stream: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut field = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut field).await?;
    Ok(field)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
    use tokio::io::AsyncRead;

    use super::*;

    /// Delivers `input` in reads of at most `chunk_sizes`. Returns the result, the replies and the unconsumed input.
    fn run_handshake(mut input: &[u8], chunk_sizes: &[usize]) -> (io::Result<Negotiation>, Vec<u8>, Vec<u8>) {
        let mut reader: Box<dyn AsyncRead + Unpin> = Box::new(tokio::io::empty());
        for size in chunk_sizes.iter().chain([&usize::MAX]) {
            reader = Box::new(reader.chain(input.split_off(..input.len().min(*size)).unwrap()));
        }
        let (mut replies, mut remainder) = (Vec::new(), Vec::new());
        let mut stream = BufReader::new(tokio::io::join(reader, &mut replies));
        let result = negotiate_target(&mut stream).now_or_never().unwrap();
        stream.read_to_end(&mut remainder).now_or_never().unwrap().unwrap();
        (result, replies, remainder)
    }

    fn prefix_length(field: &[u8]) -> Vec<u8> {
        [&[field.len() as u8], field].concat()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn handshake_may_be_split_and_pipelined_anywhere(
            credentials in proptest::option::of((vec(any::<u8>(), 0..256), vec(any::<u8>(), 0..256))),
            name in "[a-z][a-z0-9-]{0,63}",
            port: [u8; 2],
            data in vec(any::<u8>(), 0..100),
            chunk_sizes in vec(prop_oneof![1..4usize, 1..300usize], 0..80),
        ) {
            let (greeting, expected_replies) = match &credentials {
                Some((username, password)) => {
                    ([vec![5, 3, 0, 1, 2, 1], prefix_length(username), prefix_length(password)].concat(), vec![5, 2, 1, 0])
                }
                None => (vec![5, 2, 1, 0], vec![5, 0]),
            };
            let host = prefix_length(format!("{name}.weir").as_bytes());
            let input = [&greeting[..], &[5, 1, 0, 3], &host, &port, &data].concat();
            let (result, replies, remainder) = run_handshake(&input, &chunk_sizes);
            let destination = format!("{name}.weir:{}", u16::from_be_bytes(port)).parse().unwrap();
            let expected = Negotiation::Connect { destination, username: credentials.unwrap_or_default().0 };
            prop_assert_eq!((result.unwrap(), replies, remainder), (expected, expected_replies, data));
        }

        #[test]
        fn arbitrary_input_has_one_result_however_it_is_split(
            input in vec(prop_oneof![4 => 0..6u8, 1 => any::<u8>()], 0..40),
            prefix_size in 0..8usize,
            chunk_sizes in vec(1..5usize, 0..40),
        ) {
            let input = [&[5, 1, 0, 5, 1, 0, 3][..prefix_size], &input].concat();
            let (whole, split) = (run_handshake(&input, &[]), run_handshake(&input, &chunk_sizes));
            prop_assert_eq!((whole.0.ok(), whole.1, whole.2), (split.0.ok(), split.1, split.2));
        }
    }

    #[test]
    fn unsupported_requests_get_their_reply_codes() {
        let cases: [(&[u8], u8); 4] = [
            (b"\x02\0\x03\x01a\0\0", 7),
            (b"\x04\0\x01\0\0\0\0\0\0", 7),
            (b"\x01\0\x09", 8),
            (b"\x01\0\x03\x02\xff\n\0\x50", 4),
        ];
        for (request, code) in cases {
            let (result, ..) = run_handshake(&[b"\x05\x01\0\x05", request].concat(), &[]);
            assert_eq!(result.unwrap(), Negotiation::Refuse(vec![5, code, 0, 1, 0, 0, 0, 0, 0, 0]), "{request:?}");
        }
        assert_eq!(run_handshake(&[5, 1, 1], &[]).0.unwrap(), Negotiation::Refuse(vec![5, 0xff]));
    }

    #[test]
    fn http_request_gets_no_reply() {
        let (result, replies, _) = run_handshake(b"POST / HTTP/1.1\r\n\r\n\x05\x01\0\x05\x01\0\x03\x01a\0\0", &[]);
        assert!(result.is_err() && replies.is_empty());
    }
}
