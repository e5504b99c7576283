//! Opens one connection to the server, trying its addresses and TLS in libpq's order.

use std::{io, net::SocketAddr, sync::PoisonError};

use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, UnixStream, lookup_host},
    time::timeout,
};

use super::{tls::TlsMode, url::Server};

/// The message that asks a server to start TLS: its length and its request code.
const SSL_REQUEST: [u32; 2] = [8, 80_877_103];
/// The type of an ErrorResponse message.
const ERROR_RESPONSE: u8 = b'E';
/// The driver always sends this startup parameter, and PgBouncer refuses it. No column has a floating-point type.
const FLOAT_PARAMETER: &[u8] = b"\0extra_float_digits\x002\0";

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

impl Server {
    /// Connects, and forwards the startup message of `driver` and the first byte of the answer. Returns `None` if `driver`
    /// closes first, as it does for a cancelled request.
    pub(super) async fn start_session(&self, driver: &mut UnixStream) -> io::Result<Option<Box<dyn Stream>>> {
        let Ok(startup) = read_startup_message(driver).await else { return Ok(None) };
        let send_startup = |mut stream: Box<dyn Stream>| async {
            stream.write_all(&startup).await?;
            stream.flush().await?;
            Ok::<_, io::Error>((stream.read_u8().await?, stream))
        };
        let (mut message_type, mut stream) = send_startup(self.connect().await?).await?;
        // `pg_hba.conf` may admit only plaintext. With a root certificate, TLS is required of a server that offers it.
        if message_type == ERROR_RESPONSE && self.tls.mode == TlsMode::Prefer && self.tls.root_file.is_none() {
            let plaintext = send_startup(self.connect_with_tls(false).await?).await?;
            if plaintext.0 != ERROR_RESPONSE {
                (message_type, stream) = plaintext;
            }
        }
        Ok(driver.write_u8(message_type).await.ok().map(|()| stream))
    }

    pub(super) async fn connect(&self) -> io::Result<Box<dyn Stream>> {
        self.connect_with_tls(true).await
    }

    /// Without `should_try_tls`, a server that may be reached in plaintext is not asked for TLS.
    async fn connect_with_tls(&self, should_try_tls: bool) -> io::Result<Box<dyn Stream>> {
        let addresses =
            timeout(self.connect_timeout, lookup_host((self.address.as_str(), self.port))).await??.collect();
        self.connect_to_first(addresses, should_try_tls).await
    }

    /// Each address gets the whole `connect_timeout`.
    async fn connect_to_first(
        &self,
        mut addresses: Vec<SocketAddr>,
        should_try_tls: bool,
    ) -> io::Result<Box<dyn Stream>> {
        let get_failed = || self.failed_addresses.lock().unwrap_or_else(PoisonError::into_inner);
        get_failed().retain(|address| addresses.contains(address));
        addresses.sort_by_cached_key(|address| get_failed().contains(address));
        let mut error = io::Error::other("the host name has no address");
        for address in addresses {
            match timeout(self.connect_timeout, self.connect_to_address(address, should_try_tls)).await {
                Ok(Ok(stream)) => {
                    get_failed().remove(&address);
                    return Ok(stream);
                }
                Ok(Err(next_error)) => error = next_error,
                Err(elapsed) => error = elapsed.into(),
            }
            get_failed().insert(address);
        }
        Err(error)
    }

    async fn connect_to_address(&self, address: SocketAddr, should_try_tls: bool) -> io::Result<Box<dyn Stream>> {
        let mode = self.tls.select_mode(address.ip()).map_err(io::Error::other)?;
        let mut stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        if mode == TlsMode::Disable || (mode == TlsMode::Prefer && !should_try_tls) {
            return Ok(Box::new(stream));
        }
        let connector = self.tls.create_connector().map_err(io::Error::other)?;
        stream.write_all(SSL_REQUEST.map(u32::to_be_bytes).as_flattened()).await?;
        match stream.read_u8().await? {
            b'S' => {
                let name = ServerName::try_from(self.host.clone()).map_err(io::Error::other)?;
                Ok(Box::new(connector.connect(name, stream).await?))
            }
            b'N' if mode == TlsMode::Prefer => Ok(Box::new(stream)),
            _ => Err(io::Error::other("the server does not offer TLS, which sslmode requires")),
        }
    }
}

async fn read_startup_message(driver: &mut UnixStream) -> io::Result<Vec<u8>> {
    let length = driver.read_u32().await?;
    let mut message = length.to_be_bytes().to_vec();
    message.resize(message.len().max(length as usize), 0);
    driver.read_exact(&mut message[4..]).await?;
    if let Some(index) = message.windows(FLOAT_PARAMETER.len()).position(|bytes| bytes == FLOAT_PARAMETER) {
        message.drain(index + 1..index + FLOAT_PARAMETER.len());
        let length = message.len() as u32;
        message[..4].copy_from_slice(&length.to_be_bytes());
    }
    Ok(message)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::postgresql::url::PostgreSqlUrl;

    #[tokio::test]
    async fn closed_driver_is_no_failure_of_the_server() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("postgres://{}/weir?sslmode=disable", listener.local_addr().unwrap());
        tokio::spawn(async move {
            let mut stream = listener.accept().await?.0;
            stream.read_u64().await?;
            stream.write_u8(b'R').await
        });
        let server = PostgreSqlUrl::parse(&url, |_| None).unwrap().server.unwrap();
        for startup in [&[][..], &[0, 0, 0, 8, 0, 3, 0, 0]] {
            let (mut driver, mut peer) = UnixStream::pair().unwrap();
            peer.write_all(startup).await.unwrap();
            drop(peer);
            assert!(server.start_session(&mut driver).await.is_ok(), "{startup:?}");
        }
    }

    #[test]
    fn other_host_needs_verified_tls_or_an_explicit_disable() {
        let select_mode = |query: &str, address: &str| {
            let url = PostgreSqlUrl::parse(&format!("postgres://database.example/weir?{query}"), |_| None).unwrap();
            url.server.unwrap().tls.select_mode(address.parse().unwrap()).ok()
        };
        for (query, loopback_mode, remote_mode) in [
            ("", TlsMode::Prefer, None),
            ("sslmode=prefer", TlsMode::Prefer, None),
            ("sslmode=require", TlsMode::Require, None),
            ("sslmode=disable", TlsMode::Disable, Some(TlsMode::Disable)),
            ("sslrootcert=root.crt", TlsMode::Prefer, Some(TlsMode::Require)),
            ("sslrootcert=system", TlsMode::VerifyFull, Some(TlsMode::VerifyFull)),
        ] {
            assert_eq!(["127.0.1.1", "::1"].map(|it| select_mode(query, it)), [Some(loopback_mode); 2], "{query}");
            assert_eq!(["192.0.2.1", "2001:db8::1"].map(|it| select_mode(query, it)), [remote_mode; 2], "{query}");
        }
    }

    #[tokio::test]
    async fn silent_address_does_not_hide_the_next_one() {
        let [silent, answering] =
            [TcpListener::bind("127.0.0.1:0").await, TcpListener::bind("127.0.0.1:0").await].map(Result::unwrap);
        let addresses = vec![silent.local_addr().unwrap(), answering.local_addr().unwrap()];
        tokio::spawn(async move {
            let mut stream = answering.accept().await?.0;
            stream.read_u64().await?;
            stream.write_u8(b'N').await
        });
        let server = PostgreSqlUrl::parse("postgres://database.example/weir", |_| None).unwrap().server.unwrap();
        assert!(server.connect_to_first(addresses, true).await.is_ok());
    }
}
