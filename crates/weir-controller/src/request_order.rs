//! Keeps an abandoned admin request from overwriting a later one.
//!
//! A paused replica cannot know that its caller has given up. But the caller was waiting during the TLS handshake, so
//! every later command commits after the write count that the replica held before it. A request that overlaps such a
//! write is refused with [`Refusal::Superseded`], and only a caller that still waits sends it again.
//!
//! A caller also sends a request again if its reply is lost. A request of one write then gets the stored reply. Any other
//! continues, unless that would undo what a later command did. After a refusal, only the subjects of its earlier
//! writes count, because the other command was concurrent.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, Row};
use weir_directory::{Name, encode};
use weir_enrollment::api::Refusal;

use crate::{
    admin::api::{AdminReply, RequestOptions},
    database::get_encoded,
    error::{Error, refuse_input},
};

/// A write's scope is kept for this many further writes.
const RETAINED_WRITE_COUNT: u64 = 10_000;
const REPLACED_MESSAGE: &str = "a later `sync` of another staff list has replaced this one";

/// What one transaction changed.
#[derive(Serialize, Deserialize)]
struct WriteScope {
    subjects: BTreeSet<String>,
    /// Set in the first transaction of a `sync`, which overlaps every request that does not apply the same list.
    staff_digest: Option<Vec<u8>>,
}

/// One attempt of an admin request.
pub(crate) struct RequestContext {
    pub actor: Name,
    pub options: RequestOptions,
    /// The digest of the staff list that the request applies.
    pub staff_digest: Option<Vec<u8>>,
    /// Stored with the next write.
    pub reply: Option<AdminReply>,
    /// Writes up to this one precede the request, or are in `concurrent_subjects`.
    write_count: u64,
    concurrent_subjects: BTreeSet<String>,
    /// The subjects that a later command has changed since an earlier attempt.
    overwritten_subjects: BTreeSet<String>,
    has_written: bool,
}

impl RequestContext {
    /// `write_count` was observed before the caller's TLS handshake.
    pub fn new(actor: Name, options: RequestOptions, write_count: u64) -> Self {
        let (concurrent_subjects, overwritten_subjects) = Default::default();
        Self {
            actor,
            options,
            staff_digest: None,
            reply: None,
            write_count,
            concurrent_subjects,
            overwritten_subjects,
            has_written: false,
        }
    }

    /// Returns the reply that an earlier attempt has stored.
    pub async fn load_reply(&self, connection: &mut AnyConnection) -> Result<Option<AdminReply>, Error> {
        let Some(command_id) = self.options.command_id else { return Ok(None) };
        let query = sqlx::query("SELECT reply FROM command_writes WHERE command_id = $1").bind(command_id);
        query.fetch_optional(connection).await?.map_or(Ok(None), |row| get_encoded(&row, "reply"))
    }

    /// Records a write to `subjects`, unless a concurrent request has changed one of them or the actor. `connection`
    /// holds the write lock, and `write_count` includes its write.
    pub async fn record_write(
        &mut self,
        connection: &mut AnyConnection,
        write_count: u64,
        subjects: BTreeSet<String>,
    ) -> Result<(), Error> {
        let oldest_count = write_count.saturating_sub(RETAINED_WRITE_COUNT);
        if !(oldest_count..write_count).contains(&self.write_count) {
            return Err(Refusal::Superseded.into());
        }
        let query = sqlx::query("SELECT scope FROM admin_writes WHERE write_count > $1").bind(self.write_count as i64);
        for row in query.fetch_all(&mut *connection).await? {
            let other: WriteScope = get_encoded(&row, "scope")?;
            if other.staff_digest.is_some() && other.staff_digest != self.staff_digest {
                // Two runs that restarted each other would never end.
                return Err(match self.staff_digest.is_some() && self.has_written {
                    true => refuse_input(None, REPLACED_MESSAGE).into(),
                    false => Refusal::Superseded.into(),
                });
            }
            self.concurrent_subjects.extend(other.subjects);
        }
        if self.concurrent_subjects.contains(self.actor.as_str()) || !self.concurrent_subjects.is_disjoint(&subjects) {
            return Err(Refusal::Superseded.into());
        }
        for statement in [
            "DELETE FROM admin_writes WHERE write_count <= $1 OR write_count >= $2",
            "DELETE FROM command_writes WHERE write_count <= $1 OR write_count >= $2",
        ] {
            sqlx::query(statement).bind(oldest_count as i64).bind(write_count as i64).execute(&mut *connection).await?;
        }
        if let Some(command_id) = self.options.command_id {
            if !self.has_written {
                self.overwritten_subjects = self.load_overwritten_subjects(connection, command_id).await?;
            }
            if let Some(subject) = self.overwritten_subjects.intersection(&subjects).next() {
                let message = format!(
                    "this command was interrupted, and another command has changed {subject:?} since; \
                     check `weir admin audit` before you run it again"
                );
                return Err(refuse_input(None, message).into());
            }
            let query = sqlx::query("INSERT INTO command_writes VALUES ($1, $2, $3)").bind(write_count as i64);
            query.bind(command_id).bind(encode(&self.reply)).execute(&mut *connection).await?;
        }
        let scope = WriteScope { subjects, staff_digest: self.staff_digest.clone().filter(|_| !self.has_written) };
        let query = sqlx::query("INSERT INTO admin_writes VALUES ($1, $2)").bind(write_count as i64);
        query.bind(encode(&scope)).execute(connection).await?;
        (self.write_count, self.has_written) = (write_count, true);
        Ok(())
    }

    async fn load_overwritten_subjects(
        &self,
        connection: &mut AnyConnection,
        command_id: i64,
    ) -> Result<BTreeSet<String>, Error> {
        let statement = "SELECT scope, COALESCE(command_id, 0) AS command_id FROM admin_writes \
                     LEFT JOIN command_writes USING (write_count) \
                     WHERE write_count >= (SELECT MIN(write_count) FROM command_writes WHERE command_id = $1) \
                     ORDER BY write_count";
        let (mut own, mut overwritten) = (BTreeSet::new(), BTreeSet::new());
        for row in sqlx::query(statement).bind(command_id).fetch_all(connection).await? {
            let WriteScope { subjects, staff_digest } = get_encoded(&row, "scope")?;
            if row.try_get::<i64, _>("command_id")? == command_id {
                own.extend(subjects);
            } else if !self.options.has_failed_over {
                overwritten.extend(subjects.intersection(&own).cloned());
            } else if staff_digest.zip(self.staff_digest.as_ref()).is_some_and(|(other, own)| other != *own) {
                return Err(refuse_input(None, REPLACED_MESSAGE).into());
            } else {
                // A staff list also sets the names that it leaves unchanged. The empty subject is the network's.
                overwritten.extend(subjects.into_iter().filter(|subject| !subject.is_empty()));
            }
        }
        Ok(overwritten)
    }
}
