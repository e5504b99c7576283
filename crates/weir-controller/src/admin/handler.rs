//! The controller's side of the admin API.

use std::sync::atomic::Ordering;

use weir_directory::SigningKey;
use weir_enrollment::get_unix_seconds;

use super::api::{
    AdminCertificate, AdminReply, AdminRequest, AdminResponse, IdentityState, Invitee, NetworkStatus, RequestOptions,
    SKIP_CONTEXT, TopologyEntry, compute_preview_digest,
};
use crate::{
    audit::load_audit_entries,
    controller::Controller,
    error::{Error, refuse_input},
    key_file,
    records::finish_request,
    request_order::RequestContext,
    topology::{Topology, describe_contents},
    transaction::Transaction,
};

const KEY_REQUIRED_MESSAGE: &str = "a controller that has not caught up cannot tell whether an admin is revoked; run \
    `skip-catch-up` with its configuration, so that the state directory holds its `network-key`";

impl Controller {
    /// See [`RequestContext`] for `write_count`.
    pub(crate) async fn handle_admin_request(
        &self,
        certificate: &AdminCertificate,
        request: AdminRequest,
        options: RequestOptions,
        write_count: u64,
    ) -> Result<AdminResponse, Error> {
        // The admin may have been revoked through another replica.
        self.database.preempt_stalled_writers(self.refresh_snapshot()).await?;
        self.check_admin(certificate).await?;
        let actor = certificate.body.name.as_str();
        let reply = match request {
            AdminRequest::GetStatus => {
                let mut problems = self.load_fleet(&self.get_snapshot().directory).await?.find_problems();
                if self.flush_key_file().await.is_err() {
                    problems
                        .insert("controller files not saved".into(), key_file::FILE_NAME.parse().into_iter().collect());
                }
                if self.has_database_failed.load(Ordering::Relaxed) {
                    problems.insert("controller cannot write".into(), "database".parse().into_iter().collect());
                }
                AdminReply::Problems(problems)
            }
            AdminRequest::SkipCatchUp if self.check_caught_up().is_ok() => AdminReply::Done,
            AdminRequest::SkipCatchUp => return Err(refuse_input(None, KEY_REQUIRED_MESSAGE).into()),
            AdminRequest::SkipCatchUpWithKey { signature } => {
                let key = self.get_snapshot().authority.chain().newest_key();
                if !key.verify(SKIP_CONTEXT, &certificate.body.key, &signature) {
                    return Err(refuse_input(None, KEY_REQUIRED_MESSAGE).into());
                }
                self.skip_catch_up(actor).await?;
                AdminReply::Done
            }
            request => {
                self.wait_for_startup().await?;
                // The catch-up may have brought its revocation.
                self.record_admin(self.check_admin(certificate).await?).await?;
                let is_key_change = matches!(request, AdminRequest::RotateKey | AdminRequest::RetireKeys { .. });
                let mut context = RequestContext::new(certificate.body.name.clone(), options, write_count);
                // An attempt that commits after this query supersedes this one, which its caller then sends again.
                let stored_reply = match request.is_single_write() {
                    true => context.load_reply(&mut *self.database.pool.acquire().await?).await?,
                    false => None,
                };
                let reply = match stored_reply {
                    Some(reply) => reply,
                    None => self.execute_request(&mut context, request).await?,
                };
                if is_key_change {
                    self.flush_key_file().await.map_err(describe_unsaved_key)?;
                }
                reply
            }
        };
        // The request has taken effect, so its reply must not fail. The next command renews instead.
        let renewed_certificate = self.renew_admin(certificate).await.ok().flatten();
        let snapshot = self.get_snapshot();
        let status = NetworkStatus {
            catching_up: self.check_caught_up().err().map(|refusal| refusal.to_string()),
            directory_version: snapshot.directory.version(),
            directory_expires_at: snapshot.directory.head().expires_at,
            newest_key_index: snapshot.authority.chain().newest_index(),
            oldest_key_index: snapshot.authority.oldest_key_index,
            controllers: snapshot.authority.controllers.clone(),
        };
        Ok(AdminResponse { status, newest_key: snapshot.authority.chain().newest_key(), renewed_certificate, reply })
    }

