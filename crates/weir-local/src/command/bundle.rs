//! Writes the support bundle of `weir doctor`.
//!
//! It is built from a list of what to include. No configuration file, state file or value of an environment variable is
//! on that list, because those hold the keys, the control token and a proxy's password.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::Path,
    time::{Duration, SystemTime},
};

use http_body_util::BodyExt;
use serde_json::{Value, json};

use super::CommandContext;
use crate::control::{ControlClient, Diagnosis};

const MAX_LOG_SIZE: u64 = 1 << 20;
/// The client sends its recent events at once, and then waits for new ones.
const EVENT_READ_TIME: Duration = Duration::from_millis(500);
const PROXY_VARIABLES: [&str; 6] = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy", "NO_PROXY", "no_proxy"];

/// `control` is `None` if no client runs or starts. A part that cannot be read holds its error.
pub async fn write_bundle(
    path: &Path,
    context: &CommandContext,
    control: Option<&ControlClient>,
    diagnosis: &Diagnosis,
) -> io::Result<()> {
    let (mut status, mut events) = (Value::Null, Vec::new());
    if let Some(control) = control {
        status = control.get_status().await.map_or_else(|error| json!(error.to_string()), |status| json!(status));
        let read_events = async {
            let mut body = control.follow_events().await.ok()?;
            loop {
                events.extend(body.frame().await?.ok()?.into_data().unwrap_or_default());
            }
        };
        let _: Result<Option<()>, _> = tokio::time::timeout(EVENT_READ_TIME, read_events).await;
    }
    let log = context.log_file.as_deref().map(read_log_tail);
    let bundle = json!({
        "created_at": humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
        "version": env!("CARGO_PKG_VERSION"),
        "operating_system": std::env::consts::OS,
        "architecture": std::env::consts::ARCH,
        "proxy_variables": Vec::from_iter(PROXY_VARIABLES.iter().filter(|name| std::env::var_os(name).is_some())),
        "settings": format!("{:?}", context.client_config),
        "diagnosis": diagnosis,
        "status": status,
        "events": parse_lines(&events),
        "log": log.map(|result| result.map_or_else(|error| json!(error.to_string()), |bytes| parse_lines(&bytes))),
    });
    weir_directory::write_private_file(path, format!("{bundle:#}\n").as_bytes())
}

fn read_log_tail(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    let metadata = file.metadata()?;
    file.seek(SeekFrom::Start(metadata.len().saturating_sub(MAX_LOG_SIZE)))?;
    file.take(metadata.len().min(MAX_LOG_SIZE)).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Leaves out a line that is cut off.
fn parse_lines(bytes: &[u8]) -> Value {
    bytes.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice::<Value>(line).ok()).collect()
}
