//! The requests to the provider, and the checks of its ID tokens.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use data_encoding::BASE64;
use hyper::StatusCode;
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Validation, errors::ErrorKind, jwk::Jwk};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value};
use tokio::sync::Semaphore;
use url::form_urlencoded::{Serializer, byte_serialize};
use weir_enrollment::{
    api::{DeviceAuthorization, LoginSettings},
    web::{WebRequest, parse_secure_url},
};
use weir_transport::Dialer;

use crate::oidc_config::OidcConfig;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Bounds how long a key that the provider has withdrawn is accepted.
const METADATA_LIFETIME: Duration = Duration::from_secs(600);
const MAX_REQUEST_COUNT: usize = 64;

pub(super) type Claims = Map<String, Value>;

#[derive(Debug)]
pub(super) enum ProviderError {
    /// A later attempt may succeed.
    Unavailable(String),
    /// The provider's error of OAuth 2.0.
    Refused(ErrorResponse),
    /// An answer that must not be trusted.
    Invalid(String),
}

#[derive(Debug, Deserialize)]
pub(super) struct ErrorResponse {
    pub error: String,
    pub error_description: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Tokens {
    access_token: String,
    id_token: Option<String>,
    pub refresh_token: Option<String>,
}

#[derive(Deserialize)]
struct Metadata {
    issuer: String,
    authorization_endpoint: String,
    token_endpoint: String,
    jwks_uri: String,
    userinfo_endpoint: Option<String>,
    device_authorization_endpoint: Option<String>,
    token_endpoint_auth_methods_supported: Option<Vec<String>>,
    #[serde(skip)]
    keys: Vec<Jwk>,
}

#[derive(Deserialize)]
struct KeySet {
    /// A key of an unknown type must not hide the others.
    keys: Vec<Value>,
}

pub(super) struct Provider {
    pub config: OidcConfig,
    dialer: Dialer,
    metadata: Mutex<Option<(Instant, Arc<Metadata>)>>,
    request_slots: Semaphore,
}

impl Provider {
    pub fn new(config: OidcConfig, dialer: Dialer) -> Self {
        Self { config, dialer, metadata: Mutex::default(), request_slots: Semaphore::new(MAX_REQUEST_COUNT) }
    }

    pub async fn get_login_settings(&self) -> Result<LoginSettings, ProviderError> {
        let (metadata, config) = (self.get_metadata().await?, &self.config);
        let mut url = parse_secure_url(&metadata.authorization_endpoint).map_err(ProviderError::Invalid)?;
        url.query_pairs_mut()
            .extend_pairs([("response_type", "code"), ("client_id", &config.client_id), ("scope", &config.scope)])
            .extend_pairs(&config.parameters);
        let has_device_flow = metadata.device_authorization_endpoint.is_some();
        Ok(LoginSettings { authorization_url: url.into(), redirect_uri: config.redirect_uri.clone(), has_device_flow })
    }

    pub async fn authorize_device(&self) -> Result<DeviceAuthorization, ProviderError> {
        let metadata = self.get_metadata().await?;
        let endpoint = metadata.device_authorization_endpoint.as_deref();
        let endpoint = endpoint.ok_or(ProviderError::Invalid("it has no device flow; use `--flow browser`".into()))?;
        self.post_form(&metadata, endpoint, &[("scope", &self.config.scope)]).await
    }

    pub async fn request_tokens(&self, grant: &[(&str, &str)]) -> Result<Tokens, ProviderError> {
        let metadata = self.get_metadata().await?;
        self.post_form(&metadata, &metadata.token_endpoint, grant).await
    }

    /// Returns the claims of the ID token, if there is one. It must have `nonce`, if that is given.
    pub async fn verify_id_token(&self, tokens: &Tokens, nonce: Option<&str>) -> Result<Option<Claims>, ProviderError> {
        let Some(token) = &tokens.id_token else { return Ok(None) };
        let claims = match self.decode_token(token, &*self.get_metadata().await?) {
            // The provider may have rotated its keys.
            Err(error) if *error.kind() == ErrorKind::InvalidSignature => {
                self.decode_token(token, &*self.fetch_metadata().await?)
            }
            result => result,
        };
        let describe_cause = |cause: &str| ProviderError::Invalid(format!("its ID token {cause}"));
        let claims = claims.map_err(|error| match error.kind() {
            ErrorKind::InvalidSignature | ErrorKind::InvalidAlgorithm => describe_cause("has no valid signature"),
            ErrorKind::InvalidIssuer => describe_cause("has another issuer than controller.oidc.issuer"),
            ErrorKind::InvalidAudience => describe_cause("has another audience than controller.oidc.client_id"),
            ErrorKind::ExpiredSignature => describe_cause("has expired"),
            ErrorKind::ImmatureSignature => describe_cause("is not valid yet"),
            _ => describe_cause(&format!("is malformed: {error}")),
        })?;
        let has_several_audiences = claims.get("aud").and_then(Value::as_array).is_some_and(|list| list.len() > 1);
        if !claims["iss"].is_string() {
            Err(describe_cause("has another issuer than controller.oidc.issuer"))
        } else if claims.get("azp").map_or(has_several_audiences, |party| *party != *self.config.client_id) {
            Err(describe_cause("has another authorized party than controller.oidc.client_id"))
        } else if nonce.is_some_and(|nonce| claims.get("nonce").is_none_or(|claim| claim != nonce)) {
            Err(describe_cause("has another nonce than this login"))
        } else {
            Ok(Some(claims))
        }
    }

