//! Keeps the directory readable by the 0.1.0 nodes of a network that is being upgraded.
//!
//! A node that cannot decode a directory misses every later revocation, and 0.1.0 does not say so.

use std::{collections::HashSet, time::Duration};

use sqlx::{AnyConnection, Row};
use weir_directory::{Contents, Name};

use crate::{
    controller::Controller,
    error::{Error, refuse_input},
};

/// A running node polls the only controller within this time of its start.
const FIRST_POLL_DELAY: Duration = Duration::from_secs(3);
/// The same while another replica holds the node's poll.
const FIRST_REPLICA_POLL_DELAY: Duration = Duration::from_secs(30);

impl Controller {
    /// Returns `None` if this replica has started too recently to know.
    pub(crate) async fn list_running_nodes(&self) -> Option<HashSet<Name>> {
        if self.database.is_sqlite {
            tokio::time::sleep_until(self.started_at + FIRST_POLL_DELAY).await;
        } else if self.started_at.elapsed() < FIRST_REPLICA_POLL_DELAY {
            return None;
        }
        Some(self.poll_contacts.list_recent_nodes())
    }
}

/// Describes `name` if 0.1.0 cannot decode it.
pub(crate) fn find_unreadable_name(name: &Name) -> Option<String> {
    name.as_str().contains('\'').then(|| format!("the apostrophe in {name:?}"))
}

/// Describes an entry that 0.1.0 cannot decode.
pub(crate) fn find_unreadable_entry(contents: &Contents) -> Option<String> {
    find_unreadable_service(contents)
        .or_else(|| contents.identities.iter().find_map(|(name, _)| find_unreadable_name(name)))
}

pub(crate) fn find_unreadable_service(contents: &Contents) -> Option<String> {
    let service = contents.services.iter().find(|(_, service)| !service.hosts.is_empty());
    service.map(|(name, _)| format!("the `hosts` of the service {name:?}"))
}

/// Refuses the unreadable `entry` while an enrolled relay or connector may run 0.1.0. That version wrote audit entries
/// without a tag, and is the only one whose nodes send no reports.
///
/// With `running_nodes`, only those count: a node that is off must not block the revocation of an existing name.
pub(crate) async fn check_nodes_can_read(
    connection: &mut AnyConnection,
    is_from_earlier_release: bool,
    contents: &Contents,
    entry: &str,
    running_nodes: Option<HashSet<Name>>,
) -> Result<(), Error> {
    let query = sqlx::query_as("SELECT action, tag FROM audit_log WHERE sequence = 1");
    let first_entry: Option<(String, i64)> = query.fetch_optional(&mut *connection).await?;
    // A log that begins with a restoration from the key alone says nothing about earlier versions.
    if first_entry.is_none_or(|(action, tag)| tag != 0 && (action == "init" || !is_from_earlier_release)) {
        return Ok(());
    }
    let rows = sqlx::query("SELECT name FROM node_reports").fetch_all(&mut *connection).await?;
    let upgraded = rows.iter().map(|row| row.try_get(0)).collect::<Result<Vec<String>, _>>()?;
    let relays = contents.relays.iter().map(|(name, relay)| (name, relay.keys));
    let nodes = relays.chain(contents.connectors.iter().map(|(name, connector)| (name, connector.keys)));
    let nodes = nodes.filter(|(name, _)| running_nodes.as_ref().is_none_or(|names| names.contains(*name)));
    let outdated: Vec<_> =
        nodes.filter(|(name, keys)| keys.is_some() && !upgraded.iter().any(|it| it == name.as_str())).collect();
    let Some((example, _)) = outdated.first() else { return Ok(()) };
    let message = format!(
        "version 0.1.0 cannot read {entry}, and would miss every later revocation; relays and connectors that have \
         not reported a newer version: {}, among them {example:?}; upgrade or revoke them first",
        outdated.len()
    );
    Err(refuse_input(None, message).into())
}
