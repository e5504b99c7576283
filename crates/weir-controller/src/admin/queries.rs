//! The commands that only read.

use std::sync::atomic::Ordering;

use weir_directory::Name;
use weir_enrollment::api::Refusal;

use super::api::{AdminReply, AdminRequest, NetworkStatus, Problems, TopologyEntry};
use crate::{
    controller::Controller,
    error::Error,
    key_file,
    topology::{describe_contents, find_restricted_targets},
};

impl Controller {
    /// Returns `None` for a request that needs a transaction.
    pub(super) async fn answer_query(&self, request: &AdminRequest) -> Result<Option<AdminReply>, Error> {
        self.check_queried_name(request).await?;
        let directory = &self.get_snapshot().directory;
        Ok(Some(match request {
            AdminRequest::GetStatus => AdminReply::Problems(self.find_problems().await?),
            AdminRequest::GetTopology => {
                let entries = describe_contents(directory.contents()).into_iter();
                let entries =
                    entries.map(|((kind, name), description)| TopologyEntry { kind: kind.into(), name, description });
                AdminReply::Topology(entries.collect())
            }
            AdminRequest::List { kind } => {
                let mut identities = self.list_identities().await?;
                identities.retain(|identity| kind.is_none_or(|kind| kind == identity.kind));
                AdminReply::Identities(identities)
            }
            AdminRequest::GetIdentity { name } => {
                let identities = self.load_inventory(Some(name)).await?.list_identities(Some(name));
                AdminReply::Identities(
                    Some(identities).filter(|it| !it.is_empty()).ok_or_else(|| describe_absence(name))?,
                )
            }
            AdminRequest::ListDevices { name } => {
                if let Some(name) = name.as_ref().filter(|name| self.get_snapshot().get_account(name).is_none()) {
                    return Err(describe_absence(name));
                }
                AdminReply::Devices(self.load_inventory(name.as_ref()).await?.list_devices(name.as_ref()))
            }
            AdminRequest::ListNodes => AdminReply::Nodes(self.load_fleet(directory).await?.list_nodes()),
            AdminRequest::ListServices => AdminReply::Services(self.load_fleet(directory).await?.list_services()),
            AdminRequest::ListDownCauses => {
                let entries = self.load_fleet(directory).await?.list_services().into_iter();
                let entries = entries.filter(|entry| !entry.down_causes.is_empty());
                AdminReply::DownCauses(entries.map(|entry| (entry.name, entry.down_causes)).collect())
            }
            AdminRequest::ListSessions { name } => AdminReply::Sessions(self.list_sessions(name.as_ref()).await?),
            AdminRequest::ListAccesses(filter) => {
                let (rows, is_truncated) = self.list_accesses(filter.clone()).await?;
                AdminReply::Accesses { rows, is_truncated }
            }
            AdminRequest::ShowUser { name } => AdminReply::User(Box::new(self.describe_user(name).await?)),
            AdminRequest::SearchAudit(filter) => AdminReply::Audit(self.search_audit_entries(filter).await?),
            AdminRequest::VerifyAudit => AdminReply::AuditVerification(self.verify_audit_log().await?),
            AdminRequest::GetAudit { name, limit } => {
                AdminReply::Audit(self.load_audit_entries(name.as_ref(), *limit).await?)
            }
            _ => return Ok(None),
        }))
    }

    pub(super) fn get_network_status(&self) -> NetworkStatus {
        let snapshot = self.get_snapshot();
        NetworkStatus {
            catching_up: self.check_caught_up().err().map(|refusal| refusal.to_string()),
            directory_version: snapshot.directory.version(),
            directory_expires_at: snapshot.directory.head().expires_at,
            newest_key_index: snapshot.authority.chain().newest_index(),
            oldest_key_index: snapshot.authority.oldest_key_index,
            controllers: snapshot.authority.controllers.clone(),
        }
    }

    pub(super) async fn find_problems(&self) -> Result<Problems, Error> {
        let mut problems = self.load_fleet(&self.get_snapshot().directory).await?.find_problems();
        if self.flush_key_file().await.is_err() {
            problems.insert("controller files not saved".into(), key_file::FILE_NAME.parse().into_iter().collect());
        }
        if self.has_database_failed.load(Ordering::Relaxed) {
            problems.insert("controller cannot write".into(), "database".parse().into_iter().collect());
        }
        if self.access.has_batch_failed() {
            problems.entry("controller cannot write".into()).or_default().extend("access-record".parse::<Name>());
        }
        let sources = self.list_untrusted_copies().await.iter_sources().cloned().collect();
        problems.insert("changes signed by a retired key, see `weir admin recover`".into(), sources);
        problems.insert("relays that cannot save the log".into(), self.load_unwritable_copies().await);
        let blocked_token = self.get_snapshot().marks.removals.blocked_token.clone();
        problems.insert(
            "SCIM removals blocked, see `weir admin allow-removals`".into(),
            blocked_token.into_iter().collect(),
        );
        let restricted_targets = find_restricted_targets(&self.get_snapshot());
        problems.insert("services whose target another service denies to some users".into(), restricted_targets);
        problems.retain(|_, names| !names.is_empty());
        Ok(problems)
    }
}

fn describe_absence(name: &Name) -> Error {
    Refusal::NotFound(format!("no identity is named {name:?}")).into()
}
