//! Looks up a target's name with its TTL, which the system resolver does not give.

use std::{
    io,
    sync::mpsc,
    time::{Duration, Instant},
};

use hickory_resolver::{
    Hosts, Resolver,
    config::LookupIpStrategy,
    lookup_ip::LookupIp,
    net::NetError,
    proto::{
        op::Query,
        rr::{Name, RecordType},
    },
};
use tokio::runtime::Handle;
use weir_transport::Answer;

/// Also the TTL of an answer that has none.
const MIN_TTL: Duration = Duration::from_secs(1);
const MAX_TTL: Duration = Duration::from_secs(300);

/// Blocks. The system's files are read each time, so that edits need no restart.
pub fn look_up_name(runtime: &Handle, name: &str) -> io::Result<Answer> {
    let (sender, receiver) = mpsc::channel();
    if !is_in_hosts_file(name) {
        // Unlike `block_on`, a task cannot outlive the runtime's timers.
        let (name, sender) = (name.to_owned(), sender.clone());
        runtime.spawn(async move { sender.send(query_dns(&name).await).is_ok() });
    }
    drop(sender);
    let answer = match receiver.recv().ok() {
        Some(Ok(lookup)) => {
            let ttl = lookup.valid_until().saturating_duration_since(Instant::now());
            Answer { addresses: lookup.iter().collect(), ttl }
        }
        Some(Err(NetError::Timeout)) => return Err(io::Error::new(io::ErrorKind::TimedOut, "no DNS server answers")),
        // The system may have other sources, such as mDNS.
        Some(Err(error)) if error.is_no_records_found() => {
            Answer::query_system(name).unwrap_or(Answer { addresses: Vec::new(), ttl: MIN_TTL })
        }
        _ => Answer::query_system(name)?,
    };
    Ok(Answer { ttl: answer.ttl.clamp(MIN_TTL, MAX_TTL), ..answer })
}

/// For such a name the library would still ask DNS about the family that the file lacks.
fn is_in_hosts_file(name: &str) -> bool {
    let Some((hosts, name)) = Hosts::from_system().ok().zip(name.parse::<Name>().ok()) else { return false };
    let has_entry = |record_type| hosts.lookup_static_host(&Query::query(name.clone(), record_type)).is_some();
    has_entry(RecordType::A) || has_entry(RecordType::AAAA)
}

async fn query_dns(name: &str) -> Result<LookupIp, NetError> {
    let mut builder = Resolver::builder_tokio()?;
    builder.options_mut().ip_strategy = LookupIpStrategy::Ipv4AndIpv6;
    builder.build()?.lookup_ip(name).await
}
