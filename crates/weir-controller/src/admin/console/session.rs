//! Login sessions. The cookie holds the hash of the token's secret and a nonce, and the database the cookie's hash.
//!
//! So every replica accepts a session, a logout or the token's revocation ends it, the cookie is no API token, and
//! access to the database cannot create one. The log counts the logouts, and a restored backup that lacks one has no
//! valid session.

use std::time::Duration;

use aws_lc_rs::{
    constant_time::verify_slices_are_equal,
    digest::{SHA256, digest},
};
use data_encoding::BASE64URL_NOPAD;
use hyper::{HeaderMap, header::COOKIE};
use sqlx::{AnyConnection, Connection};
use weir_directory::{Name, decode, encode};
use weir_enrollment::{api::Refusal, get_unix_seconds};

use super::{Transport, route::Route};
use crate::{
    account::AdminRole,
    admin::{api::AdminRequest, api_token::ApiToken, authorization::Principal},
    controller::{Controller, LOCAL_ACTOR},
    database::{Query, get_unsigned},
    error::Error,
    transaction::{Transaction, WriteMode},
};

const SESSION_LIFETIME: Duration = Duration::from_secs(12 * 3600);

pub(super) struct ConsoleSession {
    pub token: ApiToken,
    pub role: AdminRole,
    /// Each form repeats it. Another site cannot read it.
    pub form_key: String,
    id: String,
}

impl ConsoleSession {
    pub fn has_form_key(&self, key: &str) -> bool {
        verify_slices_are_equal(self.form_key.as_bytes(), key.as_bytes()).is_ok()
    }
}

impl Transport {
    fn get_cookie_name(self) -> &'static str {
        if self == Self::Https { "__Host-weir-console" } else { "weir-console" }
    }

    fn format_cookie(self, value: &str, lifetime: Duration) -> String {
        let scope = if self == Self::Https { "Path=/; Secure" } else { "Path=/console/" };
        format!("{}={value}; Max-Age={}; {scope}; HttpOnly; SameSite=Lax", self.get_cookie_name(), lifetime.as_secs())
    }

    /// It covers the cookie's name, because a browser also sends a loopback cookie to the host's other ports.
    /// It differs from that of version 0.3.0, whose dumps restore sessions without the count of logouts.
    fn compute_session_id(self, cookie: &str) -> String {
        compute_hash(&format!("session of {}", self.get_cookie_name()), cookie)
    }
}

fn compute_hash(context: &str, cookie: &str) -> String {
    BASE64URL_NOPAD.encode(digest(&SHA256, &encode(&(context, cookie))).as_ref())
}