    async fn execute_request(&self, context: &mut RequestContext, request: AdminRequest) -> Result<AdminReply, Error> {
        let (actor, is_single_write) = (context.actor.clone(), request.is_single_write());
        let begin = || self.begin_urgent_transaction(actor.as_str());
        let (transaction, reply) = match request {
            AdminRequest::GetStatus | AdminRequest::SkipCatchUp | AdminRequest::SkipCatchUpWithKey { .. } => {
                return Ok(AdminReply::Done);
            }
            AdminRequest::GetTopology => {
                let entries = describe_contents(self.get_snapshot().directory.contents()).into_iter();
                let entries =
                    entries.map(|((kind, name), description)| TopologyEntry { kind: kind.into(), name, description });
                return Ok(AdminReply::Topology(entries.collect()));
            }
            AdminRequest::List { kind } => {
                let mut identities = self.list_identities().await?;
                identities.retain(|identity| kind.is_none_or(|kind| kind == identity.kind));
                return Ok(AdminReply::Identities(identities));
            }
            AdminRequest::ListNodes => {
                return Ok(AdminReply::Nodes(self.load_fleet(&self.get_snapshot().directory).await?.list_nodes()));
            }
            AdminRequest::ListServices => {
                return Ok(AdminReply::Services(
                    self.load_fleet(&self.get_snapshot().directory).await?.list_services(),
                ));
            }
            AdminRequest::ListSessions { name } => {
                return Ok(AdminReply::Sessions(self.list_sessions(name.as_ref()).await?));
            }
            AdminRequest::ListAccesses(filter) => {
                let (rows, is_truncated) = self.list_accesses(filter).await?;
                return Ok(AdminReply::Accesses { rows, is_truncated });
            }
            AdminRequest::ShowUser { name } => return Ok(AdminReply::User(Box::new(self.describe_user(&name).await?))),
            AdminRequest::Sync { request, approval } => {
                return self.sync_staff(context, request, |changes| approval.allows(changes)).await;
            }
            AdminRequest::ConfirmDelivery { command_id } => {
                finish_request(&mut *self.database.pool.acquire().await?, command_id).await?;
                return Ok(AdminReply::Done);
            }
            AdminRequest::VerifyAudit => return Ok(AdminReply::AuditVerification(self.verify_audit_log().await?)),
            AdminRequest::GetAudit { name, limit } => {
                let mut connection = self.database.pool.acquire().await?;
                return Ok(AdminReply::Audit(load_audit_entries(&mut connection, name.as_ref(), limit).await?));
            }
            AdminRequest::Apply { topology, approval } => {
                let topology = Topology::parse(&topology)?;
                let member_counts = self.count_lost_members(&topology).await?;
                let mut transaction = begin().await?;
                let losses = transaction.find_losses(&topology, &member_counts).await?;
                let changes = transaction.apply_topology(&topology).await?;
                let is_previewed =
                    context.options.preview_digest.is_none_or(|it| it == compute_preview_digest(&changes));
                let is_applied = approval.allows(&losses) && (is_previewed || changes.is_empty());
                let reply = AdminReply::Changes { changes, losses, is_applied };
                if !is_applied {
                    return Ok(reply);
                }
                (transaction, reply)
            }
            AdminRequest::Invite(request) => return Ok(AdminReply::Invited(self.invite(context, request).await?)),
            AdminRequest::SetGroups { name, groups } => {
                let mut transaction = begin().await?;
                transaction.set_groups(&[Invitee { name, groups, line: None }]).await?;
                (transaction, AdminReply::Done)
            }
            AdminRequest::Revoke { names, allow_unknown } => {
                let mut transaction = begin().await?;
                transaction.revoke(&names, allow_unknown).await?;
                (transaction, AdminReply::Done)
            }
            AdminRequest::AddAdmin { name, key } => {
                let mut transaction = begin().await?;
                let certificate = transaction.add_admin(name, key).await?;
                transaction.publish_generation(&certificate.to_enrollment(0).subject);
                (transaction, AdminReply::Certificate(certificate))
            }
            AdminRequest::RotateKey => {
                let mut transaction = begin().await?;
                transaction.authority.rotate_key(SigningKey::generate(&mut rand::rng()));
                transaction.record_key_change("rotate-key");
                (transaction, AdminReply::Done)
            }
            AdminRequest::RetireKeys { allow_unrenewed } => {
                if !allow_unrenewed {
                    self.check_all_renewed().await?;
                }
                let mut transaction = begin().await?;
                transaction.check_merge_survives_retirement().await?;
                transaction.authority.oldest_key_index = transaction.authority.chain().newest_index();
                transaction.record_key_change("retire-keys");
                (transaction, AdminReply::Done)
            }
            AdminRequest::Backup if self.database.is_sqlite => {
                let backup = self.database.create_backup(&self.state_directory).await?;
                let mut transaction = begin().await?;
                transaction.record_audit("backup", "", "");
                (transaction, AdminReply::Backup(backup))
            }
            AdminRequest::Backup => return Err(refuse_input(None, "the database is PostgreSQL; use pg_dump").into()),
        };
        context.reply = is_single_write.then(|| reply.clone());
        transaction.commit_request(context).await?;
        Ok(reply)
    }

    async fn check_all_renewed(&self) -> Result<(), Error> {
        let newest_index = self.get_snapshot().authority.chain().newest_index();
        let mut unrenewed = self.list_identities().await?;
        unrenewed.retain(|identity| {
            matches!(identity.state, IdentityState::Enrolled | IdentityState::Unknown)
                && identity.key_index != Some(newest_index)
        });
        let mut reasons = Vec::from_iter(unrenewed.first().map(|example| format!(
            "credentials signed by an older key: {}, among them {:?}; --force cuts nodes off until they renew, and admins for good",
            unrenewed.len(),
            example.name
        )));
        if self.load_restoration().await?.is_recent(get_unix_seconds()) {
            let reason = "the database was restored less than one credential lifetime ago, and may not list every \
                          credential signed by an older key; --force locks their holders out until they enroll again";
            reasons.push(reason.into());
        }
        if reasons.is_empty() {
            return Ok(());
        }
        let message = reasons.join("; also, ");
        Err(refuse_input(None, message).into())
    }
}

/// The refusal is final, because another replica would repeat the change.
fn describe_unsaved_key(error: Error) -> Error {
    let message = format!(
        "the signing keys have changed, but `network-key` is not up to date: {error}; the controller repeats the write \
         each second, so repair its disk and back the file up once `weir admin status` no longer lists it"
    );
    refuse_input(None, message).into()
}

impl Transaction<'_> {
    fn record_key_change(&mut self, action: &str) {
        let (oldest, newest) = (self.authority.oldest_key_index, self.authority.chain().newest_index());
        self.record_audit(action, "", format!("accepted keys: {oldest} to {newest}"));
        self.require_signature();
    }
}
