//! Confirms a command once enough relays have saved it.
//!
//! A restored controller hears from more than half of the relays before it answers. A command that at least half of
//! them hold is therefore among what it hears.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use sqlx::{Row, any::AnyRow};
use weir_directory::Name;

use crate::{
    controller::Controller,
    database::{format_parameters, get_unsigned, select_rows},
    error::Error,
    poll_contacts::{SAVE_TIMEOUT, SavedVersions},
    snapshot::Snapshot,
};

/// Limits how often a replica writes the table `relay_copies`, and how often a waiting command reads it.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(50);
/// How often a replica renews its rows of the table `unwritable_copies`, and for how many seconds a row counts.
const UNWRITABLE_INTERVAL: Duration = Duration::from_secs(1);
const UNWRITABLE_LIFETIME_SECONDS: i64 = 4;

impl Controller {
    /// Returns whether at least half of the enrolled relays have saved the commands and the directory of `snapshot`.
    pub(crate) async fn wait_for_quorum(&self, snapshot: &Snapshot) -> bool {
        let required = (snapshot.get_last_summary().command_version, snapshot.directory.version());
        let quorum = snapshot.directory.enrolled_relays().count().div_ceil(2);
        let is_holder = |name: &Name, saved: SavedVersions| {
            saved.0 >= required.0 && saved.1 >= required.1 && snapshot.directory.get_node(name.as_str()).is_some()
        };
        let is_shared = !self.database.is_sqlite;
        let wait_for_polls = self.poll_contacts.wait_for_holders(quorum, is_shared, |name, copy, directory_version| {
            is_holder(name, (copy.command_version, directory_version))
        });
        let has_shared_quorum = async || {
            let copies = self.load_relay_copies().await.unwrap_or_default();
            copies.iter().filter(|(name, saved)| is_holder(name, **saved)).count() >= quorum
        };
        let wait_for_other_replicas = async {
            loop {
                tokio::time::sleep(EXCHANGE_INTERVAL).await;
                if has_shared_quorum().await {
                    return true;
                }
            }
        };
        let wait_for_own_replica = async {
            let deadline = tokio::time::Instant::now() + SAVE_TIMEOUT;
            let is_confirmed = wait_for_polls.await;
            if is_confirmed || !is_shared {
                return is_confirmed;
            }
            // Every relay may poll another replica. Only their reports show that they run.
            let check_other_replicas = async {
                let fleet = self.load_fleet(&snapshot.directory).await.ok();
                let is_running = |name| fleet.as_ref().is_some_and(|fleet| fleet.get_recent_report(name).is_some());
                if snapshot.directory.enrolled_relays().any(|(name, _)| is_running(name)) {
                    std::future::pending::<()>().await;
                }
                has_shared_quorum().await
            };
            tokio::time::timeout_at(deadline, check_other_replicas).await.unwrap_or(false)
        };
        tokio::select! {
            result = wait_for_own_replica => result,
            result = wait_for_other_replicas, if is_shared => result,
        }
    }

    /// Tells the other replicas which of the relays that poll this one cannot write their copy. It never returns.
    pub(crate) async fn share_unwritable_copies(&self) {
        if self.database.is_sqlite {
            return std::future::pending().await;
        }
        loop {
            tokio::time::sleep(UNWRITABLE_INTERVAL).await;
            for name in self.poll_contacts.list_unwritable_copies() {
                let save_row = async {
                    let statement = "INSERT INTO unwritable_copies VALUES ($1, EXTRACT(EPOCH FROM now())::BIGINT) \
                                     ON CONFLICT (name) DO UPDATE SET seen_at = excluded.seen_at";
                    let mut connection = self.access.acquire_connection(&self.database).await?;
                    Ok(sqlx::query(statement).bind(name.as_str()).execute(&mut *connection).await?)
                };
                // The maintenance reports a failing database.
                let _ = self.access.track_failure(save_row.await);
            }
        }
    }

    /// Lists the relays that cannot write their copy, whichever replica they poll.
    pub(crate) async fn load_unwritable_copies(&self) -> BTreeSet<Name> {
        let mut names = self.poll_contacts.list_unwritable_copies();
        let load_rows = async {
            let statement =
                "SELECT name FROM unwritable_copies WHERE ABS(EXTRACT(EPOCH FROM now())::BIGINT - seen_at) <= $1";
            let query = sqlx::query_scalar::<_, String>(statement).bind(UNWRITABLE_LIFETIME_SECONDS);
            Ok(query.fetch_all(&mut *self.access.acquire_connection(&self.database).await?).await?)
        };
        if !self.database.is_sqlite {
            let rows = self.access.track_failure(load_rows.await).unwrap_or_default();
            names.extend(rows.iter().filter_map(|name| name.parse().ok()));
        }
        names
    }

    /// Tells the other replicas what the relays that poll this one have saved. It never returns.
    pub(crate) async fn share_relay_copies(&self) {
        if self.database.is_sqlite {
            return std::future::pending().await;
        }
        let mut shared = BTreeMap::new();
        loop {
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
            let mut changed = self.poll_contacts.list_saved_versions();
            changed.retain(|name, versions| shared.get(name) != Some(versions));
            // The maintenance reports a failing database.
            if !changed.is_empty() && self.save_relay_copies(&changed).await.is_ok() {
                shared.extend(changed);
            }
        }
    }

    /// Lists the enrolled relays that have not shown their copy since this replica's catch-up began.
    pub(crate) async fn list_absent_relays(&self) -> Result<Vec<Name>, Error> {
        let (snapshot, present) = (self.get_snapshot(), self.poll_contacts.list_saved_versions());
        let nodes = self.load_fleet(&snapshot.directory).await?.list_nodes();
        let polls_other_replica = |name: &Name| {
            let contact_time = nodes.iter().find(|node| node.name == *name).and_then(|node| node.last_contact_at);
            !self.database.is_sqlite && contact_time > Some(self.poll_contacts.get_start_time())
        };
        let relays = snapshot.directory.enrolled_relays().map(|(name, _)| name);
        Ok(relays.filter(|name| !present.contains_key(*name) && !polls_other_replica(name)).cloned().collect())
    }

    async fn save_relay_copies(&self, copies: &BTreeMap<Name, SavedVersions>) -> Result<(), Error> {
        let tuples: Vec<_> = (0..copies.len()).map(|index| format_parameters(3 * index, 3)).collect();
        // Another replica may have stored a later poll of the same relay.
        let statement = format!(
            "INSERT INTO relay_copies VALUES {} ON CONFLICT (name) DO UPDATE SET \
             command_version = GREATEST(relay_copies.command_version, excluded.command_version), \
             directory_version = GREATEST(relay_copies.directory_version, excluded.directory_version)",
            tuples.join(", ")
        );
        let mut query = sqlx::query(sqlx::AssertSqlSafe(statement)).persistent(false);
        for (name, (command_version, directory_version)) in copies {
            query = query.bind(name.as_str()).bind(*command_version as i64).bind(*directory_version as i64);
        }
        Ok(query.execute(&self.database.pool).await.map(drop)?)
    }

    async fn load_relay_copies(&self) -> Result<BTreeMap<Name, SavedVersions>, Error> {
        let parse_row = |row: &AnyRow| {
            let name = row.try_get::<String, _>("name")?.parse().map_err(|_| Error::MalformedRecord("name"))?;
            Ok((name, (get_unsigned(row, "command_version")?, get_unsigned(row, "directory_version")?)))
        };
        Ok(select_rows(&mut *self.database.pool.acquire().await?, "relay_copies", parse_row)
            .await?
            .into_iter()
            .collect())
    }
}
