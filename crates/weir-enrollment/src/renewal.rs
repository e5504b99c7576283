//! Keeps a node's credential fresh.

use std::{sync::Arc, time::Duration};

use rand::RngExt;
use tokio::{
    sync::{Notify, watch},
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};
use weir_directory::{
    Credential, Directory, DirectoryError, Identity, KeyChain, NodeKeys, Role, StateDirectory, StoreError, UnixSeconds,
};
use weir_transport::Dialer;

use crate::{
    Client, Error, PackedUpdate,
    api::{Grant, RENEW_PATH, RenewRequest},
    get_unix_seconds,
};

/// Holds the credential's `issued_at` and the local clock's reading when it arrived.
const RECEIPT_FILE: &str = "renewal";
/// Holds [`Grant::sealed_session`].
const SESSION_FILE: &str = "login-session";
/// Exists after a delta did not apply, since a restoration has lost the cached directory.
const LOST_DIRECTORY_FILE: &str = "directory-lost";
const RENEW_TIMEOUT: Duration = Duration::from_secs(30);
/// How often the clock and the cached directory are checked. It spreads the renewals after a key rotation.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(300);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
const MIN_REQUESTED_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Bounds the request rate of a node that is refused by relays however often it renews.
const MAX_REQUESTED_RETRY_DELAY: Duration = Duration::from_secs(15);
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_FALLBACK_ADDRESS_COUNT: usize = 8;

/// Spaces requested renewals. The delay grows only while they follow each other and bring no newer signing key.
#[derive(Default)]
struct RequestLimiter {
    last_attempt: Option<(Instant, Duration)>,
}

impl RequestLimiter {
    /// Returns the delay before the next requested renewal.
    fn record_attempt(&mut self, now: Instant, has_new_key: bool) -> Duration {
        let recent = self.last_attempt.filter(|&(time, _)| !has_new_key && now - time < 2 * MAX_REQUESTED_RETRY_DELAY);
        let delay = recent.map_or(MIN_REQUESTED_RETRY_DELAY, |(_, delay)| (2 * delay).min(MAX_REQUESTED_RETRY_DELAY));
        self.last_attempt = Some((now, delay));
        delay
    }
}

/// What a node shares with its renewal task.
#[derive(Debug, Default)]
pub struct RenewalState {
    /// A request to the controllers is in progress.
    pub is_renewing: watch::Sender<bool>,
    /// `HOST:PORT` of the controllers in a newer directory than the cached one.
    pub controllers: watch::Sender<Vec<String>>,
}

/// Renews the identity in `state_directory` and publishes each new one through `identities`. It never returns.
///
/// Renewal is due after 40 to 60% of the credential's lifetime, when the cached directory shows a newer signing key or
/// is a client's and has expired, and when `renew_now` is notified. An identity that `weir enroll` has replaced on disk
/// is published too.
pub async fn run_renewal(
    dialer: Dialer,
    state_directory: StateDirectory,
    identities: watch::Sender<Arc<Identity>>,
    renew_now: Arc<Notify>,
) {
    run_observed_renewal(dialer, state_directory, identities, renew_now, Arc::default()).await;
}

