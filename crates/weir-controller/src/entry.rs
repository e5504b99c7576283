//! An entry of the log: what one command changed, as typed records.
//!
//! A later release may append fields to a record's value, and add records. A replica stops at a critical one that it
//! does not know.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use weir_directory::{Name, Record, UnixSeconds, Update, decode_prefix, encode};

use crate::{
    account::{Account, AppendedFields},
    error::Error,
    scim_resources::ResourceRecord,
    withdrawals::Withdrawal,
};

/// Follows each value that is decoded. An appended field that the value lacks then reads as 0, `None` or empty.
const FIELD_PADDING: [u8; 8] = [0; 8];

/// Version 0.3.0 skips records of the later kinds.
const MAX_CRITICAL_KIND: u16 = 8;

#[derive(Default)]
pub(crate) struct LogEntry {
    /// Rises with each entry, and is at least the Unix time in milliseconds.
    pub version: u64,
    pub accounts: Vec<AccountRecord>,
    /// The new directory, as the changes to the previous one.
    pub directory: Vec<Update>,
    pub audit: Vec<AuditEntry>,
    pub marks: Vec<Marks>,
    /// By command id. `None` records that the command's caller has saved its tokens.
    pub deliveries: Vec<(i64, Option<Delivery>)>,
    /// The id of an admin's command and its encoded reply, with which a repetition is answered.
    pub replies: Vec<(i64, Vec<u8>)>,
    /// The hashes of the blocks and directories of other branches whose changes this entry includes. A block's comes
    /// with the number of blocks that its branch shares with this log.
    pub merged_hashes: Vec<([u8; 32], u64)>,
    pub recoveries: Vec<Recovery>,
    pub scim_resources: Vec<ResourceRecord>,
    /// The digest and version of the directory from which this entry infers its accounts. With version 0, the entry has
    /// merged the branch that signed it.
    pub inferences: Vec<([u8; 32], u64)>,
    /// Each with the version of its command's entry.
    pub withdrawals: Vec<(Withdrawal, u64)>,
}

/// Without an account, it removes the name's.
pub(crate) struct AccountRecord(pub Name, pub Option<Arc<Account>>);

impl Serialize for AccountRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.0, &self.1, self.1.as_deref().map(AppendedFields::extract).unwrap_or_default()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AccountRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (name, mut account, fields) = <(Name, Option<Account>, AppendedFields)>::deserialize(deserializer)?;
        if let Some(account) = &mut account {
            fields.insert_into(account);
        }
        Ok(Self(name, account.map(Arc::new)))
    }
}

/// Lists each field of [`LogEntry`] with the kind of its records.
macro_rules! for_each_field {
    ($operation:ident) => {
        $operation!(accounts 0, directory 1, audit 2, marks 3, deliveries 4, replies 5, merged_hashes 6, recoveries 7,
            scim_resources 8, inferences 9, withdrawals 10)
    };
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AuditEntry {
    pub sequence: u64,
    pub recorded_at: UnixSeconds,
    pub actor: String,
    pub action: String,
    pub subject: String,
    pub detail: String,
}

/// When events that concern the whole network last occurred, or 0.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// Of the entry of an `apply`, even one that changed nothing.
    pub topology_version: u64,
    /// Of the entry of a `sync`, even one that changed nothing.
    pub staff_version: u64,
    /// The database was found to be behind, so it may lack renewals.
    pub restored_at: UnixSeconds,
    /// The log continued although it may lack entries.
    pub incomplete_at: UnixSeconds,
    pub import: Import,
    pub removals: Removals,
    /// The console's logouts so far. Stored sessions with a lower count come from a backup.
    pub logout_count: u64,
}

/// The technicians from whom SCIM has taken access in the current period.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Removals {
    pub started_at: UnixSeconds,
    pub count: usize,
    /// The limit that an admin has set for the period, or 0.
    pub allowance: usize,
    /// The API token of a request that has exceeded the limit.
    pub blocked_token: Option<Name>,
}

/// What the log's first entry took from an earlier release.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Import {
    /// Credentials of a lower generation may be from that release. It is 0 if the network began with the log.
    pub version: u64,
    pub imported_at: UnixSeconds,
    /// In seconds, for the admin certificates of that release, which have no expiry. 0 if its database was lost.
    pub admin_lifetime: u64,
    /// The name and generation of each admin, and the expiry that the release had stored, or 0.
    pub admin_expiries: Vec<(Name, u64, UnixSeconds)>,
    /// Version 0.1.0 retired the keys below this index, which did not apply to admins.
    pub exempt_key_index: u32,
    /// The result of checking that release's audit log.
    pub untagged_count: u64,
    pub altered: Vec<u64>,
}

/// The tokens of a command that its caller may not have saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delivery {
    /// Until then, no other command delivers them.
    pub leased_until: UnixSeconds,
    pub seed_ids: Vec<i64>,
}

