//! Reads the database of a release without the log. The log's first entry then holds all of it.

use std::{collections::BTreeMap, sync::Arc};

use aws_lc_rs::hmac;
use clap::ValueEnum;
use serde::Deserialize;
use sqlx::{AnyConnection, Connection, Row, any::AnyRow};
use weir_directory::{
    Authority, Contents, Directory, KeyChain, Name, Scope, StateDirectory, UnixSeconds, Update, decode, encode,
    migration,
};

use crate::{
    account::{Account, Accounts, AdminRole, Device, Invitation, Kind, UNKNOWN_GROUPS},
    audit_seals::{Seals, select_sealed},
    database::{get_encoded, get_unsigned, select_rows},
    entry::{AuditEntry, Delivery, Import},
    error::Error,
    key_file::KeyFile,
    reconciliation::reconcile_accounts,
    snapshot::Snapshot,
};

/// A replica's own copy of the directory.
pub(crate) const DIRECTORY_COPY_FILE: &str = "published-directory";
const SEAL_FILE: &str = "audit-seals";
/// A restoration set the expiry of each token to this or to 0.
const VOID_EXPIRY: UnixSeconds = 1;

#[derive(Deserialize)]
enum SealFile {
    Tagged,
    Sealed(Seals),
    Deferred { _started_at: UnixSeconds, _has_served_before: bool },
    Upgraded(Seals),
}

/// Returns the stored signing key and directory. It also reads a database that has not been migrated.
pub(crate) async fn load_signed_state(
    connection: &mut AnyConnection,
    key_file: &KeyFile,
) -> Result<Option<(Authority, Directory)>, Error> {
    let Some(row) = sqlx::query("SELECT * FROM signed_state").fetch_optional(&mut *connection).await? else {
        return Ok(None);
    };
    let authority = key_file.open_authority(&row.try_get::<Vec<u8>, _>("sealed_authority")?)?;
    let update = if row.try_get::<i64, _>("format").is_ok_and(|format| format == 2) {
        let parse_record = |row: &AnyRow| {
            let bytes = [row.try_get::<Vec<u8>, _>("id")?, row.try_get("value")?].concat();
            Ok((get_unsigned(row, "version")?, decode(&bytes).ok_or(Error::MalformedRecord("directory"))?))
        };
        let records = select_rows(connection, "directory_records", parse_record).await?;
        Update::from_records(get_encoded::<Update>(&row, "directory")?.head, 0, records)
    } else {
        get_encoded::<migration::Update>(&row, "directory")?.into()
    };
    let directory = Directory::apply_update(None, &KeyChain::new(authority.chain().root()), Scope::Full, update)?;
    Ok(Some((authority, directory)))
}

/// Returns an empty snapshot if the database has no state of an earlier release.
pub(crate) async fn load_earlier_state(connection: &mut AnyConnection, key_file: &KeyFile) -> Result<Snapshot, Error> {
    let mut snapshot = Snapshot::create_empty(key_file);
    let Some((authority, directory)) = load_signed_state(connection, key_file).await? else { return Ok(snapshot) };
    let network = sqlx::query("SELECT * FROM network").fetch_one(&mut *connection).await?;
    let (mut accounts, mut admin_expiries) = (BTreeMap::<Name, Account>::new(), Vec::new());
    for row in sqlx::query("SELECT * FROM enrollments").fetch_all(&mut *connection).await? {
        let (name, mut account) = parse_account(&row)?;
        account.devices.push(Device {
            name: Device::get_default_name(),
            generation: get_unsigned(&row, "generation")?,
            keys: Some(get_encoded(&row, "public_keys")?),
            token_hash: None,
            is_signed_in: false,
            key_index: get_unsigned(&row, "key_index")? as u32,
            expires_at: get_unsigned(&row, "expires_at")?,
        });
        if account.kind == Kind::Admin {
            admin_expiries.push((
                name.clone(),
                get_unsigned(&row, "generation")?,
                get_unsigned(&row, "upgrade_expires_at")?,
            ));
        }
        accounts.insert(name, account);
    }
    let mut restored_at = get_unsigned(&network, "restored_at")?;
    for row in sqlx::query("SELECT * FROM invitations").fetch_all(&mut *connection).await? {
        if get_unsigned(&row, "expires_at")? == 0 {
            restored_at = weir_enrollment::get_unix_seconds();
        }
        add_invitation(&mut accounts, &row, &directory)?;
    }
    accounts.values_mut().for_each(Account::adopt_token_groups);
    snapshot.accounts = accounts.into_iter().map(|(name, account)| (name, Arc::new(account))).collect();
    // Version 0.2.0 also published the groups of a revoked name that has a new token.
    let may_have_enrolled = |account: &Account, generation| {
        account.invitations.iter().all(|it| it.used_generation.is_some() || it.serial_number < generation)
    };
    reconcile_accounts(
        &mut snapshot.accounts,
        [directory.contents(); 2],
        key_file,
        directory.version(),
        may_have_enrolled,
    );
    remove_former_accounts(connection, &mut snapshot.accounts, directory.contents()).await?;

    let command_ids: Vec<i64> =
        sqlx::query_scalar("SELECT id FROM unfinished_requests").fetch_all(&mut *connection).await?;
    let undelivered = Delivery { leased_until: 0, seed_ids: Vec::new() };
    snapshot.deliveries = command_ids.into_iter().map(|id| (id, undelivered.clone())).collect();
    let parse_digest = |row: &AnyRow| Ok((get_encoded::<[u8; 32]>(row, "digest")?, 0u64));
    snapshot.known_hashes = select_rows(connection, "known_directories", parse_digest).await?.into();
    (snapshot.marks.restored_at, snapshot.marks.incomplete_at) = (restored_at, restored_at);
    snapshot.marks.import = Import {
        version: directory.version(),
        imported_at: get_unsigned(&network, "upgraded_at")?,
        admin_lifetime: get_unsigned(&network, "upgrade_admin_lifetime")?,
        admin_expiries,
        exempt_key_index: load_exempt_key_index(connection).await?,
        ..Import::default()
    };
    Ok(Snapshot { authority, directory, ..snapshot })
}

