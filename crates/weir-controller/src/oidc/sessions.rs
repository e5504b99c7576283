//! Turns a login into a confirmed user, and asks the provider again at each renewal.
//!
//! The device keeps its refresh token, encrypted with the controllers' key, so the loss of the database ends no login.
//! A token that the provider has rotated is also stored, so the loss of a reply ends none either.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::{
    sync::{Mutex, RwLock},
    time::timeout,
};
use weir_directory::{Credential, Name, decode_prefix, encode};
use weir_enrollment::{
    api::{DeviceAuthorization, LoginProof, LoginReply, LoginRequest, LoginSettings, Refusal, compute_nonce},
    get_unix_seconds,
};
use weir_transport::Dialer;

use super::{
    accounts::{Admission, Confirmation},
    claim_sources::ClaimSources,
    provider::{Claims, ErrorResponse, Provider, ProviderError, Tokens},
    refresh_lease::{REFRESH_TIMEOUT, RefreshLease},
};
use crate::{
    account::{Subject, convert_to_name},
    controller::Controller,
    database::upsert_rows,
    error::{Error, refuse_input},
    oidc_config::OidcConfig,
};

const LOCK_COUNT: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ProviderSession {
    /// How often the provider has replaced the token.
    rotation_count: u64,
    refresh_token: String,
    subject: Subject,
    /// The claim `sub`, which differs from the subject under another `subject_claim`.
    user_id: String,
    /// Encoded in the high bits of `rotation_count`. A replica of the previous release refuses another field, and keeps
    /// those bits.
    #[serde(skip)]
    claim_sources: ClaimSources,
}

impl ProviderSession {
    const CLAIM_SOURCES_SHIFT: u32 = 56;

    fn encode(&self) -> Vec<u8> {
        let bits = u64::from(self.claim_sources.to_bits()) << Self::CLAIM_SOURCES_SHIFT;
        encode(&Self { rotation_count: self.rotation_count | bits, ..self.clone() })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let session: Self = decode_prefix(bytes)?;
        let claim_sources = ClaimSources::from_bits((session.rotation_count >> Self::CLAIM_SOURCES_SHIFT) as u8);
        Some(Self {
            rotation_count: session.rotation_count % (1 << Self::CLAIM_SOURCES_SHIFT),
            claim_sources,
            ..session
        })
    }
}

pub(crate) struct Logins {
    controller: Arc<Controller>,
    provider: Provider,
    /// A provider may end a login whose refresh token is used twice, so each device's renewals run in turn.
    renewal_locks: [Mutex<()>; LOCK_COUNT],
    hasher: RandomState,
    /// Whether the replica has stopped. Each refresh holds it for reading.
    is_stopped: RwLock<bool>,
}

impl Logins {
    pub fn new(controller: Arc<Controller>, config: OidcConfig, dialer: Dialer) -> Self {
        let renewal_locks = std::array::from_fn(|_| Mutex::new(()));
        Self {
            controller,
            provider: Provider::new(config, dialer),
            renewal_locks,
            hasher: RandomState::new(),
            is_stopped: RwLock::new(false),
        }
    }

    /// Waits until the refreshes in progress have saved their tokens, which the provider has rotated, and starts no other.
    pub async fn stop_refreshes(&self) {
        let _ = timeout(REFRESH_TIMEOUT, async { *self.is_stopped.write().await = true }).await;
    }

    pub async fn get_settings(&self) -> Result<LoginSettings, Refusal> {
        Ok(self.provider.get_login_settings().await?)
    }

    pub async fn authorize_device(&self) -> Result<DeviceAuthorization, Refusal> {
        Ok(self.provider.authorize_device().await?)
    }

