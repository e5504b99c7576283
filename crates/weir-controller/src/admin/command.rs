//! Runs `weir admin` commands.

use std::{
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::{sleep, timeout};
use weir_directory::{Authority, Name, SigningKey, StateDirectory, VerifyingKey};
use weir_enrollment::api::Refusal;
use weir_transport::Dialer;

use super::{
    api::{
        ADMIN_PATH, AdminReply, AdminRequest, AdminResponse, AdminRole, Approval, AuditVerification, InviteRequest,
        Invitee, IssuedToken, Kind, NetworkStatus, RequestOptions, Roster, SKIP_CONTEXT, ServiceState, SyncRequest,
        compute_preview_digest,
    },
    api_token::ApiToken,
    arguments::{AdminArgs, AdminCommand, ApprovalArgs, InviteArgs, RosterArgs, SyncArgs},
    credential::AdminCredential,
    offline::{activate_credential, check_offline_name},
    output::{
        abbreviate_names, format_change_count, format_changes, format_json, format_losses, format_recovery,
        format_rows, format_staff_totals, format_status, format_tokens, format_untrusted_changes,
    },
    output_file::{check_creatable, create_file, write_file},
    staff_list::StaffList,
};
use crate::{
    config::{ControllerConfig, DatabaseLocation},
    controller::{Controller, load_stored_snapshot},
    error::{Error, refuse_input},
    identities::{format_time, join_names},
    key_file::{self, KeyFile},
    topology::Change,
};

const DEFAULT_CREDENTIAL_FILE: &str = "admin-credential";
/// How long a running replica gets to update its `network-key` before the command reads the database itself.
const KEY_FILE_TIMEOUT: Duration = Duration::from_secs(1);
/// The further wait if the command cannot read the database, whose password only the replica may have.
const KEY_FILE_FALLBACK_TIMEOUT: Duration = Duration::from_secs(5);
const KEY_FILE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const CREATED_MESSAGE: &str = "Created an empty database. Start the controller, which restores the log from the relays, \
    and then run `weir admin recover` again for the result.\n";
const UNREPLICATED_WARNING: &str = "This change is in force, but not confirmed: fewer than half of the relays have \
    saved it, so a restoration of the database could undo it.";
const UNGROUPED_WARNING: &str = "In no group, and so unable to reach any service";

/// The `[admin]` table.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdminConfig {
    /// The default is `admin-credential` in the state directory.
    pub credential: Option<PathBuf>,
    /// `HOST:PORT` entries to use in place of the addresses in the credential file.
    pub controllers: Vec<String>,
}

/// The parts of the configuration file that `weir admin` uses.
#[derive(Debug, Clone)]
pub struct AdminContext {
    pub admin: AdminConfig,
    /// For the commands that use the database or `network-key` directly.
    pub controller: ControllerConfig,
    pub state_directory: StateDirectory,
    pub dialer: Dialer,
}

/// Writes the command's result to `output`, and remarks that a script should not parse to standard error.
pub async fn run(args: AdminArgs, context: &AdminContext, output: &mut (dyn Write + Send)) -> Result<(), Error> {
    let command_id = rand::random_range(1..=i64::MAX);
    let mut run = AdminRun {
        context,
        is_json: args.json,
        command_id,
        preview_digest: None,
        committed_changes: Vec::new(),
        has_tokens_in_output: false,
    };
    let result = run.execute_command(args.command).await.and_then(|text| {
        match output.write_all(text.as_bytes()).and_then(|()| output.flush()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe && !run.has_tokens_in_output => Ok(()),
            result => result.map_err(Error::from_io("cannot write the output")),
        }
    });
    result.map_err(|error| match &run.committed_changes[..] {
        [] => error,
        changes => Error::FailedAfterChanges { changes: format_changes(changes), error: error.into() },
    })?;
    if run.has_tokens_in_output {
        run.confirm_delivery().await;
    }
    Ok(())
}