/// Like [`run_renewal`], for a node that follows it through `state`.
pub async fn run_observed_renewal(
    dialer: Dialer,
    state_directory: StateDirectory,
    identities: watch::Sender<Arc<Identity>>,
    renew_now: Arc<Notify>,
    state: Arc<RenewalState>,
) {
    let due_fraction = rand::rng().random_range(0.4..0.6);
    let mut is_requested = false;
    let mut retry_delay = MIN_RETRY_DELAY;
    let mut request_limiter = RequestLimiter::default();
    let mut save_retries = JoinSet::new();
    loop {
        let identity = publish_stored_identity(&state_directory, &identities);
        let directory = state_directory.load_directory(&identity).ok().flatten();
        let credential = identity.credential();
        let lifetime = Duration::from_secs(credential.expires_at.saturating_sub(credential.issued_at));
        let received_at = load_receipt_time(&state_directory, credential);
        let signed_at = directory.as_ref().map_or(0, |directory| directory.head().issued_at);
        let age = estimate_age(credential.issued_at, signed_at, received_at, get_unix_seconds());
        // Relays can withhold directories from a client, and a renewal brings one.
        let is_outdated = credential.role == Role::Client
            && directory.as_ref().is_some_and(|held| credential.issued_at + age.as_secs() >= held.head().expires_at);
        let is_rotated = directory.is_some_and(|held| held.head().chain.newest_index() > identity.chain.newest_index());

        let mut delay = (lifetime / 10).clamp(MIN_RETRY_DELAY, MAX_CHECK_INTERVAL);
        let mut earliest_request = Instant::now();
        if is_requested || is_rotated || is_outdated || age >= lifetime.mul_f64(due_fraction) {
            let controllers = state.controllers.borrow().clone();
            state.is_renewing.send_replace(true);
            match request_renewal(&dialer, &state_directory, &identity, controllers).await {
                Ok(renewal) => {
                    save_retries.shutdown().await;
                    let result = renewal.adopt_identity(&identities).await;
                    tracing::info!(event = "credential_renewed", expires_at = renewal.identity.credential().expires_at);
                    if let Err(error) = result {
                        tracing::error!(event = "credential_not_saved", %error);
                        save_retries.spawn(renewal.repeat_save());
                    }
                    (is_requested, retry_delay) = (false, MIN_RETRY_DELAY);
                }
                Err(error) => {
                    tracing::warn!(event = "renewal_failed", %error);
                    delay = delay.min(retry_delay);
                    retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
                }
            }
            state.is_renewing.send_replace(false);
            let has_new_key = identities.borrow().signed_credential.key_index != identity.signed_credential.key_index;
            let request_delay = request_limiter.record_attempt(Instant::now(), has_new_key);
            earliest_request = Instant::now() + add_jitter(delay.min(request_delay));
        }
        tokio::select! {
            () = sleep(add_jitter(delay)) => {}
            () = renew_now.notified() => {
                is_requested = true;
                sleep_until(earliest_request).await;
            }
        }
    }
}

/// Renews the identity in `state_directory` once, and saves the result.
pub async fn renew_identity(dialer: &Dialer, state_directory: &StateDirectory) -> Result<Identity, Error> {
    request_renewal(dialer, state_directory, &require_identity(state_directory)?, Vec::new()).await?.save_files().await
}

/// Tries `controllers` before those that `identity` and the cached directory name.
async fn request_renewal(
    dialer: &Dialer,
    state_directory: &StateDirectory,
    identity: &Identity,
    controllers: Vec<String>,
) -> Result<Renewal, Error> {
    let directory = state_directory.load_directory(identity).ok().flatten();
    let is_lost = state_directory.path().join(LOST_DIRECTORY_FILE).exists();
    let held_version = directory.as_ref().filter(|_| !is_lost).map_or(0, Directory::version);
    let mut client = Client::for_node(dialer, identity, directory.as_ref());
    client.addresses.retain(|address| !controllers.contains(address));
    client.addresses.splice(..0, controllers);
    let request = RenewRequest { held_version, sealed_session: state_directory.load_file(SESSION_FILE).ok().flatten() };
    let (mut grant, address) = client.send_observed_request(RENEW_PATH, &request, RENEW_TIMEOUT, &|| ()).await?;
    add_fallback_addresses(&mut grant, &identity.controllers, &address);
    Ok(Renewal::new(state_directory, identity.keys.clone(), grant))
}

