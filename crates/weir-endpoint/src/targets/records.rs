//! Answers a client's query for DNS records with the response of the site's name server.

use std::{
    io::{self, Cursor, Read},
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use weir_directory::RecordType;

use super::{ConnectError, requested_names::LookupPermit, system_resolver};
use crate::SocketAdapter;

const EMPTY_RESPONSE: [u8; 12] = [0, 0, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// The service's side of a stream that carries one DNS response, or nothing if there is no such record.
pub struct RecordResponse(Mutex<Cursor<Vec<u8>>>);

impl RecordResponse {
    /// A client asks for addresses only to learn whether a name exists, so a bare DNS header says that it does.
    pub fn from_existence(has_address: bool) -> Self {
        Self(Mutex::new(Cursor::new(if has_address { EMPTY_RESPONSE.into() } else { Vec::new() })))
    }

    /// The query blocks a thread and holds `permit`, also after its stream has ended.
    pub async fn query(name: String, record_type: RecordType, permit: LookupPermit) -> Result<Self, ConnectError> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let send_query = move || {
            let _permit = permit;
            let _ = sender.send(system_resolver::query_records(&format!("{name}."), record_type as u16));
        };
        std::thread::Builder::new().name("lookup".into()).spawn(send_query).map_err(ConnectError::Shortage)?;
        let response = receiver.await.map_err(io::Error::other).flatten().map_err(ConnectError::Lookup)?;
        Ok(Self(Mutex::new(Cursor::new(response))))
    }
}

impl SocketAdapter for RecordResponse {
    fn visit_socket(&self, _: &mut dyn FnMut(&TcpStream)) {}

    fn start_transfer(&self, _: &Context<'_>, _: u64, _: bool) {}

    fn poll_read(&self, _: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(self.0.lock().read(buffer))
    }

    fn poll_write(&self, _: &mut Context<'_>, _: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()))
    }

    fn send_fin(&self) -> io::Result<()> {
        Ok(())
    }

    fn count_unconfirmed(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn is_awaiting_output(&self) -> bool {
        false
    }

    fn check_connection(&self) -> io::Result<bool> {
        Ok(true)
    }
}