struct AdminRun<'a> {
    context: &'a AdminContext,
    is_json: bool,
    command_id: i64,
    preview_digest: Option<i64>,
    /// Those of a `sync`. A repetition would not show them, so a later error includes them.
    committed_changes: Vec<Change>,
    has_tokens_in_output: bool,
}

impl AdminRun<'_> {
    async fn execute_command(&mut self, command: AdminCommand) -> Result<String, Error> {
        let (request, confirmation) = match command {
            AdminCommand::Init { addresses, name } => return self.create_network(addresses, name).await,
            AdminCommand::Recover(approval) => return self.recover(approval).await,
            AdminCommand::Apply { file, approval } => return self.apply_file(&file, approval).await,
            AdminCommand::Invite(args) => return self.invite(args).await,
            AdminCommand::Sync(args) => return self.sync_staff(args).await,
            AdminCommand::AddAdmin { name, output, role, offline } => {
                return self.add_admin(name, role, &output, offline).await;
            }
            AdminCommand::AddToken { name, role, lifetime } => return self.add_token(name, role, lifetime).await,
            AdminCommand::Backup { file } => return self.save_backup(&file).await,
            AdminCommand::Status => (AdminRequest::GetStatus, None),
            AdminCommand::SkipCatchUp => {
                (self.create_skip_request().await?, Some("The controller answers requests.".into()))
            }
            AdminCommand::Nodes => (AdminRequest::ListNodes, None),
            AdminCommand::Services => (AdminRequest::ListServices, None),
            AdminCommand::Sessions { name } => (AdminRequest::ListSessions { name }, None),
            AdminCommand::Show { name } => (AdminRequest::ShowUser { name }, None),
            AdminCommand::Access(args) => {
                let filter = args.to_filter(self.is_json)?;
                return args
                    .format_reply(self.send_request(AdminRequest::ListAccesses(filter)).await?.reply, self.is_json);
            }
            AdminCommand::Topology => (AdminRequest::GetTopology, None),
            AdminCommand::List { kind } => (AdminRequest::List { kind }, None),
            AdminCommand::Audit { verify: true, .. } => (AdminRequest::VerifyAudit, None),
            AdminCommand::Audit { name, limit, .. } => return self.list_audit_entries(name, limit).await,
            AdminCommand::SetGroups { name, groups, .. } => {
                let confirmation = format!("The groups of {name} are now [{}].", join_names(&groups));
                (AdminRequest::SetGroups { name, groups }, Some(confirmation))
            }
            AdminCommand::Link { name, subject, none } => {
                let confirmation = match none {
                    true => format!("{name} can no longer sign in with that subject."),
                    false => format!("{name} can now sign in."),
                };
                (AdminRequest::Link { name, subject }, Some(confirmation))
            }
            AdminCommand::AllowRemovals { count } => {
                let confirmation = format!("SCIM may take access from {count} technicians within the next day.");
                (AdminRequest::AllowRemovals { count: count as usize }, Some(confirmation))
            }
            AdminCommand::Devices { name } => (AdminRequest::ListDevices { name }, None),
            AdminCommand::Grant { name, group, duration, .. } => {
                let confirmation = match duration.map(humantime::format_duration) {
                    Some(duration) => format!("{name} is in {group} for {duration}."),
                    None => format!("Ended the grant of {group} to {name}."),
                };
                (AdminRequest::SetGrant { name, group, duration }, Some(confirmation))
            }
            AdminCommand::Revoke { names, device: Some(device), .. } => {
                let [name] =
                    <[Name; 1]>::try_from(names).map_err(|_| refuse_input(None, "--device needs exactly one name"))?;
                let confirmation = format!("Revoked the device {device} of {name}.");
                (AdminRequest::RevokeDevice { name, device }, Some(confirmation))
            }
            AdminCommand::Revoke { names, force, device: None } => {
                let confirmation = format!("Revoked {}.", join_names(&names));
                (AdminRequest::Revoke { names, allow_unknown: force }, Some(confirmation))
            }
            AdminCommand::RotateKey => {
                (AdminRequest::RotateKey, Some("Rotated the signing key. Back up `network-key` again.".into()))
            }
            AdminCommand::RetireKeys { force } => {
                // Renews this admin's own credential, which the retirement would otherwise end.
                let (response, renewal) = self.exchange_messages(AdminRequest::ListNodes).await?;
                let key_index = AdminCredential::load(&self.get_credential_path())?.certificate.body.key_index;
                if key_index < response.status.newest_key_index {
                    let cause = renewal.err().map_or("the controller has not renewed it".into(), |it| it.to_string());
                    let message =
                        format!("nothing was retired, because that would end this admin's credential: {cause}");
                    return Err(refuse_input(None, message).into());
                }
                (AdminRequest::RetireKeys { allow_unrenewed: force }, Some("Retired every older signing key.".into()))
            }
        };
        let is_key_change = matches!(request, AdminRequest::RotateKey | AdminRequest::RetireKeys { .. });
        let AdminResponse { status, newest_key, reply, .. } = self.send_request(request).await?;
        if is_key_change {
            self.update_local_key_file(&status, newest_key).await?;
        }
        if let AdminReply::Revoked { voided_tokens } = &reply {
            warn_about_names("Void, because a revoked admin has issued them, are the tokens of", voided_tokens.iter());
        }
        Ok(match reply {
            AdminReply::Topology(entries) => format_rows(&entries, self.is_json),
            AdminReply::Identities(identities) => format_rows(&identities, self.is_json),
            AdminReply::AuditVerification(AuditVerification { altered, missing_count, .. })
                if !altered.is_empty() || missing_count > 0 =>
            {
                return Err(Error::AuditLogAltered { altered, missing_count });
            }
            AdminReply::AuditVerification(result) if !self.is_json => {
                let since =
                    result.verified_since.map(|time| format!(", since {}", format_time(time))).unwrap_or_default();
                format!(
                    "Entries verified: {}{since}. Older entries without a tag: {}.\n",
                    result.verified_count, result.untagged_count
                )
            }
            AdminReply::AuditVerification(result) => format_json(&result),
            AdminReply::Devices(entries) => format_rows(&entries, self.is_json),
            AdminReply::Nodes(entries) => format_rows(&entries, self.is_json),
            AdminReply::Services(mut entries) => {
                // A controller of version 0.3.0 refuses the request.
                if entries.iter().any(|entry| entry.connectors.values().any(|it| *it == ServiceState::Down))
                    && let Ok(AdminReply::DownCauses(mut causes)) =
                        self.send_request(AdminRequest::ListDownCauses).await.map(|response| response.reply)
                {
                    entries.iter_mut().for_each(|it| it.down_causes = causes.remove(&it.name).unwrap_or_default());
                }
                format_rows(&entries, self.is_json)
            }
            AdminReply::Sessions(entries) => format_rows(&entries, self.is_json),
            AdminReply::User(details) => match self.send_request(AdminRequest::ListNodes).await?.reply {
                AdminReply::Nodes(nodes) => super::access::format_user(&details, &nodes, self.is_json),
                _ => return Err(Error::UnexpectedReply),
            },
            AdminReply::Problems(problems) => format_status(&status, &problems, self.is_json),
            _ if self.is_json => format_json(&status),
            _ => confirmation.unwrap_or_default() + "\n",
        })
    }

    async fn create_network(&self, addresses: Vec<String>, name: Name) -> Result<String, Error> {
        let AdminContext { controller, state_directory, .. } = self.context;
        let path = self.get_credential_path();
        let staged_key = state_directory.load_file::<KeyFile>(key_file::STAGED_FILE_NAME)?;
        let is_from_interrupted_run = staged_key.is_some_and(|staged| {
            AdminCredential::load(&path).is_ok_and(|it| it.pinned_key == staged.authority.chain().newest_key())
        });
        if !is_from_interrupted_run {
            check_creatable(&path)?;
        }
        let save_admin = |authority: &Authority| {
            let lifetime = controller.admin_credential_lifetime;
            AdminCredential::sign_with_authority(authority, name, AdminRole::Owner, lifetime).save(&path)
        };
        let result =
            Controller::create_network_with(controller.clone(), state_directory.clone(), addresses, save_admin).await;
        result?.close().await;
        let key_path = state_directory.path().join(key_file::FILE_NAME);
        Ok(self.confirm_file(&format!("Created the network. Back up {}.\nAdmin credential", key_path.display()), &path))
    }

    async fn recover(&self, args: ApprovalArgs) -> Result<String, Error> {
        let AdminContext { controller, state_directory, .. } = self.context;
        let creation = match args.dry_run || !state_directory.path().join(key_file::FILE_NAME).exists() {
            true => Err(Error::NoNetwork(state_directory.path().into())),
            false => Controller::create_recovery_database(controller.clone(), state_directory.clone()).await,
        };
        let database_error = match creation {
            Ok(()) if self.is_json => return Ok(format_json(&json!({ "is_created": true }))),
            Ok(()) => return Ok(CREATED_MESSAGE.into()),
            Err(Error::NetworkExists(_) | Error::NoNetwork(_)) => None,
            // Only the controller's service may have the database's password.
            Err(error @ (Error::Database(_) | Error::Io { .. })) => Some(error),
            Err(error) => return Err(error),
        };
        let mut approval = args.to_approval();
        loop {
            let reply = match self.send_request(AdminRequest::Recover { approval }).await.map(|it| it.reply) {
                Ok(AdminReply::Recovery(reply)) => reply,
                Ok(_) => return Err(Error::UnexpectedReply),
                Err(error) => return Err(database_error.unwrap_or(error)),
            };
            if reply.is_applied || args.dry_run {
                return Ok(if self.is_json { format_json(&reply) } else { format_recovery(&reply) });
            }
            request_confirmation(format_untrusted_changes(&reply))?;
            approval = Approval::Exactly(reply.changes);
        }
    }

    async fn create_skip_request(&self) -> Result<AdminRequest, Error> {
        let AdminResponse { status, newest_key, .. } = self.send_request(AdminRequest::GetStatus).await?;
        let authority = match KeyFile::load(&self.context.state_directory) {
            _ if status.catching_up.is_none() => return Ok(AdminRequest::SkipCatchUp),
            Err(Error::NoNetwork(_)) => return Ok(AdminRequest::SkipCatchUp),
            key_file => key_file?.authority,
        };
        if authority.chain().newest_key() != newest_key {
            let message = format!(
                "`skip-catch-up` needs signing key {}, which is not the newest key of {}; copy the current file there, \
                 or make it writable so that the controller updates it",
                status.newest_key_index,
                self.context.state_directory.path().join(key_file::FILE_NAME).display()
            );
            return Err(refuse_input(None, message).into());
        }
        let admin_key = AdminCredential::load(&self.get_credential_path())?.key.verifying_key();
        Ok(AdminRequest::SkipCatchUpWithKey { signature: authority.signing_key().sign(SKIP_CONTEXT, &admin_key) })
    }

    async fn apply_file(&mut self, file: &Path, args: ApprovalArgs) -> Result<String, Error> {
        let (topology, mut approval) = (read_text(file)?, args.to_approval());
        let (changes, losses, version) = loop {
            let response = self.send_request(AdminRequest::Apply { topology: topology.clone(), approval }).await;
            let AdminResponse { reply, status, .. } = response.map_err(name_file(file))?;
            let AdminReply::Changes { changes, losses, is_applied } = reply else { return Err(Error::UnexpectedReply) };
            if is_applied || args.dry_run {
                break (changes, losses, status.directory_version);
            }
            request_confirmation(format_changes(&changes) + &format_losses(&losses))?;
            (approval, self.preview_digest) = (Approval::Exactly(losses), Some(compute_preview_digest(&changes)));
        };
        if self.is_json {
            let reply =
                json!({ "dry_run": args.dry_run, "directory_version": version, "changes": changes, "losses": losses });
            return Ok(format_json(&reply));
        }
        let summary = format_change_count(changes.len(), args.dry_run);
        Ok(format_changes(&changes) + &format_losses(&losses) + &summary)
    }

    async fn invite(&mut self, args: InviteArgs) -> Result<String, Error> {
        let RosterArgs { groups, lifetime, output, .. } = &args.common;
        output.as_deref().map_or(Ok(()), check_creatable)?;
        let file = args.csv.as_deref().unwrap_or(Path::new(""));
        let create_invitee = |name: &Name| Invitee { name: name.clone(), groups: groups.clone(), line: None };
        let roster = match &args.csv {
            Some(file) => self.read_staff_list(file, &args.common).await?,
            None => Roster { invitees: args.names.iter().map(create_invitee).collect(), errors: Vec::new() },
        };
        let allow_reissue = args.reissue || args.csv.is_none();
        let (allow_reenrollment, device) = (args.re_enroll, args.device.clone());
        let request = InviteRequest { roster, lifetime: *lifetime, allow_reissue, allow_reenrollment, device };
        let response = self.send_request(AdminRequest::Invite(request)).await.map_err(name_file(file))?;
        let AdminReply::Invited(reply) = response.reply else { return Err(Error::UnexpectedReply) };

        match (&reply.skipped[..], &args.names[..]) {
            ([], _) => {}
            ([name], [_]) => {
                let message = format!(
                    "{name:?} has enrolled or is revoked; --re-enroll issues a token anyway, and --device NAME one for another device"
                );
                return Err(refuse_input(None, message).into());
            }
            ([name, ..], _) => eprintln!(
                "Names left unchanged: {}, among them {name}. They have a valid token (see --reissue), or have \
                 enrolled or are revoked (see --re-enroll).",
                reply.skipped.len()
            ),
        }
        let ungrouped = reply.tokens.iter().filter(|token| token.kind == Kind::Technician && token.groups.is_empty());
        warn_about_names(UNGROUPED_WARNING, ungrouped.map(|token| &token.name));
        if let Some(path) = output {
            self.save_tokens(path, &reply.tokens).await?;
            return Ok(self.confirm_file(&format!("Tokens issued: {}. File", reply.tokens.len()), path));
        }
        self.has_tokens_in_output = !reply.tokens.is_empty();
        Ok(match (&reply.tokens[..], &args.names[..]) {
            _ if self.is_json => format_json(&reply),
            ([issued], [_]) => {
                let (kind, expiry) = (issued.kind.as_str(), format_time(issued.expires_at));
                eprintln!("The {kind} {} can run `weir enroll` with this token once, until {expiry}:", issued.name);
                format!("{}\n", issued.token)
            }
            (tokens, _) => format_rows(tokens, false),
        })
    }

    async fn sync_staff(&mut self, args: SyncArgs) -> Result<String, Error> {
        let RosterArgs { lifetime, output, .. } = &args.common;
        output.as_deref().map_or(Ok(()), check_creatable)?;
        let (roster, mut approval) =
            (self.read_staff_list(&args.file, &args.common).await?, args.approval.to_approval());
        if roster.invitees.len() > 1
            && roster.errors.is_empty()
            && roster.invitees.iter().all(|it| it.groups.is_empty())
        {
            let message = format!(
                "the groups column is empty in all {} rows, which would end everyone's access; fill it or pass --group",
                roster.invitees.len()
            );
            return Err(Error::InvalidFile { path: args.file, refusal: refuse_input(None, message) });
        }
        warn_about_names(
            UNGROUPED_WARNING,
            roster.invitees.iter().filter(|it| it.groups.is_empty()).map(|it| &it.name),
        );
        let SyncArgs { reinstate: allow_reinstatement, max_revocations, max_grants, .. } = args;
        let request = SyncRequest {
            roster,
            lifetime: *lifetime,
            allow_reinstatement,
            max_revocations,
            max_grants,
            ..SyncRequest::default()
        };
        let request = if args.approval.yes { request.with_default_limits() } else { request };
        let mut reply = loop {
            let response =
                self.send_request(AdminRequest::Sync { request: request.clone(), approval: approval.clone() }).await;
            let AdminReply::Synced(reply) = response.map_err(name_file(&args.file))?.reply else {
                return Err(Error::UnexpectedReply);
            };
            if reply.is_applied || args.approval.dry_run {
                break reply;
            }
            request_confirmation(format_changes(&reply.changes) + &format_staff_totals(&reply.changes))?;
            approval = Approval::Exactly(reply.changes);
        };
        if reply.is_applied {
            self.committed_changes.clone_from(&reply.changes);
        }
        warn_about_names("Listed but revoked, and invited only with --reinstate", reply.revoked.iter());
        let mut text = format_changes(&reply.changes) + &format_staff_totals(&reply.changes);
        text += &format_change_count(reply.changes.len(), args.approval.dry_run);
        match output {
            _ if reply.tokens.is_empty() => {}
            None => text += &format_rows(&reply.tokens, false),
            Some(path) => {
                let tokens = std::mem::take(&mut reply.tokens);
                self.save_tokens(path, &tokens).await?;
                text += &format!("Tokens issued: {}. File: {}\n", tokens.len(), path.display());
            }
        }
        self.has_tokens_in_output = !reply.tokens.is_empty();
        Ok(if self.is_json { format_json(&reply) } else { text })
    }

    async fn read_staff_list(&self, path: &Path, args: &RosterArgs) -> Result<Roster, Error> {
        let list = StaffList::parse(&read_text(path)?, &args.columns, &args.groups);
        let mut list = list.map_err(|refusal| Error::InvalidFile { path: path.into(), refusal })?;
        if list.has_titles_or_footers() {
            let AdminReply::Identities(identities) = self.send_request(AdminRequest::List { kind: None }).await?.reply
            else {
                return Err(Error::UnexpectedReply);
            };
            list.check_titles_and_footers(&identities.into_iter().map(|it| (it.name, it.kind)).collect());
        }
        warn_about_names("Inactive in the file, and so treated as not listed", list.inactive_names.iter());
        if !list.ignored_titles.is_empty() {
            eprintln!("Ignored columns: {:?}. If one marks leavers, pass --active-if.", list.ignored_titles);
        }
        Ok(list.roster)
    }

    async fn save_tokens(&self, path: &Path, tokens: &[IssuedToken]) -> Result<(), Error> {
        write_file(path, format_tokens(tokens).as_bytes())?;
        self.confirm_delivery().await;
        Ok(())
    }

    /// The tokens are valid and saved, so a failure here does not fail the command.
    async fn confirm_delivery(&self) {
        let confirm = async {
            let credential = self.select_controllers(AdminCredential::load(&self.get_credential_path())?);
            Ok::<_, Error>(credential.confirm_delivery(&self.context.dialer, self.command_id).await?)
        };
        if let Err(error) = confirm.await {
            eprintln!("The tokens are valid, but their delivery is not recorded, so a later run repeats them: {error}");
        }
    }

    async fn add_admin(&self, name: Name, role: AdminRole, path: &Path, is_offline: bool) -> Result<String, Error> {
        check_creatable(path)?;
        let credential = if is_offline {
            check_offline_name(&self.context.controller, &self.context.state_directory, &name).await?;
            self.issue_credential(name, role)?
        } else {
            let key = SigningKey::generate(&mut rand::rng());
            let response = self.send_request(AdminRequest::AddAdmin { name, role, key: key.verifying_key() }).await?;
            let AdminReply::Certificate(certificate) = response.reply else { return Err(Error::UnexpectedReply) };
            AdminCredential {
                key,
                certificate,
                pinned_key: response.newest_key,
                controllers: response.status.controllers,
            }
        };
        create_file(path, |temporary| credential.save(temporary))?;
        // The file comes first, because the earlier credential may be the only other one.
        if is_offline {
            let result = activate_credential(&self.select_controllers(credential), &self.context.dialer).await;
            result.inspect_err(|_| _ = std::fs::remove_file(path))?;
        }
        Ok(self.confirm_file("Admin credential", path))
    }

    async fn add_token(&self, name: Name, role: AdminRole, lifetime: Option<Duration>) -> Result<String, Error> {
        let (ApiToken { name, secret_hash }, token) = ApiToken::generate(name);
        self.send_request(AdminRequest::AddToken { name: name.clone(), role, secret_hash, lifetime }).await?;
        Ok(if self.is_json {
            format_json(&json!({ "name": name, "role": role, "token": token }))
        } else {
            token + "\n"
        })
    }

    fn issue_credential(&self, name: Name, role: AdminRole) -> Result<AdminCredential, Error> {
        let AdminContext { controller, state_directory, .. } = self.context;
        AdminCredential::issue_with_lifetime(state_directory, name, role, controller.admin_credential_lifetime)
    }

    async fn list_audit_entries(&self, name: Option<Name>, limit: u32) -> Result<String, Error> {
        let response = self.send_request(AdminRequest::GetAudit { name, limit: limit.saturating_add(1) }).await?;
        let AdminReply::Audit(mut entries) = response.reply else { return Err(Error::UnexpectedReply) };
        if entries.len() > limit as usize {
            entries.remove(0);
            eprintln!("Only the newest {limit} entries are shown; raise --limit for older ones.");
        }
        Ok(format_rows(&entries, self.is_json))
    }

    async fn save_backup(&self, path: &Path) -> Result<String, Error> {
        check_creatable(path)?;
        let AdminReply::Backup(bytes) = self.send_request(AdminRequest::Backup).await?.reply else {
            return Err(Error::UnexpectedReply);
        };
        write_file(path, &bytes)?;
        Ok(self.confirm_file("Database backup, without `network-key`", path))
    }

    /// The request has taken effect, so a failure to renew the credential file does not fail the command.
    async fn send_request(&self, request: AdminRequest) -> Result<AdminResponse, Error> {
        let (response, renewal) = self.exchange_messages(request).await?;
        if !response.is_replicated {
            eprintln!("{UNREPLICATED_WARNING}");
        }
        match renewal {
            Err(error) => eprintln!("The credential file could not be renewed, and will expire: {error}"),
            // The controller counts a certificate as renewed once a request other than `GetStatus` has used it.
            Ok(()) if response.renewed_certificate.is_some() => {
                _ = self.exchange_messages(AdminRequest::ListNodes).await
            }
            Ok(()) => {}
        }
        Ok(response)
    }

    /// Also returns the result of updating the credential file.
    async fn exchange_messages(&self, request: AdminRequest) -> Result<(AdminResponse, Result<(), Error>), Error> {
        let path = self.get_credential_path();
        let stored = AdminCredential::load(&path)?;
        let options = RequestOptions { command_id: Some(self.command_id), preview_digest: self.preview_digest };
        let target = format!("{ADMIN_PATH}?{}", options.to_query());
        let credential = self.select_controllers(stored.clone());
        let (response, address) = credential.post_request(&self.context.dialer, &target, &request).await?;
        let controllers = match self.context.admin.controllers.is_empty() {
            true => stored.merge_controllers(&self.context.dialer, &response, &address).await,
            // The listed addresses may be unreachable from here.
            false => response.status.controllers.clone(),
        };
        let renewal = stored.update_file(&path, &response, controllers);
        Ok((response, renewal))
    }

    /// Keeps the admin from backing up an outdated `network-key` of this machine, whose replica may be stopped or may
    /// not have read the database yet.
    async fn update_local_key_file(&self, status: &NetworkStatus, newest_key: VerifyingKey) -> Result<(), Error> {
        let AdminContext { controller: config, state_directory, .. } = self.context;
        let is_current = |authority: &Authority| {
            authority.chain().get_key(status.newest_key_index) == Some(newest_key)
                && authority.oldest_key_index >= status.oldest_key_index
        };
        let wait_for_replica = || async {
            while KeyFile::load(state_directory).is_ok_and(|key_file| !is_current(&key_file.authority)) {
                sleep(KEY_FILE_POLL_INTERVAL).await;
            }
        };
        if timeout(KEY_FILE_TIMEOUT, wait_for_replica()).await.is_ok() {
            return Ok(());
        }
        let update_file = async {
            if let DatabaseLocation::PostgreSql(_) = config.locate_database()? {
                let mut key_file = KeyFile::load(state_directory)?;
                key_file.authority = load_stored_snapshot(config, state_directory, &key_file).await?.authority;
                if is_current(&key_file.authority) {
                    return key_file.save(state_directory);
                }
            }
            Err(Error::InvalidConfig("controller.database is not that of the controller that answered".into()))
        };
        let Err(error) = update_file.await else { return Ok(()) };
        timeout(KEY_FILE_FALLBACK_TIMEOUT, wait_for_replica()).await.map_err(|_| {
            let message = format!(
                "the signing keys have changed, but {} is not up to date: {error}; back up the file of a running replica",
                state_directory.path().join(key_file::FILE_NAME).display()
            );
            refuse_input(None, message).into()
        })
    }

    fn select_controllers(&self, mut credential: AdminCredential) -> AdminCredential {
        if !self.context.admin.controllers.is_empty() {
            credential.controllers = self.context.admin.controllers.clone();
        }
        credential
    }

    fn get_credential_path(&self) -> PathBuf {
        let default_path = || self.context.state_directory.path().join(DEFAULT_CREDENTIAL_FILE);
        self.context.admin.credential.clone().unwrap_or_else(default_path)
    }

    fn confirm_file(&self, label: &str, path: &Path) -> String {
        if self.is_json {
            format_json(&json!({ "file": path.to_string_lossy() }))
        } else {
            format!("{label}: {}\n", path.display())
        }
    }
}