/// Keeps `reply_address` and the node's `previous` addresses, unless `grant` has `reply_address` and no new address.
/// A new address may be mistyped, and the node must still be able to receive the correction.
pub(crate) fn add_fallback_addresses(grant: &mut Grant, previous: &[String], reply_address: &String) {
    if grant.controllers.contains(reply_address) && grant.controllers.iter().all(|it| previous.contains(it)) {
        return;
    }
    let addresses = std::iter::once(reply_address).chain(previous.iter().filter(|address| *address != reply_address));
    let fallbacks = addresses.filter(|address| !grant.controllers.contains(address)).take(MAX_FALLBACK_ADDRESS_COUNT);
    grant.controllers.extend(fallbacks.cloned().collect::<Vec<_>>());
}

/// A credential that a controller has issued, and now counts as the node's.
#[derive(Clone)]
struct Renewal {
    state_directory: StateDirectory,
    identity: Identity,
    directory: Option<PackedUpdate>,
    sealed_session: Option<Vec<u8>>,
    received_at: UnixSeconds,
}

impl Renewal {
    fn new(state_directory: &StateDirectory, keys: NodeKeys, grant: Grant) -> Self {
        let Grant { signed_credential, chain, controllers, directory, sealed_session } = grant;
        Self {
            state_directory: state_directory.clone(),
            identity: Identity { keys, signed_credential, chain, controllers },
            directory,
            sealed_session,
            received_at: get_unix_seconds(),
        }
    }

    /// Publishes the identity even if it cannot be saved, because the previous one may be retired at any time.
    async fn adopt_identity(&self, identities: &watch::Sender<Arc<Identity>>) -> Result<(), Error> {
        // A client reads the saved directory when its identity changes. Other roles need not wait for their disk.
        let is_client = self.identity.credential().role == Role::Client;
        let early_result = if is_client { Some(self.save_files().await) } else { None };
        if self.has_same_keys(&publish_stored_identity(&self.state_directory, identities)) {
            identities.send_replace(Arc::new(self.identity.clone()));
        }
        match early_result {
            Some(result) => result.map(drop),
            None => self.save_files().await.map(drop),
        }
    }

    async fn repeat_save(self) {
        while self.save_files().await.is_err() {
            sleep(SAVE_RETRY_DELAY).await;
        }
    }

    /// Returns the identity that is on disk afterwards.
    async fn save_files(&self) -> Result<Identity, Error> {
        let renewal = self.clone();
        let write_files = move || {
            // An enrollment may have replaced the identity since the request, and its keys must not be overwritten.
            let stored = require_identity(&renewal.state_directory)?;
            if !renewal.has_same_keys(&stored) {
                return Ok(stored);
            }
            save_identity_files(renewal)
        };
        let path = self.state_directory.path().into();
        spawn_blocking(write_files).await.map_err(|error| StoreError::Io { path, error: error.into() })?
    }

    fn has_same_keys(&self, other: &Identity) -> bool {
        self.identity.credential().keys == other.credential().keys
    }
}

fn require_identity(state_directory: &StateDirectory) -> Result<Identity, Error> {
    state_directory.load_identity()?.ok_or_else(|| Error::NotEnrolled { path: state_directory.path().into() })
}

pub(crate) fn save_grant(state_directory: &StateDirectory, keys: NodeKeys, grant: Grant) -> Result<Identity, Error> {
    save_identity_files(Renewal::new(state_directory, keys, grant))
}

