//! The command layer under every admin interface. A command is one entry of the log, or has no effect.

use weir_directory::{Name, SigningKey, decode, encode};
use weir_enrollment::{api::Refusal, get_unix_seconds};

use super::{
    api::{
        AdminReply, AdminRequest, AdminRole, Approval, Change, IdentityState, Invitee, Kind, RecoveryReply,
        RequestOptions, compute_preview_digest,
    },
    authorization::Principal,
};
use crate::{
    audit::EntryScan,
    config::check_lifetime,
    controller::Controller,
    error::{Error, refuse_input},
    invitation::Terms,
    recovery::UntrustedCopies,
    request_order::RequestStart,
    token_seeds::{TokenSeeds, delete_seeds},
    topology::Topology,
    transaction::{Transaction, WriteMode},
};

/// One attempt of a request.
pub(crate) struct Command<'a> {
    pub principal: Principal<'a>,
    pub options: RequestOptions,
    pub start: RequestStart,
}

pub(crate) struct Outcome {
    pub reply: AdminReply,
    /// False if the command has made a change that fewer than half of the enrolled relays hold.
    pub is_replicated: bool,
}

/// What a write needs from outside the snapshot.
#[derive(Default)]
struct Inputs<'a> {
    topology: Option<Topology<'a>>,
    terms: Option<Terms>,
    untrusted_copies: Option<UntrustedCopies>,
    absent_relays: Vec<Name>,
    backup: Vec<u8>,
}

impl Controller {
    /// The controller has caught up.
    pub(crate) async fn execute_command(
        &self,
        command: &Command<'_>,
        request: &AdminRequest,
    ) -> Result<Outcome, Error> {
        command.principal.authorize(&self.get_snapshot(), request)?;
        if let Some(reply) = self.answer_query(request).await? {
            return Ok(Outcome { reply, is_replicated: true });
        }
        if let AdminRequest::ConfirmDelivery { command_id } = request {
            self.confirm_delivery(command.principal.get_name(), *command_id).await?;
            return Ok(Outcome { reply: AdminReply::Done, is_replicated: true });
        }
        let inputs = self.prepare_inputs(command, request).await?;
        let result = self.commit_command(command, request, &inputs).await;
        // After any other error the entry may have committed, and a repetition then needs the seed.
        if let Some(Terms { command_id: Some(command_id), seeds, .. }) = &inputs.terms
            && matches!(result, Ok(_) | Err(Error::Refused(_)))
            && self.get_snapshot().deliveries.get(command_id).is_none_or(|it| !it.seed_ids.contains(&seeds.own_id))
        {
            let _ = delete_seeds(&self.database, &[seeds.own_id]).await;
        }
        let (reply, has_written) = result?;
        if matches!(request, AdminRequest::RotateKey | AdminRequest::RetireKeys { .. }) {
            self.flush_key_file().await.map_err(describe_unsaved_key)?;
        }
        let is_replicated = !has_written || self.wait_for_quorum(&self.get_snapshot()).await;
        Ok(Outcome { reply, is_replicated })
    }

    async fn prepare_inputs<'a>(&self, command: &Command<'_>, request: &'a AdminRequest) -> Result<Inputs<'a>, Error> {
        let (mut inputs, command_id) = (Inputs::default(), command.options.command_id);
        match request {
            AdminRequest::Apply { topology, .. } => inputs.topology = Some(Topology::parse(topology)?),
            AdminRequest::Invite(request) => {
                inputs.terms = Some(self.create_terms(command, request.lifetime, command_id).await?)
            }
            AdminRequest::Sync { request: sync, .. } => {
                let command_id = command_id.filter(|_| !request.is_read_only());
                inputs.terms = Some(self.create_terms(command, sync.lifetime, command_id).await?);
            }
            AdminRequest::Recover { .. } => {
                inputs.untrusted_copies = Some(self.list_untrusted_copies().await);
                inputs.absent_relays = self.list_absent_relays().await?;
            }
            AdminRequest::RetireKeys { allow_unrenewed: false } => self.check_all_renewed().await?,
            AdminRequest::Backup if self.database.is_sqlite => {
                inputs.backup = self.database.create_backup(&self.state_directory).await?;
            }
            AdminRequest::Backup => return Err(refuse_input(None, "the database is PostgreSQL; use pg_dump").into()),
            _ => {}
        }
        Ok(inputs)
    }