/// The outcome of a restoration.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub recorded_at: UnixSeconds,
    pub restored: Vec<String>,
    pub not_restored: Vec<String>,
}

impl LogEntry {
    pub fn encode(&self) -> Vec<u8> {
        fn create_record(kind: u16, value: &impl Serialize) -> Record {
            Record {
                kind,
                is_critical: kind <= MAX_CRITICAL_KIND,
                key: Box::default(),
                value: Some(encode(value).into()),
            }
        }
        let mut records = Vec::new();
        macro_rules! append { ($($field:ident $kind:literal),*) => {
            $(records.extend(self.$field.iter().map(|value| create_record($kind, value)));)*
        } }
        for_each_field!(append);
        encode(&(self.version, records))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        fn parse_value<T: DeserializeOwned>(bytes: Option<&[u8]>) -> Result<T, Error> {
            let padded = bytes.map(|bytes| [bytes, &FIELD_PADDING].concat());
            padded.as_deref().and_then(decode_prefix).ok_or(Error::MalformedRecord("log entry"))
        }
        let (version, records): (u64, Vec<Record>) = decode_prefix(bytes).ok_or(Error::MalformedRecord("log entry"))?;
        let mut entry = Self { version, ..Self::default() };
        for record in records {
            macro_rules! push { ($($field:ident $kind:literal),*) => {
                match record.kind {
                    $($kind => entry.$field.push(parse_value(record.value.as_deref())?),)*
                    _ => record.check_ignorable()?,
                }
            } }
            for_each_field!(push);
        }
        Ok(entry)
    }
}

#[cfg(test)]
mod tests {
    use weir_directory::GroupId;

    use super::*;
    use crate::account::{Device, Invitation, Kind};

    #[test]
    fn appended_fields_and_unknown_records_are_skipped_unless_they_are_critical() {
        let marks = Marks { staff_version: 7, ..Marks::default() };
        let create_record =
            |kind, is_critical| Record { kind, is_critical, key: [].into(), value: Some(encode(&(&marks, 9)).into()) };
        let decode_records = |records: &[Record]| LogEntry::decode(&encode(&(1u64, records, "a later field")));
        let entry = decode_records(&[create_record(3, true), create_record(99, false)]).unwrap();
        assert_eq!(entry.marks, std::slice::from_ref(&marks));
        assert!(decode_records(&[create_record(99, true)]).err().unwrap().to_string().contains("upgrade"));
    }

    #[test]
    fn account_record_without_the_appended_fields_is_decoded() {
        let (name, account) = ("ada".parse::<Name>().unwrap(), Account::new(Kind::Technician));
        let value = Some(encode(&(&name, Some(&account))).into());
        let entry = LogEntry::decode(&encode(&(
            1u64,
            [Record { kind: 0, is_critical: true, key: [].into(), value }].as_slice(),
        )));
        assert_eq!(entry.unwrap().accounts[0].1.as_deref(), Some(&account));
    }

    #[test]
    fn groups_of_an_earlier_releases_tokens_are_converted_once() {
        let create_token = |serial_number: u32| Invitation {
            device: Some(format!("device-{serial_number}").parse().unwrap()),
            serial_number: serial_number.into(),
            groups: Some(vec![GroupId(serial_number as _)]),
            secret_hash: [0; 32],
            expires_at: 0,
            command_id: 0,
            seed_id: 0,
            is_replacement: false,
            used_generation: None,
            issuers: Vec::new(),
        };
        let decode_account = |value: Vec<u8>| {
            let record = Record { kind: 0, is_critical: true, key: [].into(), value: Some(value.into()) };
            LogEntry::decode(&encode(&(1u64, vec![record]))).unwrap().accounts.remove(0).1.unwrap()
        };
        let name: Name = "ada".parse().unwrap();
        // The token 2 was used at version 6.
        let used_token = Invitation { groups: None, used_generation: Some(6), ..create_token(2) };
        for (device_count, groups_version, expected_group, has_groups) in [
            (0, 1, 5, [false; 2]),
            (1, 1, 1, [true; 2]),
            (1, 4, 1, [false, true]),
            (1, 6, 1, [true; 2]),
            (1, 7, 1, [false; 2]),
        ] {
            let account = Account {
                groups: vec![GroupId(1)],
                groups_version,
                devices: vec![Device::create_unrecorded(1, None); device_count],
                invitations: vec![used_token.clone(), create_token(3), create_token(5)],
                ..Account::new(Kind::Technician)
            };
            // The issuers, the login flags and the provider's link.
            let converted = decode_account(encode(&(&name, Some(&account), [0u8; 3])));
            assert_eq!(converted.groups, [GroupId(expected_group)]);
            assert_eq!(Vec::from_iter(converted.invitations[1..].iter().map(|it| it.groups.is_some())), has_groups);
            let account = Arc::new(account);
            assert_eq!(decode_account(encode(&AccountRecord(name.clone(), Some(account.clone())))), account);
        }
    }
}
