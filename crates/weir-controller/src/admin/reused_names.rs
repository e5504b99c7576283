//! Refuses a query by a revoked technician's name if the provider has given that `userName` to another person.

use weir_directory::{Name, UnixSeconds};

use super::api::{AccessFilter, AdminRequest};
use crate::{
    account::Kind,
    controller::Controller,
    error::{Error, refuse_input},
    identities::format_time,
    scim_resources::{IndexKey, ResourceKind},
    snapshot::Snapshot,
};

impl Snapshot {
    /// Returns the other technician whose `userName` is or last was `name`, if `name` is a revoked technician's.
    pub(crate) fn find_name_successor(&self, name: &Name) -> Option<&Name> {
        self.get_account(name).filter(|account| account.kind == Kind::Technician && account.is_revoked)?;
        let mut ids = self.scim.find_ids(ResourceKind::User, IndexKey::UniqueName(name.as_str().into()));
        let holder = ids.next().and_then(|id| self.scim.get_resource(ResourceKind::User, id)?.name.as_ref());
        holder.filter(|holder| *holder != name).or(self.scim.former_user_names.get(name))
    }
}

impl Controller {
    pub(super) async fn check_queried_name(&self, request: &AdminRequest) -> Result<(), Error> {
        let snapshot = self.get_snapshot();
        let describe_reuse = |name: &Name, successor: &Name| {
            format!("{name} is a revoked technician, and also a userName of the technician {successor}; use that name")
        };
        match request {
            AdminRequest::ListAccesses(AccessFilter { user: Some(name), until, .. }) => {
                let Some(successor) = snapshot.find_name_successor(name) else { return Ok(()) };
                let end = self.load_access_end(name).await?;
                if until.is_some_and(|until| until <= end * 1000) {
                    return Ok(());
                }
                let (reuse, end) = (describe_reuse(name, successor), format_time(end));
                Err(refuse_input(None, format!("{reuse}, or --until {end} for all streams of the revoked one")).into())
            }
            // These describe the present, in which two revoked technicians do not differ.
            AdminRequest::ShowUser { name }
            | AdminRequest::ListSessions { name: Some(name) }
            | AdminRequest::ListDevices { name: Some(name) } => {
                let is_current = |name: &&Name| snapshot.get_account(name).is_some_and(|account| !account.is_revoked);
                let successor = snapshot.find_name_successor(name).filter(is_current);
                successor.map_or(Ok(()), |successor| Err(refuse_input(None, describe_reuse(name, successor)).into()))
            }
            _ => Ok(()),
        }
    }

    /// Returns the second that follows both the revocation of `name` and the start of its last recorded stream, which a
    /// connector without the revocation may have admitted later.
    pub(super) async fn load_access_end(&self, name: &Name) -> Result<UnixSeconds, Error> {
        let (rows, _) =
            self.list_accesses(AccessFilter { user: Some(name.clone()), limit: 1, ..AccessFilter::default() }).await?;
        let starts = rows.iter().filter(|row| row.user.is_some()).map(|row| row.started_at_ms);
        let revoked_at = self.get_snapshot().get_account(name).map_or(0, |account| account.revocation_version);
        Ok(starts.fold(revoked_at, u64::max) / 1000 + 1)
    }
}
