//! Weir's client and connector, and the library API.
//!
//! ```no_run
//! use tokio::io::{AsyncReadExt, AsyncWriteExt};
//! use weir_endpoint::{Client, ClientOptions};
//!
//! # async fn fetch_page() -> Result<(), Box<dyn std::error::Error>> {
//! // The state directory is the one that `weir enroll` wrote.
//! let client = Client::start(ClientOptions::new("/var/lib/weir")?).await?;
//! let mut stream = client.connect("tickets").await?;
//! stream.write_all(b"GET / HTTP/1.0\r\n\r\n").await?;
//! let mut reply = Vec::new();
//! // This succeeds only if the service itself closed the stream. A break is an error that holds a `StreamError`.
//! stream.read_to_end(&mut reply).await?;
//! # Ok(())
//! # }
//! ```

mod background;
mod client;
mod connector;
mod connector_checks;
mod endpoint;
mod events;
mod flow;
mod measurements;
mod metrics;
mod process_files;
mod pump;
mod regions;
mod stream;
mod targets;

pub use background::BackgroundRuntime;
pub use client::{AttachError, AttachRequest, Attached, Client, ClientOptions, ClientStatus, LookupError};
pub use connector::{Connector, ConnectorOptions};
#[cfg(target_os = "linux")]
pub use connector::{DirectoryState, HandoverCounts, HandoverError, StoppedConnector};
pub use events::{AUDIT_LOG_TARGET, Event};
pub use flow::{Flow, FlowDecoder, FlowEvent, HoldRecord, record_malformed_datagram};
pub use measurements::Measurement;
pub use pump::{InputFilter, SocketAdapter, Verdict};
pub use stream::{Stream, StreamError};
pub use targets::{AllowedNetwork, Target, TargetSettings};
pub use weir_proto::{
    client::{ClientConfig, ClientSnapshot, PingResult},
    connector::{ConnectorConfig, ServiceLimits},
    endpoint::{ReportKind, StreamReport},
    wire::Reason,
};
pub use weir_runtime::StartError;