impl Controller {
    /// Adds an API token named `name`, and returns a link that logs in with it on `controller.console_listen`.
    pub async fn create_console_link(&self, name: Name, role: AdminRole) -> Result<String, Error> {
        let address = self.config.console_listen;
        let address = address.ok_or_else(|| Error::InvalidConfig("controller.console_listen is not set".into()))?;
        let (token, text) = ApiToken::generate(name);
        let expires_at = get_unix_seconds() + self.config.admin_credential_lifetime.as_secs();
        let add_token = |transaction: &mut Transaction<'_>| {
            Ok(transaction.add_api_token(&token.name, role, token.secret_hash, expires_at)?)
        };
        self.write(LOCAL_ACTOR, WriteMode::Command, add_token).await?;
        Ok(format!("http://{address}{}", Route::Login.format_url("token", text)))
    }

    /// The token may have been added or revoked through another replica, or in entries that the catch-up brings.
    async fn check_api_token(&self, token: &ApiToken) -> Result<AdminRole, Error> {
        self.refresh_snapshot().await?;
        self.wait_for_startup().await?;
        // Some pages read the snapshot without a command, so the role must allow reading.
        let snapshot = self.get_snapshot();
        Principal::Token(token).authorize(&snapshot, &AdminRequest::GetStatus)?;
        Ok(token.check(&snapshot)?)
    }

    /// Returns the value of `Set-Cookie`.
    pub(super) async fn start_session(&self, token: ApiToken, transport: Transport) -> Result<String, Error> {
        self.check_api_token(&token).await?;
        let cookie = BASE64URL_NOPAD.encode(&encode(&(&token.name, token.secret_hash, rand::random::<[u8; 32]>())));
        let now = get_unix_seconds() as i64;
        let query = sqlx::query("INSERT INTO console_sessions (id, expires_at) VALUES ($1, $2)");
        let query = query.bind(transport.compute_session_id(&cookie)).bind(now + SESSION_LIFETIME.as_secs() as i64);
        self.change_sessions(query, 0).await?;
        tracing::info!(event = "console_login", admin = %token.name);
        Ok(transport.format_cookie(&cookie, SESSION_LIFETIME))
    }

    pub(super) async fn find_session(
        &self,
        headers: &HeaderMap,
        transport: Transport,
    ) -> Result<Option<ConsoleSession>, Error> {
        let pairs = headers.get_all(COOKIE).into_iter().flat_map(|value| value.as_bytes().split(|byte| *byte == b';'));
        let mut pairs = pairs.filter_map(|pair| str::from_utf8(pair).ok()?.trim().split_once('='));
        let Some((_, cookie)) = pairs.find(|(name, _)| *name == transport.get_cookie_name()) else { return Ok(None) };
        let fields = BASE64URL_NOPAD.decode(cookie.as_bytes()).ok().and_then(|bytes| decode(&bytes));
        let Some((name, secret_hash, _)): Option<(Name, [u8; 32], [u8; 32])> = fields else { return Ok(None) };
        let (token, id) = (ApiToken { name, secret_hash }, transport.compute_session_id(cookie));
        let role = match self.check_api_token(&token).await {
            Err(Error::Refused(Refusal::InvalidToken | Refusal::TokenExpired)) => return Ok(None),
            result => result?,
        };
        let query = sqlx::query(
            "SELECT id FROM console_sessions WHERE id = $1 AND expires_at > $2 \
             AND (SELECT COALESCE(MAX(logout_count), 0) FROM console_logouts) >= $3",
        );
        let query = query.bind(&id).bind(get_unix_seconds() as i64).bind(self.get_snapshot().marks.logout_count as i64);
        let mut connection = self.access.acquire_connection(&self.database).await?;
        let row = query.fetch_optional(&mut *connection).await;
        let row = self.access.track_failure(row.map_err(Error::from))?;
        Ok(row.map(|_| ConsoleSession { token, role, form_key: compute_hash("form", cookie), id }))
    }

    /// Returns the value of `Set-Cookie`.
    pub(super) async fn end_session(&self, session: &ConsoleSession, transport: Transport) -> Result<String, Error> {
        let query = sqlx::query("DELETE FROM console_sessions WHERE id = $1").bind(&session.id);
        let logout_count = self.change_sessions(query, 1).await?;
        // The log follows the table, so that the other sessions stay valid in between.
        let record_logout = |transaction: &mut Transaction<'_>| {
            transaction.marks.logout_count = transaction.marks.logout_count.max(logout_count);
            Ok(())
        };
        self.write(session.token.name.as_str(), WriteMode::Command, record_logout).await?;
        Ok(transport.format_cookie("", Duration::ZERO))
    }

    /// Deletes the invalid sessions, and runs `query`. Returns the number of logouts, raised by `increment`.
    async fn change_sessions(&self, query: Query<'_>, increment: i64) -> Result<u64, Error> {
        let logged_count = self.get_snapshot().marks.logout_count as i64;
        let change_tables = async |connection: &mut AnyConnection| {
            let mut transaction = connection.begin().await?;
            // The update changes nothing, and locks the row.
            let statement = "INSERT INTO console_logouts VALUES (0, 0) ON CONFLICT (id) \
                             DO UPDATE SET logout_count = console_logouts.logout_count RETURNING logout_count";
            let row = sqlx::query(statement).fetch_one(&mut *transaction).await?;
            let stored_count = get_unsigned(&row, "logout_count")? as i64;
            let max_expiry = if stored_count < logged_count { i64::MAX } else { get_unix_seconds() as i64 };
            let logout_count = stored_count.max(logged_count) + increment;
            for query in [
                sqlx::query("DELETE FROM console_sessions WHERE expires_at <= $1").bind(max_expiry),
                sqlx::query("UPDATE console_logouts SET logout_count = $1").bind(logout_count),
                query,
            ] {
                query.execute(&mut *transaction).await?;
            }
            transaction.commit().await?;
            Ok(logout_count as u64)
        };
        let _turn = self.access.write_lock.lock().await;
        let mut connection = self.access.acquire_connection(&self.database).await?;
        self.access.track_failure(change_tables(&mut connection).await)
    }
}