/// Version 0.1.0 kept the revoked rows of a name that `apply` added to the topology, as when a node was removed and
/// added again. The directory also shows a later version for a revoked node that was only edited, so the order of the
/// audit entries decides.
async fn remove_former_accounts(
    connection: &mut AnyConnection,
    accounts: &mut Accounts,
    contents: &Contents,
) -> Result<(), Error> {
    let statement = "SELECT subject FROM audit_log WHERE action IN ('add-relay', 'add-connector', 'revoke') \
                     GROUP BY subject HAVING MAX(sequence) > MAX(CASE WHEN action = 'revoke' THEN sequence END)";
    let subjects: Vec<String> = sqlx::query_scalar(statement).fetch_all(connection).await?;
    for name in subjects.iter().filter_map(|subject| subject.parse::<Name>().ok()) {
        let edit_version = contents.relays.get_version(&name).max(contents.connectors.get_version(&name));
        if accounts.get(&name).is_some_and(|account| account.is_revoked)
            && Kind::find_in_topology(contents, name.as_str()).is_some()
            && edit_version > contents.identities.get_version(&name)
        {
            accounts.remove(&name);
        }
    }
    Ok(())
}

fn parse_account(row: &AnyRow) -> Result<(Name, Account), Error> {
    let name = row.try_get::<String, _>("name")?.parse().map_err(|_| Error::MalformedRecord("name"))?;
    let kind = Kind::from_str(&row.try_get::<String, _>("kind")?, false).map_err(|_| Error::MalformedRecord("kind"))?;
    let role = (kind == Kind::Admin).then_some(AdminRole::Owner);
    Ok((name, Account { role, groups: get_encoded(row, "group_ids")?, ..Account::new(kind) }))
}

fn add_invitation(accounts: &mut BTreeMap<Name, Account>, row: &AnyRow, directory: &Directory) -> Result<(), Error> {
    let ((name, invited), generation) = (parse_account(row)?, get_unsigned(row, "generation")?);
    let is_revoked = |generation| directory.contents().is_revoked(&name, generation);
    let (expires_at, groups) = (
        get_unsigned(row, "expires_at")?,
        Some(invited.groups.clone()).filter(|_| get_unsigned(row, "expires_at").is_ok_and(|time| time > VOID_EXPIRY)),
    );
    let (invited_kind, invited_groups) = (invited.kind, invited.groups.clone());
    let account = accounts.entry(name.clone()).or_insert_with(|| invited.clone());
    let enrolled_generation = account.devices.first().map_or(0, |device| device.generation);
    if enrolled_generation > generation {
        return Ok(());
    }
    if enrolled_generation < generation && !is_revoked(generation) {
        if enrolled_generation == 0 || is_revoked(enrolled_generation) {
            *account = invited;
        }
        if expires_at <= VOID_EXPIRY && account.devices.is_empty() && account.kind == Kind::Technician {
            account.groups = UNKNOWN_GROUPS.to_vec();
        }
    }
    if enrolled_generation < generation && is_revoked(generation) && account.kind == invited_kind {
        // As in that release, a reinstatement gets the groups of the newer of the two revoked rows.
        account.groups = invited_groups;
    }
    account.invitations.push(Invitation {
        device: None,
        serial_number: generation,
        groups: groups.filter(|_| enrolled_generation < generation && !is_revoked(generation)),
        secret_hash: get_encoded(row, "secret_hash")?,
        expires_at,
        command_id: row.try_get("request_id")?,
        seed_id: 0,
        is_replacement: get_unsigned(row, "is_replacement")? != 0,
        used_generation: (enrolled_generation == generation).then_some(generation),
        issuers: Vec::new(),
    });
    Ok(())
}