fn save_identity_files(renewal: Renewal) -> Result<Identity, Error> {
    let Renewal { state_directory, identity, directory, sealed_session, received_at } = renewal;
    if let Some(session) = sealed_session {
        state_directory.save_file(SESSION_FILE, &session)?;
    }
    state_directory.save_identity(&identity)?;
    state_directory.save_file(RECEIPT_FILE, &(identity.credential().issued_at, received_at))?;
    if let Some(update) = directory {
        // A cached directory that fails to load is damaged, or belongs to a replaced identity's network or role.
        let (cached, root) =
            (state_directory.load_directory(&identity).ok().flatten(), KeyChain::new(identity.chain.root()));
        let scope = identity.credential().role.into();
        let _ = std::fs::remove_file(state_directory.path().join(LOST_DIRECTORY_FILE));
        match update.unpack().and_then(|update| Directory::apply_update(cached.as_ref(), &root, scope, update)) {
            Ok(directory) => state_directory.save_directory(&directory)?,
            Err(DirectoryError::NotNewer { .. }) => {}
            Err(error) if cached.is_none() => return Err(error.into()),
            Err(DirectoryError::HashMismatch) => state_directory.save_file(LOST_DIRECTORY_FILE, &())?,
            Err(error) => tracing::warn!(event = "directory_refused", %error),
        }
    }
    Ok(identity)
}

/// Publishes an identity that `weir enroll` has saved, and returns the current one. A running node keeps its role and
/// network, and unless it is a client its name, so a stored identity with others is not published.
pub fn publish_stored_identity(
    state_directory: &StateDirectory,
    identities: &watch::Sender<Arc<Identity>>,
) -> Arc<Identity> {
    let get_subject = |identity: &Identity| {
        let role = identity.credential().role;
        ((role != Role::Client).then(|| identity.name().clone()), role, identity.chain.root())
    };
    let get_issue_order = |identity: &Identity| {
        (identity.credential().generation, identity.signed_credential.key_index, identity.credential().issued_at)
    };
    let published = identities.borrow().clone();
    // The stored credential is the older one while a renewal cannot be saved.
    if let Ok(Some(stored)) = state_directory.load_identity()
        && (stored.credential().keys != published.credential().keys
            || get_issue_order(&stored) > get_issue_order(&published))
        && get_subject(&stored) == get_subject(&published)
    {
        identities.send_replace(Arc::new(stored));
    }
    identities.borrow().clone()
}

fn load_receipt_time(state_directory: &StateDirectory, credential: &Credential) -> UnixSeconds {
    match state_directory.load_file::<(UnixSeconds, UnixSeconds)>(RECEIPT_FILE) {
        Ok(Some((issued_at, received_at))) if issued_at == credential.issued_at => received_at,
        _ => credential.issued_at,
    }
}

/// Compares the local clock only with itself, so a constant error cancels and a large step causes one early renewal.
/// `signed_at`, the directory's issue time, covers a clock that has stopped.
fn estimate_age(
    issued_at: UnixSeconds,
    signed_at: UnixSeconds,
    received_at: UnixSeconds,
    now: UnixSeconds,
) -> Duration {
    Duration::from_secs(now.abs_diff(received_at).max(signed_at.saturating_sub(issued_at)))
}

fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::rng().random_range(0.5..1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_renewals_without_a_new_key_delay_a_request() {
        let (mut limiter, now) = (RequestLimiter::default(), Instant::now());
        assert_eq!(limiter.record_attempt(now, false), MIN_REQUESTED_RETRY_DELAY);
        assert_eq!((0..6).map(|_| limiter.record_attempt(now, false)).max(), Some(MAX_REQUESTED_RETRY_DELAY));
        assert_eq!(limiter.record_attempt(now, true), MIN_REQUESTED_RETRY_DELAY);
        assert_eq!(limiter.record_attempt(now + MAX_CHECK_INTERVAL, false), MIN_REQUESTED_RETRY_DELAY);
    }

    #[test]
    fn age_does_not_depend_on_the_error_of_the_local_clock() {
        let issued_at = 1_800_000_000;
        for received_at in [0, issued_at, 2 * issued_at] {
            assert_eq!(estimate_age(issued_at, issued_at - 9, received_at, received_at + 60).as_secs(), 60);
            assert_eq!(estimate_age(issued_at, issued_at + 60, received_at, received_at).as_secs(), 60);
        }
        assert_eq!(estimate_age(issued_at, 0, issued_at, 0).as_secs(), issued_at, "a reset clock makes it due");
    }
}
