//! Runs `weir admin` commands.

use std::{
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use serde_json::json;
use weir_directory::{Name, SigningKey, StateDirectory, write_private_file};
use weir_enrollment::api::Refusal;
use weir_transport::Dialer;

use super::{
    api::{AdminReply, AdminRequest, AdminResponse, Approval, InviteRequest, Invitee},
    arguments::{AdminArgs, AdminCommand, ApprovalArgs, InviteArgs},
    credential::AdminCredential,
    csv_file::{format_tokens, parse_invitees},
    output::{
        format_change_count, format_changes, format_json, format_losses, format_rows, format_status, format_time,
    },
};
use crate::{
    config::ControllerConfig,
    controller::Controller,
    error::{Error, refuse_input},
    identities::join_names,
};

const DEFAULT_CREDENTIAL_FILE: &str = "admin-credential";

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
    /// Only `init` uses it.
    pub controller: ControllerConfig,
    pub state_directory: StateDirectory,
    pub dialer: Dialer,
}

/// Writes the command's result to `output`, and remarks that a script should not parse to standard error.
pub async fn run(args: AdminArgs, context: &AdminContext, output: &mut (dyn Write + Send)) -> Result<(), Error> {
    let text = Session { context, is_json: args.json }.execute_command(args.command).await?;
    match output.write_all(text.as_bytes()).and_then(|()| output.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.map_err(Error::from_io("cannot write the output")),
    }
}

struct Session<'a> {
    context: &'a AdminContext,
    is_json: bool,
}