/// Only an audit entry without a tag shows that version 0.1.0 made the latest retirement.
async fn load_exempt_key_index(connection: &mut AnyConnection) -> Result<u32, Error> {
    let statement = "SELECT detail, tag FROM audit_log WHERE action = 'retire-keys' ORDER BY sequence DESC LIMIT 1";
    let entry: Option<(String, i64)> = sqlx::query_as(statement).fetch_optional(connection).await?;
    Ok(entry.filter(|(_, tag)| *tag == 0).and_then(|(detail, _)| detail.rsplit(' ').next()?.parse().ok()).unwrap_or(0))
}

pub(crate) fn parse_audit_row(row: &AnyRow) -> Result<AuditEntry, Error> {
    Ok(AuditEntry {
        sequence: get_unsigned(row, "sequence")?,
        recorded_at: get_unsigned(row, "recorded_at")?,
        actor: row.try_get("actor")?,
        action: row.try_get("action")?,
        subject: row.try_get("subject")?,
        detail: row.try_get("detail")?,
    })
}

/// Loads the earlier release's audit entries, and records in `import` which of them its tags and seals do not cover.
pub(crate) async fn load_earlier_audit(
    connection: &mut AnyConnection,
    key_file: &KeyFile,
    state_directory: &StateDirectory,
    contents: &Contents,
    import: &mut Import,
) -> Result<Vec<AuditEntry>, Error> {
    let compute_tag = |key: &hmac::Key, entry: &AuditEntry| {
        i64::from_le_bytes(*hmac::sign(key, &encode(entry)).as_ref().first_chunk().expect("an HMAC has 32 bytes"))
    };
    let (audit_key, seal_key) =
        (key_file.derive_hmac_key(b"weir/2 audit"), key_file.derive_hmac_key(b"weir/2 audit seal"));
    let mut seal_sets = select_rows(connection, "audit_seals", |row| get_encoded::<Seals>(row, "seals")).await?;
    match state_directory.load_file(SEAL_FILE) {
        _ if key_file.requires_audit_tags() => seal_sets = vec![Seals::new()],
        Ok(Some(SealFile::Tagged)) => seal_sets = vec![Seals::new()],
        Ok(Some(SealFile::Sealed(seals) | SealFile::Upgraded(seals))) if !seals.is_empty() => seal_sets.push(seals),
        _ => {}
    }
    let (mut entries, mut untagged) = (Vec::new(), Seals::new());
    for row in sqlx::query("SELECT * FROM audit_log ORDER BY sequence").fetch_all(connection).await? {
        let Some(entry) = parse_audit_row(&row).ok().filter(|entry| entry.sequence > 0) else { continue };
        match row.try_get::<i64, _>("tag").ok() {
            tag if tag == Some(compute_tag(&audit_key, &entry)) => {}
            Some(0) => _ = untagged.insert(entry.sequence, compute_tag(&seal_key, &entry)),
            _ => import.altered.push(entry.sequence),
        }
        entries.push(entry);
    }
    let checkpoint_key = key_file.derive_hmac_key(b"weir/2 audit checkpoint");
    let sealed = select_sealed(untagged.clone(), seal_sets, contents, &checkpoint_key);
    import.untagged_count += sealed.len() as u64;
    import.altered.extend(untagged.keys().filter(|sequence| !sealed.contains_key(sequence)));
    import.altered.sort_unstable();
    Ok(entries)
}

/// Runs once the log has all that the tables hold. The audit rows from `first_difference` on return from the log.
pub(crate) async fn delete_earlier_state(
    connection: &mut AnyConnection,
    state_directory: &StateDirectory,
    first_difference: Option<u64>,
) -> Result<(), Error> {
    let statements = "DELETE FROM signed_state; DELETE FROM directory_records; DELETE FROM known_directories; \
                      DELETE FROM enrollments; DELETE FROM invitations; DELETE FROM lost_enrollments; \
                      DELETE FROM unfinished_requests; DELETE FROM used_group_ids; DELETE FROM audit_seals";
    if sqlx::query("SELECT 1 FROM signed_state").fetch_optional(&mut *connection).await?.is_some() {
        let mut transaction = connection.begin().await?;
        sqlx::raw_sql(statements).execute(&mut *transaction).await?;
        if let Some(sequence) = first_difference {
            sqlx::query("DELETE FROM audit_log WHERE sequence >= $1")
                .bind(sequence as i64)
                .execute(&mut *transaction)
                .await?;
        }
        transaction.commit().await?;
    }
    for file_name in [DIRECTORY_COPY_FILE, SEAL_FILE] {
        let _ = std::fs::remove_file(state_directory.path().join(file_name));
    }
    Ok(())
}
