//! Derives the secrets of tokens, so that a request which has not delivered them can be repeated.
//!
//! A secret depends on the signing key and on a random seed. The database keeps the seed only until the delivery, so
//! nothing can derive a delivered token, and neither the key nor the database alone can derive any.

use std::collections::BTreeSet;

use aws_lc_rs::{hkdf, hmac};
use sqlx::{AnyConnection, Row};
use weir_directory::{Authority, encode};
use weir_enrollment::Token;

use crate::{
    database::get_encoded,
    error::Error,
    records::{Invitation, Subject},
};

pub(crate) type Seed = [u8; 32];

pub(crate) struct TokenSeeds {
    key: hmac::Key,
    /// Each with the id of its request.
    stored: Vec<(i64, Seed)>,
    request_id: i64,
    own_seed: Seed,
    used: BTreeSet<Seed>,
}

impl TokenSeeds {
    pub async fn load(connection: &mut AnyConnection, authority: &Authority, request_id: i64) -> Result<Self, Error> {
        let mut stored = Vec::new();
        for row in sqlx::query("SELECT * FROM token_seeds").fetch_all(connection).await? {
            stored.push((row.try_get("request_id")?, get_encoded(&row, "seed")?));
        }
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, &[]).extract(&encode(authority.signing_key()));
        let key = secret.expand(&[b"weir/2 token"], hmac::HMAC_SHA256).expect("one hash is within HKDF's limit").into();
        Ok(Self { key, stored, request_id, own_seed: rand::random(), used: BTreeSet::new() })
    }

    /// Returns `None` for a token that is delivered, or is from an earlier release or signing key.
    pub fn find_seed(&self, invitation: &Invitation) -> Option<Seed> {
        let mut seeds = self.stored.iter().filter(|(id, _)| *id == invitation.request_id).map(|(_, seed)| *seed);
        seeds.find(|seed| Token::hash_secret(&self.derive_secret(seed, &invitation.subject)) == invitation.secret_hash)
    }

    /// Returns the secret of the token that has `seed`, or without one a new secret.
    pub fn issue_secret(&mut self, seed: Option<Seed>, subject: &Subject) -> [u8; 24] {
        let seed = seed.unwrap_or(self.own_seed);
        self.used.insert(seed);
        self.derive_secret(&seed, subject)
    }

    /// Stores the seeds of the issued secrets, and deletes those of requests that have no token left. It must run after
    /// the invitations are saved.
    pub async fn save(self, connection: &mut AnyConnection) -> Result<(), Error> {
        for seed in &self.used {
            let query = sqlx::query("INSERT INTO token_seeds VALUES ($1, $2) ON CONFLICT DO NOTHING");
            query.bind(self.request_id).bind(encode(seed)).execute(&mut *connection).await?;
        }
        if self.stored.iter().any(|(id, _)| *id != self.request_id) {
            let statement =
                "DELETE FROM token_seeds WHERE request_id NOT IN (SELECT DISTINCT request_id FROM invitations)";
            sqlx::query(statement).execute(connection).await?;
        }
        Ok(())
    }

    fn derive_secret(&self, seed: &Seed, subject: &Subject) -> [u8; 24] {
        let tag = hmac::sign(&self.key, &encode(&(seed, &subject.name, subject.generation)));
        *tag.as_ref().first_chunk().expect("an HMAC has 32 bytes")
    }
}