    async fn create_terms(
        &self,
        command: &Command<'_>,
        lifetime: Option<std::time::Duration>,
        command_id: Option<i64>,
    ) -> Result<Terms, Error> {
        let lifetime = lifetime.unwrap_or(self.config.token_lifetime);
        check_lifetime("the token lifetime", lifetime).map_err(Refusal::InvalidRequest)?;
        let snapshot = self.get_snapshot();
        if lifetime > self.config.token_lifetime {
            command.principal.require_role(
                &snapshot,
                AdminRole::Owner,
                "a lifetime above controller.token_lifetime",
            )?;
        }
        let issuer = (command.principal.get_name().clone(), command.principal.get_generation(&snapshot)?);
        let expires_at = get_unix_seconds() + lifetime.as_secs();
        let seeds = match command_id {
            Some(_) => TokenSeeds::create_and_load(&self.database, expires_at).await?,
            None => TokenSeeds::create_unsaved(),
        };
        Ok(Terms { command_id, expires_at, issuer, seeds })
    }

    /// Also returns whether the command has an entry. A repetition gets the reply that the entry holds.
    async fn commit_command(
        &self,
        command: &Command<'_>,
        request: &AdminRequest,
        inputs: &Inputs<'_>,
    ) -> Result<(AdminReply, bool), Error> {
        let command_id = command.options.command_id.filter(|_| !matches!(request, AdminRequest::Backup));
        let run_command = |transaction: &mut Transaction<'_>| {
            command.principal.authorize(transaction.base, request)?;
            if let Some(&sequence) = command_id.and_then(|id| transaction.base.commands.get(&id)) {
                return Ok(Err(sequence));
            }
            if let (AdminRequest::RetireKeys { .. }, Principal::Certificate(certificate)) = (request, command.principal)
                && certificate.body.key_index < transaction.authority.chain().newest_index()
            {
                let message = "nothing was retired, because the key has been rotated again, and retiring would end \
                               this admin's credential; check `weir admin status`, and repeat the command";
                return Err(refuse_input(None, message).into());
            }
            let mut reply = transaction.run_request(request, command.options, inputs)?;
            let has_changes = transaction.has_changes();
            if has_changes {
                transaction.check_order(command.start)?;
                let secrets: Vec<_> = reply.get_tokens().iter_mut().map(|it| std::mem::take(&mut it.token)).collect();
                transaction.entry.replies.push(command_id.map(|id| (id, encode(&reply))).unwrap_or_default());
                reply.get_tokens().iter_mut().zip(secrets).for_each(|(issued, token)| issued.token = token);
            }
            Ok(Ok((reply, has_changes)))
        };
        let (result, snapshot) =
            self.write(command.principal.get_name().as_str(), WriteMode::Command, run_command).await?;
        let sequence = match result {
            Ok(result) => return Ok(result),
            Err(sequence) => sequence,
        };
        let entries = EntryScan::new(self, &snapshot, sequence).load_entries().await?.unwrap_or_default();
        let stored = entries.first().and_then(|entry| decode::<AdminReply>(&entry.replies.first()?.1));
        let mut reply = stored.ok_or(Error::MalformedRecord("reply"))?;
        if let Some(Terms { command_id: Some(command_id), seeds, .. }) = &inputs.terms {
            snapshot.repeat_tokens(reply.get_tokens(), *command_id, seeds)?;
        }
        Ok((reply, true))
    }

    /// Records that the caller of the command `command_id` holds its tokens.
    pub(crate) async fn confirm_delivery(&self, actor: &Name, command_id: i64) -> Result<(), Error> {
        let end_delivery = |transaction: &mut Transaction<'_>| {
            let Some(delivery) = transaction.base.deliveries.get(&command_id) else { return Ok(Vec::new()) };
            transaction.entry.deliveries.push((command_id, None));
            Ok(delivery.seed_ids.clone())
        };
        let (seed_ids, _) = self.write(actor.as_str(), WriteMode::Command, end_delivery).await?;
        delete_seeds(&self.database, &seed_ids).await
    }

    async fn check_all_renewed(&self) -> Result<(), Error> {
        let snapshot = self.get_snapshot();
        let mut unrenewed = self.load_inventory(None).await?.list_devices(None);
        unrenewed.retain(|device| {
            // An API token has no signature.
            let is_older = device.key_index.is_some_and(|index| index < snapshot.authority.chain().newest_index());
            match device.state {
                IdentityState::Enrolled => is_older,
                state => state == IdentityState::Unknown && (is_older || device.key_index.is_none()),
            }
        });
        let mut reasons = Vec::from_iter(unrenewed.first().map(|example| format!(
            "credentials signed by an older key: {}, among them {:?}; --force cuts nodes off until they renew, and admins for good",
            unrenewed.len(),
            example.name
        )));
        let incomplete_at = snapshot.marks.incomplete_at;
        if incomplete_at > 0 && get_unix_seconds() < incomplete_at + self.config.credential_lifetime.as_secs() {
            let reason = "the database was restored less than one credential lifetime ago, and may not list every \
                          credential signed by an older key; --force locks their holders out until they enroll again";
            reasons.push(reason.into());
        }
        if reasons.is_empty() { Ok(()) } else { Err(refuse_input(None, reasons.join("; also, ")).into()) }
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
    fn run_request(
        &mut self,
        request: &AdminRequest,
        options: RequestOptions,
        inputs: &Inputs<'_>,
    ) -> Result<AdminReply, Refusal> {
        match (request, inputs) {
            (AdminRequest::Apply { approval, .. }, Inputs { topology: Some(topology), .. }) => {
                let losses = self.find_losses(topology);
                let changes = self.apply_topology(topology)?;
                let is_previewed = options.preview_digest.is_none_or(|it| it == compute_preview_digest(&changes));
                let is_applied = approval.allows(&losses) && (is_previewed || changes.is_empty());
                if !is_applied {
                    self.discard_changes();
                }
                return Ok(AdminReply::Changes { changes, losses, is_applied });
            }
            (AdminRequest::Invite(request), Inputs { terms: Some(terms), .. }) => {
                return self.invite(request, terms).map(AdminReply::Invited);
            }
            (AdminRequest::Sync { request, approval }, Inputs { terms: Some(terms), .. }) => {
                return self.sync_staff(request, terms, |changes| approval.allows(changes)).map(AdminReply::Synced);
            }
            (AdminRequest::Recover { approval }, Inputs { untrusted_copies: Some(copies), absent_relays, .. }) => {
                return Ok(AdminReply::Recovery(self.recover(copies, absent_relays.clone(), approval)));
            }
            (AdminRequest::AddAdmin { name, role, key }, _) => {
                return self.add_admin(name, *role, *key).map(AdminReply::Certificate);
            }
            (AdminRequest::Backup, Inputs { backup, .. }) => {
                self.record_audit("backup", "", "");
                return Ok(AdminReply::Backup(backup.clone()));
            }
            (AdminRequest::SetGroups { name, groups }, _) => {
                self.set_groups(&Invitee { name: name.clone(), groups: groups.clone(), line: None })?;
            }
            (AdminRequest::SetGrant { name, group, duration }, _) => {
                duration
                    .map_or(Ok(()), |it| check_lifetime("the grant's duration", it))
                    .map_err(Refusal::InvalidRequest)?;
                self.set_grant(name, group, duration.map(|duration| self.now + duration.as_secs()))?;
            }
            (AdminRequest::Revoke { names, allow_unknown }, _) => {
                names.iter().try_for_each(|name| self.check_revoked_name(name, names))?;
                names.iter().try_for_each(|name| self.revoke(name, *allow_unknown))?;
                let may_be_admin = |name| self.get_account(name).is_none_or(|account| account.kind == Kind::Admin);
                let voided_tokens =
                    if names.iter().any(may_be_admin) { self.void_tokens_of_revoked_admins() } else { Vec::new() };
                return Ok(AdminReply::Revoked { voided_tokens });
            }
            (AdminRequest::RevokeDevice { name, device }, _) => self.revoke_device(name, device)?,
            (AdminRequest::Link { name, subject }, _) => self.link_subject(name, subject.as_deref())?,
            (AdminRequest::AllowRemovals { count }, _) => self.allow_removals(*count),
            (AdminRequest::AddToken { name, role, secret_hash, lifetime }, _) => {
                let lifetime = lifetime.unwrap_or(self.config.admin_credential_lifetime);
                check_lifetime("the token lifetime", lifetime).map_err(Refusal::InvalidRequest)?;
                self.add_api_token(name, *role, *secret_hash, self.now + lifetime.as_secs())?;
            }
            (AdminRequest::RotateKey, _) => {
                self.authority.rotate_key(SigningKey::generate(&mut rand::rng()));
                self.record_key_change("rotate-key");
            }
            (AdminRequest::RetireKeys { .. }, _) => {
                self.authority.oldest_key_index = self.authority.chain().newest_index();
                self.record_key_change("retire-keys");
            }
            _ => return Err(refuse_input(None, "this interface does not offer the request")),
        }
        Ok(AdminReply::Done)
    }

    fn recover(
        &mut self,
        copies: &UntrustedCopies,
        absent_relays: Vec<Name>,
        approval: &Approval<Vec<Change>>,
    ) -> RecoveryReply {
        self.merge_untrusted_copies(copies);
        let changes = self.describe_changes();
        let is_applied = approval.allows(&changes);
        if !is_applied {
            self.discard_changes();
        }
        let report = self.entry.recoveries.first().filter(|_| is_applied).or(self.base.recovery.as_deref()).cloned();
        let mut untrusted_sources: Vec<_> = copies.iter_sources().cloned().collect();
        untrusted_sources.sort_unstable();
        untrusted_sources.dedup();
        RecoveryReply { report, untrusted_sources, changes, is_applied, absent_relays }
    }

    fn record_key_change(&mut self, action: &str) {
        let (oldest, newest) = (self.authority.oldest_key_index, self.authority.chain().newest_index());
        self.record_audit(action, "", format!("accepted keys: {oldest} to {newest}"));
        self.require_signature();
    }
}
