//! Lets one replica at a time use a device's refresh token, since a provider may end a login whose token is used twice.
//!
//! A lease is a row of `login_sessions` without a session. Its key has a prefix that no technician's name can have.

use std::time::Duration;

use weir_directory::Credential;
use weir_enrollment::{api::Refusal, get_unix_seconds};

use super::provider::REQUEST_TIMEOUT;
use crate::{database::Database, error::Error};

/// Covers a request to the provider, and saving its token.
pub(super) const REFRESH_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_add(Duration::from_secs(5));
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct RefreshLease {
    key: String,
    generation: i64,
    expires_at: i64,
}

impl RefreshLease {
    /// Waits for another replica's lease to end. Returns `None` on SQLite, which has no other replica.
    pub async fn acquire(database: &Database, credential: &Credential) -> Result<Option<Self>, Error> {
        if database.is_sqlite {
            return Ok(None);
        }
        let statement = "INSERT INTO login_sessions (name, generation, sealed_session, expires_at) \
                         VALUES ($1, $2, '', $3) ON CONFLICT (name, generation) DO UPDATE SET expires_at = $3 \
                         WHERE login_sessions.expires_at < $4";
        let (key, generation) = (format!("lease:{}", credential.name), credential.generation as i64);
        let deadline = get_unix_seconds() + REFRESH_TIMEOUT.as_secs();
        loop {
            let now = get_unix_seconds();
            let expires_at = (now + REFRESH_TIMEOUT.as_secs()) as i64;
            let query = sqlx::query(statement).bind(&key).bind(generation).bind(expires_at).bind(now as i64);
            if query.execute(&database.pool).await?.rows_affected() > 0 {
                return Ok(Some(Self { key, generation, expires_at }));
            } else if now > deadline {
                return Err(Refusal::ProviderUnavailable("another replica is renewing this device".into()).into());
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// After a failure, the lease expires.
    pub async fn release(self, database: &Database) {
        let query = sqlx::query("DELETE FROM login_sessions WHERE name = $1 AND generation = $2 AND expires_at = $3");
        let _ = query.bind(self.key).bind(self.generation).bind(self.expires_at).execute(&database.pool).await;
    }
}
