//! Derives the secrets of tokens, so that a command which has not delivered them can be repeated.
//!
//! A secret depends on the signing key and on a random seed. The database keeps the seed only until the delivery, so
//! nothing can derive a delivered token, and neither the key nor the database alone can derive any.

use std::collections::HashMap;

use aws_lc_rs::{hkdf, hmac};
use sqlx::{Row, any::AnyRow};
use weir_directory::{Authority, Name, UnixSeconds, encode};
use weir_enrollment::{Token, get_unix_seconds};

use crate::{
    account::Invitation,
    database::{Database, get_encoded, select_rows},
    error::Error,
};

pub(crate) struct TokenSeeds {
    /// By id.
    seeds: HashMap<i64, [u8; 32]>,
    /// Of the seed of this request's new tokens.
    pub own_id: i64,
}

impl TokenSeeds {
    /// Creates a seed that is never stored, for a request that cannot be repeated.
    pub fn create_unsaved() -> Self {
        let own_id = rand::random_range(1..=i64::MAX);
        Self { seeds: HashMap::from([(own_id, rand::random())]), own_id }
    }

    /// Stores a new seed until `expires_at`, and loads the others.
    pub async fn create_and_load(database: &Database, expires_at: UnixSeconds) -> Result<Self, Error> {
        let (mut connection, _turn) = database.acquire_writer().await?;
        let Self { seeds, own_id } = Self::create_unsaved();
        let query = sqlx::query("DELETE FROM delivery_seeds WHERE expires_at < $1").bind(get_unix_seconds() as i64);
        query.execute(&mut *connection).await?;
        let query = sqlx::query("INSERT INTO delivery_seeds VALUES ($1, $2, $3)").bind(own_id);
        query.bind(encode(&seeds[&own_id])).bind(expires_at as i64).execute(&mut *connection).await?;
        let parse_row = |row: &AnyRow| Ok((row.try_get("id")?, get_encoded(row, "seed")?));
        let stored = select_rows(&mut connection, "delivery_seeds", parse_row).await?;
        Ok(Self { seeds: stored.into_iter().chain(seeds).collect(), own_id })
    }

    pub fn bind_key(&self, authority: &Authority) -> SecretSource<'_> {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(&encode(authority.signing_key()));
        let key = secret.expand(&[b"weir/2 token"], hmac::HMAC_SHA256).expect("one hash is within HKDF's limit").into();
        SecretSource { key, seeds: self }
    }
}

pub(crate) struct SecretSource<'a> {
    key: hmac::Key,
    pub seeds: &'a TokenSeeds,
}

impl SecretSource<'_> {
    pub fn create_secret(&self, name: &Name, serial_number: u64) -> [u8; 24] {
        self.derive_secret(&self.seeds.seeds[&self.seeds.own_id], name, serial_number)
    }

    /// Returns `None` for a token that is delivered, or is from an earlier release or signing key.
    pub fn find_secret(&self, name: &Name, invitation: &Invitation) -> Option<[u8; 24]> {
        let secret = self.derive_secret(self.seeds.seeds.get(&invitation.seed_id)?, name, invitation.serial_number);
        (Token::hash_secret(&secret) == invitation.secret_hash).then_some(secret)
    }

    fn derive_secret(&self, seed: &[u8; 32], name: &Name, serial_number: u64) -> [u8; 24] {
        let tag = hmac::sign(&self.key, &encode(&(seed, name, serial_number)));
        *tag.as_ref().first_chunk().expect("an HMAC has 32 bytes")
    }
}

pub(crate) async fn delete_seeds(database: &Database, ids: &[i64]) -> Result<(), Error> {
    let (mut connection, _turn) = database.acquire_writer().await?;
    for id in ids {
        sqlx::query("DELETE FROM delivery_seeds WHERE id = $1").bind(id).execute(&mut *connection).await?;
    }
    Ok(())
}
