//! Exchanges a token for an identity.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_directory::{Identity, NodeKeys, StateDirectory, StoreError};
use weir_transport::Dialer;

use crate::{
    Client, Error, Token,
    api::{ENROLL_PATH, EnrollRequest},
    renewal::{add_fallback_addresses, save_grant},
};

const PENDING_KEYS_FILE: &str = "enrollment";
/// Long enough to receive a large directory over a satellite link.
pub(crate) const ENROLL_TIMEOUT: Duration = Duration::from_secs(120);

/// The keys of the latest attempt. The controller answers a used token again only for the keys that used it.
#[derive(Serialize, Deserialize)]
struct PendingKeys {
    secret_hash: [u8; 32],
    keys: NodeKeys,
}

/// Enrolls this node and saves its identity and the directory. After any error it can be called again with the same
/// token. An existing identity is replaced only if it has the token's name and network.
pub async fn enroll(dialer: &Dialer, token: &str, state_directory: &StateDirectory) -> Result<Identity, Error> {
    let existing = state_directory.load_identity()?;
    redeem_token(dialer, &token.parse()?, state_directory, existing.as_ref()).await
}

/// Like [`enroll`], but replaces any existing identity.
pub async fn replace_identity(
    dialer: &Dialer,
    token: &str,
    state_directory: &StateDirectory,
) -> Result<Identity, Error> {
    redeem_token(dialer, &token.parse()?, state_directory, None).await
}

async fn redeem_token(
    dialer: &Dialer,
    token: &Token,
    state_directory: &StateDirectory,
    protected: Option<&Identity>,
) -> Result<Identity, Error> {
    let create_error = |identity: &Identity| Error::IdentityExists {
        name: identity.name().clone(),
        path: state_directory.path().into(),
    };
    if let Some(identity) = protected.filter(|identity| *identity.name() != token.name) {
        return Err(create_error(identity));
    }
    let keys = prepare_keys(token, state_directory)?;
    let (addresses, pinned_key) = (token.controllers.clone(), token.pinned_key);
    let client = Client { dialer, addresses, key: &keys.signing, pinned_key, authorization: None };
    if let Some(identity) = protected
        && !client.is_network_of(identity).await?
    {
        return Err(create_error(identity));
    }
    let request = EnrollRequest { name: token.name.clone(), secret: token.secret, keys: keys.public_keys() };
    let (mut grant, address) = client.send_observed_request(ENROLL_PATH, &request, ENROLL_TIMEOUT, &|| ()).await?;
    add_fallback_addresses(&mut grant, &token.controllers, &address);
    save_grant(state_directory, keys, grant)
}

/// Returns keys that are already on disk, so that they survive a lost reply. A new token gets new keys, unless the
/// previous attempt never completed: its token may be tried again.
fn prepare_keys(token: &Token, state_directory: &StateDirectory) -> Result<NodeKeys, Error> {
    let secret_hash = Token::hash_secret(&token.secret);
    let is_unfinished = |keys: &NodeKeys| match state_directory.load_identity() {
        Ok(Some(identity)) => identity.credential().keys != keys.public_keys(),
        // A lost or damaged identity may have had these keys, and they may be the reason for the new token.
        Ok(None) => !state_directory.path().join("renewal").exists(),
        Err(_) => false,
    };
    let pending = match state_directory.load_file::<PendingKeys>(PENDING_KEYS_FILE) {
        Err(StoreError::Malformed { .. }) => None,
        result => result?,
    };
    let keys = match pending {
        Some(pending) if pending.secret_hash == secret_hash || is_unfinished(&pending.keys) => pending.keys,
        _ => NodeKeys::generate(&mut rand::rng()),
    };
    state_directory.save_file(PENDING_KEYS_FILE, &PendingKeys { secret_hash, keys: keys.clone() })?;
    Ok(keys)
}