    /// The inner error is the reply while the user has not confirmed a device code.
    pub async fn redeem_proof(
        &self,
        request: LoginRequest,
    ) -> Result<Result<(Admission, ProviderSession), LoginReply>, Refusal> {
        let (grant, nonce) = match &request.proof {
            LoginProof::Code { code, verifier, redirect_uri } => (
                vec![
                    ("grant_type", "authorization_code"),
                    ("code", code),
                    ("code_verifier", verifier),
                    ("redirect_uri", redirect_uri),
                ],
                Some(compute_nonce(&request.keys)),
            ),
            LoginProof::DeviceCode(code) => (
                vec![("grant_type", "urn:ietf:params:oauth:grant-type:device_code"), ("device_code", code.as_str())],
                None,
            ),
        };
        let start_version = self.controller.get_snapshot().version();
        let tokens = match self.provider.request_tokens(&grant).await {
            Err(ProviderError::Refused(it)) if it.error == "authorization_pending" => {
                return Ok(Err(LoginReply::Pending));
            }
            Err(ProviderError::Refused(it)) if it.error == "slow_down" => return Ok(Err(LoginReply::SlowDown)),
            result => result?,
        };
        let (config, claims) = (&self.provider.config, self.provider.verify_id_token(&tokens, nonce.as_deref()).await?);
        let claims = claims.ok_or(ProviderError::Invalid("it has no ID token".into()))?;
        let (subject, user_id) = (self.read_subject(&claims)?, read_text(&claims, "sub")?.to_owned());
        let refresh_token = tokens.refresh_token.clone().ok_or(ProviderError::Invalid(
            "it has no refresh token, which renewals need; allow the application that grant and offline_access".into(),
        ))?;
        let name_claim = Some(&config.name_claim).filter(|_| config.assigns_groups());
        let user_info = match name_claim.into_iter().chain(&config.groups_claim).all(|name| claims.contains_key(name)) {
            // Okta's ID tokens may lack claims.
            false => self.fetch_user_info(&tokens, &user_id).await?,
            // It only shows whether renewals can read the groups there.
            true if config.groups_claim.is_some() => self.fetch_user_info(&tokens, &user_id).await.unwrap_or(None),
            true => None,
        };
        let mut claim_sources = ClaimSources::default();
        claim_sources.record_answer(config, &claims, user_info.as_ref());
        let claims: Claims = user_info.into_iter().flatten().chain(claims).collect();
        let is_unverified = claims.get("email_verified").is_some_and(|it| *it == false || it == "false");
        let name = match read_text(&claims, &config.name_claim).map(str::parse::<Name>) {
            _ if config.name_claim == "email" && is_unverified => {
                Err("the provider has not verified the email address".into())
            }
            Ok(name) => name.map_err(|error| error.to_string()),
            Err(_) => Err(format!("the provider sends no claim {}", config.name_claim)),
        };
        let confirmation = Confirmation { subject: subject.clone(), groups: self.read_groups(&claims)?, start_version };
        Ok(Ok((
            Admission { confirmation, name, request },
            ProviderSession { rotation_count: 0, refresh_token, subject, user_id, claim_sources },
        )))
    }

    /// Asks the provider whether the user of `credential` is still admitted. `sealed_session` is the device's copy.
    /// Also returns the device's next copy.
    pub async fn confirm_renewal(
        self: &Arc<Self>,
        credential: &Credential,
        sealed_session: Option<Vec<u8>>,
    ) -> Result<(Confirmation, Vec<u8>), Error> {
        let (logins, credential) = (self.clone(), credential.clone());
        // The task stores a rotated token even if the caller has gone.
        let task = tokio::spawn(async move { logins.refresh_session(&credential, sealed_session).await });
        task.await.unwrap_or(Err(Refusal::Unavailable.into()))
    }

    pub fn seal_session(&self, credential: &Credential, session: &ProviderSession) -> Vec<u8> {
        self.controller.key_file.seal_session(&encode(&(&credential.name, credential.generation)), session.encode())
    }

