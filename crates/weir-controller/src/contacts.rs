//! Each device's latest enrollment or renewal. They are outside the log, because no access depends on them.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, Row, any::AnyRow};
use weir_directory::{Name, UnixSeconds, encode};

use crate::{
    database::{Database, get_encoded, upsert_rows},
    error::Error,
};

/// By name and generation.
pub(crate) type Contacts = HashMap<(Name, u64), Contact>;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub received_at: UnixSeconds,
    /// The device's release.
    pub version: Option<Name>,
    /// These two are of the credential that it got.
    pub key_index: u32,
    pub expires_at: UnixSeconds,
}

pub(crate) async fn save_contacts(database: &Database, contacts: &Contacts) -> Result<(), Error> {
    // In one order, so that two replicas' statements cannot deadlock.
    let mut rows: Vec<_> = contacts.iter().collect();
    rows.sort_unstable_by_key(|(device, _)| *device);
    let (mut connection, _turn) = database.acquire_writer().await?;
    upsert_rows(
        &mut connection,
        "device_contacts",
        &["name, generation", "contact"],
        &rows,
        |query, (device, contact)| query.bind(device.0.as_str()).bind(device.1 as i64).bind(encode(contact)),
    )
    .await
}

/// Loads the contacts of `name`, or all.
pub(crate) async fn load_contacts(connection: &mut AnyConnection, name: Option<&Name>) -> Result<Contacts, Error> {
    let query = match name {
        Some(name) => sqlx::query("SELECT * FROM device_contacts WHERE name = $1").bind(name.as_str()),
        None => sqlx::query("SELECT * FROM device_contacts"),
    };
    let parse_row = |row: &AnyRow| {
        let (name, generation) = (row.try_get::<String, _>("name").ok()?, row.try_get::<i64, _>("generation").ok()?);
        Some(((name.parse().ok()?, generation as u64), get_encoded(row, "contact").ok()?))
    };
    Ok(query.fetch_all(connection).await?.iter().filter_map(parse_row).collect())
}
