//! The socket on which a connector takes `weir connector upgrade` and `reload`.
//!
//! Its address is abstract, so a copy of the state directory meets no special file and no path is too long. The name is
//! random, so that no other user can bind it first, and a file in the state directory has it.

use std::{
    fs,
    io::{self, Write},
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener, UnixStream},
    },
};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::{net::sockopt::socket_peercred, process::geteuid};
use serde::{Deserialize, Serialize};
use weir_directory::StateDirectory;

use super::channel::Channel;

const ADDRESS_FILE: &str = "upgrade-address";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Upgrade,
    Reload,
}

/// The text for the command's standard output, or its error.
pub type Response = Result<String, String>;

pub fn bind_listener(state_directory: &StateDirectory) -> io::Result<UnixListener> {
    let name = format!("weir-connector-{:032x}", rand::random::<u128>());
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?;
    let mut file = tempfile::NamedTempFile::new_in(state_directory.path())?;
    file.write_all(name.as_bytes())?;
    file.persist(state_directory.path().join(ADDRESS_FILE))?;
    Ok(listener)
}

/// Whether the peer runs as root or as this process's user.
pub fn is_peer_trusted(socket: &UnixStream) -> bool {
    socket_peercred(socket).is_ok_and(|peer| peer.uid.is_root() || peer.uid == geteuid())
}

pub fn send_request(state_directory: &StateDirectory, request: Request) -> Result<String> {
    let connect = || {
        let name = fs::read(state_directory.path().join(ADDRESS_FILE))?;
        UnixStream::connect_addr(&SocketAddr::from_abstract_name(name)?)
    };
    let socket = connect().with_context(|| {
        let path = state_directory.path().display();
        format!("cannot reach a connector with state_directory {path}; it is stopped, stopping or of an older release")
    })?;
    ensure!(geteuid().is_root() || is_peer_trusted(&socket), "the connector runs as another user");
    let channel = Channel::new(socket);
    let response = channel.send_message(&request).and_then(|()| channel.receive_frame::<Response>());
    let text = response.context("the connector ended before it answered")?.message.map_err(|error| anyhow!(error))?;
    // After an upgrade, the socket closes when the old process has released everything.
    _ = channel.receive_frame::<()>();
    Ok(text)
}