impl ApprovalArgs {
    fn to_approval<T: Default + PartialEq>(self) -> Approval<T> {
        Approval::from_flags(self.dry_run, self.yes)
    }
}

/// Shows `preview` and waits for `yes`. Where nobody can answer, the error holds the preview.
fn request_confirmation(preview: String) -> Result<(), Error> {
    if !(io::stdin().is_terminal() && io::stderr().is_terminal()) {
        return Err(Error::ConfirmationRequired(preview));
    }
    eprint!("{preview}Type `yes` to continue: ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer).map_err(Error::from_io("cannot read the answer"))?;
    if answer.trim().eq_ignore_ascii_case("yes") { Ok(()) } else { Err(Error::Cancelled) }
}

/// Decodes UTF-8, or UTF-16 after a byte order mark. Invalid bytes become U+FFFD, which a staff list refuses in a
/// cell that it uses.
fn read_text(path: &Path) -> Result<String, Error> {
    let bytes = std::fs::read(path).map_err(Error::from_io(format!("cannot read {}", path.display())))?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

fn warn_about_names<'a>(warning: &str, names: impl Iterator<Item = &'a Name>) {
    let names: Vec<_> = names.collect();
    if !names.is_empty() {
        eprintln!("{warning}: {}.", abbreviate_names(names.into_iter()));
    }
}

fn name_file(path: &Path) -> impl FnOnce(Error) -> Error {
    move |error| match error {
        Error::Request(weir_enrollment::Error::Refused(refusal @ Refusal::InvalidLines(_))) => {
            Error::InvalidFile { path: path.into(), refusal }
        }
        error => error,
    }
}
