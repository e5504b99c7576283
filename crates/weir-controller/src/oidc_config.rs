//! The `[controller.oidc]` table.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use url::Url;
use weir_directory::Name;
use weir_enrollment::web::parse_secure_url;

/// The parameters of the authorization request that Weir sets.
const RESERVED_PARAMETERS: [&str; 9] = [
    "client_id",
    "code_challenge",
    "code_challenge_method",
    "nonce",
    "redirect_uri",
    "response_mode",
    "response_type",
    "scope",
    "state",
];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OidcConfig {
    /// Exactly as in the provider's ID tokens.
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<String>,
    pub scope: String,
    /// Without a port, `weir login` picks a free one.
    pub redirect_uri: String,
    /// Added to the authorization request.
    pub parameters: BTreeMap<String, String>,
    /// The claim that identifies a user for good.
    pub subject_claim: String,
    /// The claim that names a user whom a login creates.
    pub name_claim: String,
    /// The claim that lists a user's groups.
    pub groups_claim: Option<String>,
    /// The groups of every user whom the provider admits.
    pub groups: Vec<Name>,
    /// Bounds how long a user whom the provider has disabled keeps access without SCIM.
    #[serde(with = "humantime_serde")]
    pub credential_lifetime: Duration,
}

impl Default for OidcConfig {
    fn default() -> Self {
        Self {
            issuer: String::new(),
            client_id: String::new(),
            client_secret: None,
            scope: "openid email profile offline_access".into(),
            redirect_uri: "http://127.0.0.1/callback".into(),
            // OpenID Connect requires it for `offline_access`.
            parameters: [("prompt".into(), "consent".into())].into(),
            subject_claim: "sub".into(),
            name_claim: "email".into(),
            groups_claim: None,
            groups: Vec::new(),
            credential_lifetime: Duration::from_secs(7 * 24 * 60 * 60),
        }
    }
}

impl OidcConfig {
    /// Returns whether a login decides a user's groups, and may therefore create the user.
    pub(crate) fn assigns_groups(&self) -> bool {
        self.groups_claim.is_some() || !self.groups.is_empty()
    }

    /// The error starts with the key.
    pub(crate) fn validate(&self) -> Result<(), String> {
        parse_secure_url(&self.issuer).map_err(|error| format!("issuer: {error}"))?;
        let is_loopback =
            |url: Url| url.scheme() == "http" && matches!(url.host_str(), Some("127.0.0.1" | "localhost"));
        if self.client_id.is_empty() {
            Err("client_id is missing".into())
        } else if !self.scope.split(' ').any(|scope| scope == "openid") {
            Err(format!("scope is {:?}; expected it to include openid", self.scope))
        } else if !Url::parse(&self.redirect_uri).is_ok_and(is_loopback) {
            Err(format!("redirect_uri is {:?}; expected http://127.0.0.1/ or http://localhost/", self.redirect_uri))
        } else if let Some(name) = RESERVED_PARAMETERS.iter().find(|name| self.parameters.contains_key(**name)) {
            Err(format!("parameters has {name}, which Weir sets"))
        } else if ["email", "preferred_username", "upn", "unique_name", "name"].contains(&&*self.subject_claim) {
            Err(format!(
                "subject_claim is {}, which can pass to another person; expected sub or oid",
                self.subject_claim
            ))
        } else {
            Ok(())
        }
    }
}
