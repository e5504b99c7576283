//! The changes that a `sync` has committed. A repeated request plans only the remainder, possibly on another replica.

use std::collections::HashSet;

use crate::{
    admin::api::RequestOptions, controller::Controller, database::get_encoded, error::Error, topology::Change,
    transaction::Transaction,
};

const RETENTION_SECONDS: u64 = 24 * 3600;

impl Transaction<'_> {
    /// Records that this write makes those of `planned_changes` that concern `names`.
    pub async fn record_sync_progress(
        &mut self,
        options: RequestOptions,
        planned_changes: &[Change],
        names: impl IntoIterator<Item = &str>,
    ) -> Result<(), Error> {
        let Some(command_id) = options.command_id else { return Ok(()) };
        let names: HashSet<_> = names.into_iter().collect();
        // The invitation of a name that is also regrouped comes later.
        let is_made = |change: &&Change| change.before.is_some() && names.contains(change.name.as_str());
        let changes: Vec<_> = planned_changes.iter().filter(is_made).collect();
        let query = sqlx::query("DELETE FROM sync_progress WHERE recorded_at < $1");
        query.bind(self.now.saturating_sub(RETENTION_SECONDS) as i64).execute(self.connection()).await?;
        let query = sqlx::query("INSERT INTO sync_progress SELECT write_count, $1, $2, $3 FROM network");
        let query = query.bind(command_id).bind(self.now as i64).bind(weir_directory::encode(&changes));
        query.execute(self.connection()).await?;
        Ok(())
    }
}

impl Controller {
    /// Returns the command's committed changes that its caller has not received, or `None` if there are none.
    pub(crate) async fn load_unreported_changes(&self, options: RequestOptions) -> Result<Option<Vec<Change>>, Error> {
        let (Some(command_id), Some(reported_count)) = (options.command_id, options.reported_change_count) else {
            return Ok(None);
        };
        let query = sqlx::query("SELECT changes FROM sync_progress WHERE command_id = $1 ORDER BY write_count");
        let mut changes = Vec::new();
        for row in query.bind(command_id).fetch_all(&self.database.pool).await? {
            changes.extend(get_encoded::<Vec<Change>>(&row, "changes")?);
        }
        changes.drain(..changes.len().min(reported_count as usize));
        Ok((!changes.is_empty()).then_some(changes))
    }
}