impl Session<'_> {
    async fn execute_command(&self, command: AdminCommand) -> Result<String, Error> {
        let (request, confirmation) = match command {
            AdminCommand::Init { addresses, name } => return self.create_network(addresses, name).await,
            AdminCommand::Apply { file, approval } => return self.apply_file(&file, approval).await,
            AdminCommand::Invite(args) => return self.invite(args).await,
            AdminCommand::AddAdmin { name, output, offline } => return self.add_admin(name, &output, offline).await,
            AdminCommand::Backup { file } => return self.save_backup(&file).await,
            AdminCommand::Status => (AdminRequest::GetStatus, None),
            AdminCommand::SkipCatchUp => (AdminRequest::SkipCatchUp, None),
            AdminCommand::Topology => (AdminRequest::GetTopology, None),
            AdminCommand::List { kind } => (AdminRequest::List { kind }, None),
            AdminCommand::Audit { name, limit } => (AdminRequest::GetAudit { name, limit }, None),
            AdminCommand::SetGroups { name, groups, .. } => {
                let confirmation = format!("The groups of {name} are now [{}].", join_names(&groups));
                (AdminRequest::SetGroups { name, groups }, Some(confirmation))
            }
            AdminCommand::Revoke { names, force } => {
                let confirmation = format!("Revoked {}.", join_names(&names));
                (AdminRequest::Revoke { names, allow_unknown: force }, Some(confirmation))
            }
            AdminCommand::RotateKey => {
                (AdminRequest::RotateKey, Some("Rotated the signing key. Back up `network-key` again.".into()))
            }
            AdminCommand::RetireKeys { force } => {
                // Renews this admin's own credential, which the retirement would otherwise end.
                self.send_request(AdminRequest::GetStatus).await?;
                (AdminRequest::RetireKeys { allow_unrenewed: force }, Some("Retired every older signing key.".into()))
            }
        };
        let AdminResponse { status, reply, .. } = self.send_request(request).await?;
        Ok(match reply {
            AdminReply::Topology(entries) => format_rows(&entries, self.is_json),
            AdminReply::Identities(identities) => format_rows(&identities, self.is_json),
            AdminReply::Audit(entries) => format_rows(&entries, self.is_json),
            _ if self.is_json => format_json(&status),
            _ => confirmation.map_or_else(|| format_status(&status), |text| text + "\n"),
        })
    }

    async fn create_network(&self, addresses: Vec<String>, name: Name) -> Result<String, Error> {
        let AdminContext { controller, state_directory, .. } = self.context;
        let path = self.get_credential_path();
        check_absent(&path)?;
        Controller::create_network(controller.clone(), state_directory.clone(), addresses).await?.close().await;
        AdminCredential::issue(state_directory, name)?.save(&path)?;
        let key_path = state_directory.path().join(crate::key_file::FILE_NAME);
        Ok(self.confirm_file(&format!("Created the network. Back up {}.\nAdmin credential", key_path.display()), &path))
    }

    async fn apply_file(&self, file: &Path, args: ApprovalArgs) -> Result<String, Error> {
        let (topology, mut approval) = (read_text(file)?, args.to_approval());
        let (changes, losses, version) = loop {
            let response = self.send_request(AdminRequest::Apply { topology: topology.clone(), approval }).await;
            let AdminResponse { reply, status, .. } = response.map_err(name_file(file))?;
            let AdminReply::Changes { changes, losses, is_applied } = reply else { return Err(Error::UnexpectedReply) };
            if is_applied || args.dry_run {
                break (changes, losses, status.directory_version);
            }
            request_confirmation(format_changes(&changes) + &format_losses(&losses))?;
            approval = Approval::Exactly(losses);
        };
        if self.is_json {
            let reply =
                json!({ "dry_run": args.dry_run, "directory_version": version, "changes": changes, "losses": losses });
            return Ok(format_json(&reply));
        }
        let summary = format_change_count(changes.len(), args.dry_run);
        Ok(format_changes(&changes) + &format_losses(&losses) + &summary)
    }

    async fn invite(&self, args: InviteArgs) -> Result<String, Error> {
        args.output.as_deref().map_or(Ok(()), check_absent)?;
        let file = args.csv.as_deref().unwrap_or(Path::new(""));
        let invitees = if args.csv.is_some() {
            let invitees = parse_invitees(&read_text(file)?, args.name_column.as_deref(), &args.groups);
            invitees.map_err(|refusal| Error::InvalidFile { path: file.into(), refusal })?
        } else {
            args.names
                .iter()
                .map(|name| Invitee { name: name.clone(), groups: args.groups.clone(), line: None })
                .collect()
        };
        let allow_reissue = args.reissue || args.csv.is_none();
        let request =
            InviteRequest { invitees, lifetime: args.lifetime, allow_reissue, allow_reenrollment: args.re_enroll };
        let response = self.send_request(AdminRequest::Invite(request)).await.map_err(name_file(file))?;
        let AdminReply::Invited(reply) = response.reply else { return Err(Error::UnexpectedReply) };

        match (&reply.skipped[..], &args.names[..]) {
            ([], _) => {}
            ([name], [_]) => {
                let message = format!("{name:?} has enrolled or is revoked; --re-enroll issues a token anyway");
                return Err(refuse_input(None, message).into());
            }
            ([name, ..], _) => eprintln!(
                "Names left unchanged: {}, among them {name}. They have a valid token (see --reissue), or have \
                 enrolled or are revoked (see --re-enroll).",
                reply.skipped.len()
            ),
        }
        if let Some(path) = &args.output {
            write_file(path, format_tokens(&reply.tokens).as_bytes())?;
            return Ok(self.confirm_file(&format!("Tokens issued: {}. File", reply.tokens.len()), path));
        }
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

    async fn add_admin(&self, name: Name, path: &Path, is_offline: bool) -> Result<String, Error> {
        check_absent(path)?;
        let credential = if is_offline {
            AdminCredential::issue(&self.context.state_directory, name)?
        } else {
            let key = SigningKey::generate(&mut rand::rng());
            let response = self.send_request(AdminRequest::AddAdmin { name, key: key.verifying_key() }).await?;
            let AdminReply::Certificate(certificate) = response.reply else { return Err(Error::UnexpectedReply) };
            AdminCredential {
                key,
                certificate,
                pinned_key: response.newest_key,
                controllers: response.status.controllers,
            }
        };
        credential.save(path)?;
        Ok(self.confirm_file("Admin credential", path))
    }

    async fn save_backup(&self, path: &Path) -> Result<String, Error> {
        check_absent(path)?;
        let AdminReply::Backup(bytes) = self.send_request(AdminRequest::Backup).await?.reply else {
            return Err(Error::UnexpectedReply);
        };
        write_file(path, &bytes)?;
        Ok(self.confirm_file("Database backup, without `network-key`", path))
    }

    async fn send_request(&self, request: AdminRequest) -> Result<AdminResponse, Error> {
        let path = self.get_credential_path();
        let stored = AdminCredential::load(&path)?;
        let mut credential = stored.clone();
        if !self.context.admin.controllers.is_empty() {
            credential.controllers = self.context.admin.controllers.clone();
        }
        let response = credential.send_request(&self.context.dialer, &request).await?;
        // Following rotations keeps a stolen older key from posing as the controller.
        let (pinned_key, controllers) = (response.newest_key, response.status.controllers.clone());
        let certificate = response.renewed_certificate.clone().unwrap_or_else(|| stored.certificate.clone());
        if (pinned_key, &controllers, &certificate) != (stored.pinned_key, &stored.controllers, &stored.certificate)
            && let Err(error) = (AdminCredential { pinned_key, controllers, certificate, ..stored }).save(&path)
        {
            eprintln!("The credential file could not be renewed, and will expire: {error}");
        }
        Ok(response)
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
    /// Without a flag, the first request approves only what needs no confirmation.
    fn to_approval<T: Default>(self) -> Approval<T> {
        match self {
            Self { dry_run: true, .. } => Approval::DryRun,
            Self { yes: true, .. } => Approval::Anything,
            _ => Approval::Exactly(T::default()),
        }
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

/// Decodes UTF-8, or UTF-16 after a byte order mark. Names are ASCII, so other encodings damage only ignored text.
fn read_text(path: &Path) -> Result<String, Error> {
    let bytes = std::fs::read(path).map_err(Error::from_io(format!("cannot read {}", path.display())))?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

fn write_file(path: &Path, contents: &[u8]) -> Result<(), Error> {
    write_private_file(path, contents).map_err(Error::from_io(format!("cannot write {}", path.display())))
}

fn check_absent(path: &Path) -> Result<(), Error> {
    if path.exists() { Err(Error::FileExists(path.into())) } else { Ok(()) }
}

fn name_file(path: &Path) -> impl FnOnce(Error) -> Error {
    move |error| match error {
        Error::Request(weir_enrollment::Error::Refused(refusal @ Refusal::InvalidLine { .. })) => {
            Error::InvalidFile { path: path.into(), refusal }
        }
        error => error,
    }
}