    async fn refresh_session(
        &self,
        credential: &Credential,
        sealed_session: Option<Vec<u8>>,
    ) -> Result<(Confirmation, Vec<u8>), Error> {
        let device = (&credential.name, credential.generation);
        let _lock = self.renewal_locks[self.hasher.hash_one(device) as usize % LOCK_COUNT].lock().await;
        let (database, is_stopped) = (&self.controller.database, self.is_stopped.read().await);
        if *is_stopped {
            return Err(Refusal::Unavailable.into());
        }
        self.controller.refresh_snapshot().await?;
        let start_version = self.controller.get_snapshot().version();
        let lease = RefreshLease::acquire(database, credential).await?;
        let result = self.redeem_refresh_token(credential, sealed_session).await;
        if let Some(lease) = lease {
            lease.release(database).await;
        }
        drop(is_stopped);
        let (mut session, tokens) = result?;
        let groups = self.read_refreshed_groups(&tokens, &mut session).await.map_err(Refusal::from)?;
        let confirmation = Confirmation { subject: session.subject.clone(), groups, start_version };
        Ok((confirmation, self.seal_session(credential, &session)))
    }

    /// Uses the newest refresh token of the device and the database, and saves its successor.
    async fn redeem_refresh_token(
        &self,
        credential: &Credential,
        sealed_session: Option<Vec<u8>>,
    ) -> Result<(ProviderSession, Tokens), Error> {
        let device = (&credential.name, credential.generation);
        let query = sqlx::query_scalar("SELECT sealed_session FROM login_sessions WHERE name = $1 AND generation = $2");
        let query = query.bind(device.0.as_str()).bind(device.1 as i64);
        let stored: Option<Vec<u8>> = query.fetch_optional(&self.controller.database.pool).await?;
        let open_session = |sealed: Vec<u8>| {
            ProviderSession::decode(&self.controller.key_file.open_session(&encode(&device), &sealed)?)
        };
        let session =
            stored.into_iter().chain(sealed_session).filter_map(open_session).max_by_key(|it| it.rotation_count);
        let require_login = |cause: &str| Refusal::LoginRequired(cause.into());
        let mut session = session.ok_or(require_login("its file `login-session` is lost"))?;
        if session.subject.issuer != self.provider.config.issuer {
            return Err(require_login("the network has another identity provider").into());
        }
        let grant = [("grant_type", "refresh_token"), ("refresh_token", &session.refresh_token)];
        let tokens = match self.provider.request_tokens(&grant).await {
            Err(ProviderError::Refused(it)) if it.error != "invalid_client" => {
                return Err(require_login(&format!("the identity provider answers {}", describe_error(it))).into());
            }
            result => result.map_err(Refusal::from)?,
        };
        if let Some(token) = tokens.refresh_token.clone().filter(|token| *token != session.refresh_token) {
            (session.refresh_token, session.rotation_count) = (token, session.rotation_count + 1);
            // The reply still carries the token.
            if let Err(error) = self.save_session(credential, &session).await {
                tracing::error!(event = "login_session_not_saved", name = %credential.name, %error);
            }
        }
        Ok((session, tokens))
    }

    /// Returns `None` if the answer says nothing about the user's groups.
    async fn read_refreshed_groups(
        &self,
        tokens: &Tokens,
        session: &mut ProviderSession,
    ) -> Result<Option<Vec<Name>>, ProviderError> {
        let (id_token, config) = (self.provider.verify_id_token(tokens, None).await?, &self.provider.config);
        if id_token.as_ref().is_some_and(|claims| claims["sub"] != session.user_id) {
            return Err(ProviderError::Invalid("its ID token has another subject than the login".into()));
        }
        let is_complete =
            config.groups_claim.iter().all(|name| id_token.as_ref().is_some_and(|it| it.contains_key(name)));
        let user_info = if is_complete { None } else { self.fetch_user_info(tokens, &session.user_id).await? };
        let has_groups = session.claim_sources.has_groups(config, id_token.as_ref(), user_info.as_ref());
        id_token.iter().for_each(|claims| session.claim_sources.record_answer(config, claims, None));
        let groups = self.read_groups(&user_info.into_iter().chain(id_token).flatten().collect())?;
        Ok(groups.filter(|_| has_groups))
    }