    /// Returns `None` if the provider has no such endpoint.
    pub async fn fetch_user_info(&self, tokens: &Tokens) -> Result<Option<Claims>, ProviderError> {
        let Some(endpoint) = &self.get_metadata().await?.userinfo_endpoint else { return Ok(None) };
        self.send_request(endpoint, Some(format!("Bearer {}", tokens.access_token)), None).await.map(Some)
    }

    fn decode_token(&self, token: &str, metadata: &Metadata) -> jsonwebtoken::errors::Result<Claims> {
        let header = jsonwebtoken::decode_header(token)?;
        // A published key is no secret.
        if header.alg.family() == AlgorithmFamily::Hmac {
            return Err(ErrorKind::InvalidAlgorithm.into());
        }
        let mut validation = Validation::new(header.alg);
        validation.set_issuer(&[&self.config.issuer]);
        validation.set_audience(&[&self.config.client_id]);
        validation.set_required_spec_claims(&["iss", "aud", "exp", "sub"]);
        validation.validate_nbf = true;
        let keys = metadata.keys.iter().filter(|key| header.kid.is_none() || key.common.key_id == header.kid);
        let keys =
            keys.filter_map(|key| DecodingKey::from_jwk(key).ok()).filter(|key| key.family() == header.alg.family());
        let mut results = keys.map(|key| jsonwebtoken::decode(token, &key, &validation).map(|data| data.claims));
        let result = results.find(|result| !result.as_ref().is_err_and(|it| *it.kind() == ErrorKind::InvalidSignature));
        result.unwrap_or(Err(ErrorKind::InvalidSignature.into()))
    }

    async fn get_metadata(&self) -> Result<Arc<Metadata>, ProviderError> {
        let cached = self.metadata.lock().unwrap_or_else(PoisonError::into_inner).clone();
        match cached.filter(|(fetched_at, _)| fetched_at.elapsed() < METADATA_LIFETIME) {
            Some((_, metadata)) => Ok(metadata),
            None => self.fetch_metadata().await,
        }
    }

    async fn fetch_metadata(&self) -> Result<Arc<Metadata>, ProviderError> {
        let url = format!("{}/.well-known/openid-configuration", self.config.issuer.trim_end_matches('/'));
        let mut metadata: Metadata = self.send_request(&url, None, None).await?;
        if metadata.issuer != self.config.issuer {
            let (issuer, expected) = (metadata.issuer, &self.config.issuer);
            return Err(ProviderError::Invalid(format!(
                "its issuer is {issuer:?}, and controller.oidc.issuer is {expected:?}"
            )));
        }
        let KeySet { keys } = self.send_request(&metadata.jwks_uri, None, None).await?;
        metadata.keys = keys.into_iter().filter_map(|key| serde_json::from_value(key).ok()).collect();
        let metadata = Arc::new(metadata);
        *self.metadata.lock().unwrap_or_else(PoisonError::into_inner) = Some((Instant::now(), metadata.clone()));
        Ok(metadata)
    }

    /// Adds the client's authentication to `fields`.
    async fn post_form<T: DeserializeOwned>(
        &self,
        metadata: &Metadata,
        endpoint: &str,
        fields: &[(&str, &str)],
    ) -> Result<T, ProviderError> {
        let OidcConfig { client_id, client_secret, .. } = &self.config;
        let methods = metadata.token_endpoint_auth_methods_supported.as_ref();
        let has_basic_method = methods.is_none_or(|methods| methods.iter().any(|it| it == "client_secret_basic"));
        let encode_text = |text: &str| byte_serialize(text.as_bytes()).collect::<String>();
        let authorization = client_secret.as_ref().filter(|_| has_basic_method).map(|secret| {
            format!("Basic {}", BASE64.encode(format!("{}:{}", encode_text(client_id), encode_text(secret)).as_bytes()))
        });
        let secret_field = client_secret.iter().filter(|_| !has_basic_method).map(|secret| ("client_secret", secret));
        // A token endpoint may refuse a client that is identified twice. Some device endpoints read only the form.
        let id_field =
            (authorization.is_none() || endpoint != metadata.token_endpoint).then_some(("client_id", client_id));
        let form = Serializer::new(String::new())
            .extend_pairs(fields)
            .extend_pairs(id_field)
            .extend_pairs(secret_field)
            .finish();
        self.send_request(endpoint, authorization, Some(form)).await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        url: &str,
        authorization: Option<String>,
        form: Option<String>,
    ) -> Result<T, ProviderError> {
        let (url, _slot) =
            (&parse_secure_url(url).map_err(ProviderError::Invalid)?, self.request_slots.acquire().await);
        let request = WebRequest { url, authorization, form, timeout: REQUEST_TIMEOUT };
        let (status, body) = request.send(&self.dialer).await.map_err(ProviderError::Unavailable)?;
        if status.is_success() {
            // The parser's message could quote a token.
            let describe_body =
                |_| ProviderError::Unavailable(format!("{url} answers without the required JSON fields"));
            return serde_json::from_slice(&body).map_err(describe_body);
        }
        match serde_json::from_slice(&body) {
            Ok(response) if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS => {
                Err(ProviderError::Refused(response))
            }
            _ => Err(ProviderError::Unavailable(format!("{url} answers with status {status}"))),
        }
    }
}
