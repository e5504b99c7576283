//! The one dialer and the one listener, link TLS and its record layer.
//!
//! A [`Dialer`] and a [`Listener`] each produce a [`Socket`]: a byte stream to the peer that is plain TCP, an HTTP
//! CONNECT tunnel or a WebSocket. [`LinkTls`] authenticates both ends over it, and the resulting [`RecordLayer`]
//! protects records in the caller's buffers. `docs/transport.md` specifies the wire format.

mod dialer;
mod http;
mod listener;
pub mod local_socket;
mod outer_tls;
pub mod platform;
mod probe;
mod record;
mod socket;
#[cfg(target_os = "linux")]
pub mod socket_table;
mod tls;
#[cfg(target_os = "linux")]
pub mod tun_bypass;
mod websocket;

pub use dialer::{
    Address, Answer, ConfigError, DeviceBypass, DialError, Dialer, DialerConfig, FIRST_LOGIN_RETRY_DELAY, Interception,
    LOGIN_RETRY_INTERVAL, Mode, ModeSetting, PROXY_LOGIN_FILE, PROXY_VARIABLES, PathCheck, ProxyException, Resolver,
    Route, is_requesting_ticket,
    pac::{enable_pac_processes, serve_pac_process},
};
#[doc(hidden)]
pub use dialer::{
    ntlm::create_authenticate_message,
    pac::{Evaluation, decode_text, run_script},
};
pub use listener::{
    HandshakePermit, Incoming, ListenError, Listener, ListenerConfig, PENDING_HANDSHAKE_BYTES, PendingHandshakes,
    Priority,
};
pub use outer_tls::HttpsStream;
pub use probe::{MAX_PROBE_SIZE, MIN_PROBE_SIZE};
pub use record::{
    KEY_UPDATE_RECORD_SIZE, MAX_RECORD_PLAINTEXT, MAX_RECORD_SIZE, OpenedRecord, RECORD_HEADER_SIZE,
    RECORD_TRAILER_SIZE, RecordCipher, RecordError, RecordKey, RecordLayer, get_record_size,
};
pub use socket::{DetachedSocket, Socket};
pub use tls::{HandshakeError, LINK_ALPN, LinkTls, SecureConnection, verifier::verify_handshake_signature};
pub use websocket::Tunnel;