    async fn save_session(&self, credential: &Credential, session: &ProviderSession) -> Result<(), Error> {
        let (config, now) = (&self.controller.config, get_unix_seconds());
        let expires_at =
            now.saturating_add(config.credential_lifetime.saturating_add(config.renewal_grace_period).as_secs());
        let (mut connection, _turn) = self.controller.database.acquire_writer().await?;
        let (columns, rows) =
            (["name, generation", "sealed_session", "expires_at"], [self.seal_session(credential, session)]);
        upsert_rows(&mut connection, "login_sessions", &columns, &rows, |query, sealed| {
            let query = query.bind(credential.name.as_str()).bind(credential.generation as i64);
            query.bind(sealed).bind(i64::try_from(expires_at).unwrap_or(i64::MAX))
        })
        .await?;
        let query = sqlx::query("DELETE FROM login_sessions WHERE expires_at < $1").bind(now as i64);
        Ok(query.execute(&mut *connection).await.map(drop)?)
    }

    async fn fetch_user_info(&self, tokens: &Tokens, user_id: &str) -> Result<Option<Claims>, ProviderError> {
        let Some(user_info) = self.provider.fetch_user_info(tokens).await? else { return Ok(None) };
        if read_text(&user_info, "sub")? != user_id {
            return Err(ProviderError::Invalid("its UserInfo has another subject than its ID token".into()));
        }
        Ok(Some(user_info))
    }

    fn read_subject(&self, claims: &Claims) -> Result<Subject, ProviderError> {
        let OidcConfig { issuer, subject_claim, .. } = &self.provider.config;
        Ok(Subject { issuer: issuer.clone(), id: read_text(claims, subject_claim)?.into() })
    }

    /// Returns `None` if logins assign no groups.
    fn read_groups(&self, claims: &Claims) -> Result<Option<Vec<Name>>, ProviderError> {
        let config = &self.provider.config;
        let mut groups = config.groups.clone();
        if let Some(name) = &config.groups_claim {
            let values = match claims.get(name) {
                Some(Value::Array(values)) => &values[..],
                Some(value) => std::slice::from_ref(value),
                None if claims.get("_claim_names").is_some_and(|names| names.get(name).is_some()) => {
                    let cause =
                        "the user has more groups than a token holds; send only the application's groups, or use SCIM";
                    return Err(ProviderError::Invalid(cause.into()));
                }
                None => &[],
            };
            groups.extend(values.iter().filter_map(|value| convert_to_name(value.as_str()?)));
        }
        Ok(config.assigns_groups().then_some(groups))
    }
}

fn read_text<'a>(claims: &'a Claims, name: &str) -> Result<&'a str, ProviderError> {
    let text = claims.get(name).and_then(Value::as_str).filter(|text| !text.is_empty());
    text.ok_or_else(|| ProviderError::Invalid(format!("it lacks the claim {name}")))
}

fn describe_error(ErrorResponse { error, error_description }: ErrorResponse) -> String {
    let description = error_description.map(|text| format!(" ({text})")).unwrap_or_default();
    format!("{error}{description}").replace(char::is_control, " ")
}

impl From<ProviderError> for Refusal {
    fn from(error: ProviderError) -> Self {
        match error {
            ProviderError::Unavailable(cause) => {
                tracing::warn!(event = "provider_unavailable", cause);
                Self::ProviderUnavailable(cause)
            }
            ProviderError::Refused(it) => {
                refuse_input(None, format!("the identity provider answers {}", describe_error(it)))
            }
            ProviderError::Invalid(cause) => {
                refuse_input(None, format!("the identity provider's answer is refused: {cause}"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_passes_through_a_replica_of_the_previous_release() {
        let session = ProviderSession::decode(&encode(&(3u64, "token", ("1", "https://issuer.test"), "user"))).unwrap();
        assert_eq!((session.rotation_count, &*session.refresh_token, &*session.user_id), (3, "token", "user"));
        for bits in 0..4 {
            let bytes = ProviderSession { claim_sources: ClaimSources::from_bits(bits), ..session.clone() }.encode();
            let (count, texts): (u64, [String; 4]) = weir_directory::decode(&bytes).unwrap();
            let rotated = ProviderSession::decode(&encode(&(count + 1, texts))).unwrap();
            assert_eq!((rotated.rotation_count, rotated.claim_sources.to_bits()), (4, bits));
        }
    }
}
