//! The background work that every enrolled node does: renewing its credential and keeping its directory current.

use std::{path::PathBuf, sync::Arc, time::Duration};

use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::Instant,
};
use weir_directory::{
    Directory, DirectoryError, Endorsement, Identity, Name, NodeReport, PublicKeys, Role, Scope, SessionSummary,
    Signed, StateDirectory, StoreError,
};
use weir_enrollment::{
    Error, LogCopy, RenewalState,
    api::{REPORT_INTERVAL, Refusal, ReportRequest, ReportedState},
    fetch_endorsement, get_unix_seconds, poll_directory, send_report,
};
use weir_transport::Dialer;

use crate::directory_cache::DirectoryCache;

/// A poll's reply is the only sign that its connection works, so this bounds how late a revocation can arrive.
const POLL_WAIT: Duration = Duration::from_secs(2);
/// A controller that has answered no poll for this long counts as unreachable.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(8);
/// A controller that has just started waits 3 s for the relays to report their directories.
const MAX_POLL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The first retries come soon, because the controller may only just be starting too.
const MIN_POLL_RETRY_DELAY: Duration = Duration::from_millis(125);
/// A client accepts an endorsement for at least 20 s.
const ENDORSEMENT_INTERVAL: Duration = Duration::from_secs(3);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Each session delays the next list by this much, which holds the lists to about 15 kB/s up to the maximum interval.
const SESSION_REPORT_COST: Duration = Duration::from_millis(5);
const MAX_SESSION_REPORT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{} holds no identity; run `weir enroll`", .0.display())]
    NotEnrolled(PathBuf),
    #[error("{} holds the identity of a {actual}, not of a {expected}", path.display())]
    WrongRole { path: PathBuf, expected: Role, actual: Role },
    #[error("there is no cached directory, and none could be fetched: {0}")]
    NoDirectory(String),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Listen(#[from] weir_transport::ListenError),
    #[error("cannot start a worker thread: {0}")]
    Thread(std::io::Error),
}

/// A node's identity and directory, and the tasks that maintain them. Dropping it stops the tasks.
pub struct NodeState {
    pub identity: watch::Receiver<Arc<Identity>>,
    /// The node publishes each directory that it adopts here, and it is saved.
    pub directory: watch::Sender<Option<Arc<Directory>>>,
    /// Notified when the network refuses the credential as outdated.
    pub renew_now: Arc<Notify>,
    pub renewal: Arc<RenewalState>,
    pub tasks: JoinSet<()>,
    identities: watch::Sender<Arc<Identity>>,
    cache: Option<DirectoryCache>,
}

impl NodeState {
    pub fn load(state_directory: &StateDirectory, role: Role, dialer: &Dialer) -> Result<Self, StartError> {
        dialer.set_state_directory(state_directory);
        let path = state_directory.path().to_owned();
        let identity = state_directory.load_identity()?.ok_or_else(|| StartError::NotEnrolled(path.clone()))?;
        if identity.credential().role != role {
            return Err(StartError::WrongRole { path, expected: role, actual: identity.credential().role });
        }
        // The directory is a cache, so a damaged one is fetched again.
        let directory = state_directory.load_directory(&identity).unwrap_or_else(|error| {
            tracing::warn!(event = "directory_cache_ignored", %error);
            None
        });
        let cache =
            DirectoryCache::new(state_directory.clone(), role, directory.as_ref().map_or(0, Directory::version));
        let mut state = Self::from_parts(Arc::new(identity), directory.map(Arc::new), Some(cache.clone()));
        state.tasks.spawn(weir_enrollment::run_observed_renewal(
            dialer.clone(),
            state_directory.clone(),
            state.identities.clone(),
            state.renew_now.clone(),
            state.renewal.clone(),
        ));
        state.tasks.spawn(cache.save_changes(state.directory.subscribe()));
        if role != Role::Client {
            let (identity, directories) = (state.identity.clone(), state.directory.subscribe());
            state.tasks.spawn(renew_after_rotations(identity, directories, state.renew_now.clone()));
        }
        Ok(state)
    }

    /// For a node that keeps nothing on disk and does not renew.
    pub fn from_memory(identity: Arc<Identity>, directory: Arc<Directory>) -> Self {
        Self::from_parts(identity, Some(directory), None)
    }

    /// Publishes an identity that `weir enroll` has saved in `state_directory` since this node started.
    pub fn reload_identity(&self, state_directory: &StateDirectory) {
        weir_enrollment::publish_stored_identity(state_directory, &self.identities);
    }

    fn from_parts(identity: Arc<Identity>, directory: Option<Arc<Directory>>, cache: Option<DirectoryCache>) -> Self {
        let (identities, identity) = watch::channel(identity);
        Self {
            identity,
            identities,
            renewal: Arc::default(),
            directory: watch::Sender::new(directory),
            renew_now: Arc::default(),
            tasks: JoinSet::new(),
            cache,
        }
    }
}

/// Sends `directory` to [`NodeState::directory`] if it is newer.
pub fn publish_directory(sender: &watch::Sender<Option<Arc<Directory>>>, directory: &Arc<Directory>) {
    let is_older = |held: &Option<Arc<Directory>>| held.as_ref().is_none_or(|it| it.version() < directory.version());
    // The first check avoids the write lock, and the second covers a concurrent publisher.
    if is_older(&sender.borrow()) {
        sender.send_if_modified(|held| is_older(held).then(|| *held = Some(directory.clone())).is_some());
    }
}

/// Clients spread their renewals over minutes. Relays and connectors are few, and a retirement that found one with its
/// old credential would close its links. They also renew to store a new controller address, which must outlast a
/// directory with a mistyped one.
async fn renew_after_rotations(
    identity: watch::Receiver<Arc<Identity>>,
    mut directories: watch::Receiver<Option<Arc<Directory>>>,
    renew_now: Arc<Notify>,
) {
    while directories.changed().await.is_ok() {
        let (identity, Some(directory)) = (identity.borrow().clone(), directories.borrow().clone()) else { continue };
        if directory.head().chain.newest_index() > identity.signed_credential.key_index
            || directory.head().controllers.iter().any(|address| !identity.controllers.contains(address))
        {
            renew_now.notify_one();
        }
    }
}

/// A relay's or connector's dealings with the controllers.
#[derive(Clone)]
pub struct ControlPlane {
    dialer: Dialer,
    identity: watch::Receiver<Arc<Identity>>,
    /// Those that the node started with. Keys of a later enrollment take effect at the next start.
    keys: PublicKeys,
    directories: watch::Receiver<Option<Arc<Directory>>>,
    cache: Option<DirectoryCache>,
    /// A relay's copy of the controllers' log.
    log: Option<LogCopy>,
    contact: watch::Sender<Contact>,
}

/// The result of the last poll.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Contact {
    Unreachable,
    Confirmed,
    /// It stays until a controller accepts the node, because an outage says nothing about the credential.
    Refused,
}

impl ControlPlane {
    pub fn new(state: &NodeState, dialer: Dialer) -> Self {
        let is_relay = state.identity.borrow().credential().role == Role::Relay;
        Self {
            log: state.cache.as_ref().filter(|_| is_relay).map(|cache| LogCopy::new(cache.state_directory.clone())),
            dialer,
            identity: state.identity.clone(),
            keys: state.identity.borrow().credential().keys,
            directories: state.directory.subscribe(),
            cache: state.cache.clone(),
            contact: watch::Sender::new(Contact::Unreachable),
        }
    }

    /// Returns whether a node that has caught up is still part of the network: its directory is valid and admits it,
    /// no controller refuses it, and a controller or a relay would tell it of a change.
    pub fn is_member(&self, has_relay_link: bool) -> bool {
        let (identity, now) = (self.identity.borrow(), get_unix_seconds());
        let is_admitted = self.directories.borrow().as_ref().is_some_and(|directory| {
            now < directory.head().expires_at && directory.admit_verified(&identity.signed_credential, now).is_ok()
        });
        let has_contact = match *self.contact.borrow() {
            Contact::Unreachable => has_relay_link,
            contact => contact == Contact::Confirmed,
        };
        is_admitted && has_contact && identity.credential().keys == self.keys
    }

    /// Returns once `weir enroll` has replaced the keys that the node started with. That revokes them, so the identity
    /// file is read only while the node is no member.
    pub async fn wait_for_new_keys(&self, state: &NodeState) {
        while self.identity.borrow().credential().keys == self.keys {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            if let Some(cache) = self.cache.as_ref().filter(|_| !self.is_member(true)) {
                state.reload_identity(&cache.state_directory);
            }
        }
    }

    /// Writes the newest directory if it is not on disk yet. A node calls it before it exits.
    pub async fn flush_directory(&self) {
        let directory = self.directories.borrow().clone();
        if let Some((cache, directory)) = self.cache.as_ref().zip(directory) {
            cache.save_with_timeout(directory).await;
        }
    }

    /// Long-polls the controller forever. `adopt` gets each verified answer, where `None` confirms the current directory, and
    /// returns the node's directory afterwards.
    pub async fn follow_controller<Adopt>(self, adopt: impl Fn(Option<Arc<Directory>>) -> Adopt)
    where
        Adopt: Future<Output = Result<Option<Arc<Directory>>, DirectoryError>>,
    {
        let mut adopted = None;
        let (mut wait, mut retry_delay) = (Duration::ZERO, MIN_POLL_RETRY_DELAY);
        loop {
            let published = self.directories.borrow().clone();
            let current = [adopted.clone(), published]
                .into_iter()
                .flatten()
                .max_by_key(|directory: &Arc<Directory>| directory.version());
            let result = match self.fetch_directory(current.as_deref(), wait).await {
                Ok(directory) => adopt(directory).await.map_err(Error::from),
                Err(error) => Err(error),
            };
            match result {
                Ok(directory) => {
                    self.contact.send_replace(Contact::Confirmed);
                    (adopted, wait, retry_delay) = (directory, POLL_WAIT, MIN_POLL_RETRY_DELAY);
                }
                Err(error) => {
                    self.record_poll_failure(&error, retry_delay == MIN_POLL_RETRY_DELAY);
                    tokio::time::sleep(retry_delay).await;
                    (wait, retry_delay) = (Duration::ZERO, (2 * retry_delay).min(MAX_POLL_RETRY_DELAY));
                }
            }
        }
    }

    /// Passes a new endorsement of this connector to `adopt` at an interval, forever.
    pub async fn renew_endorsements(self, adopt: impl Fn(Signed<Endorsement>)) {
        let mut contact = self.contact.subscribe();
        // The poll logs an unreachable controller, and finds out when one is back.
        while contact.wait_for(|it| *it == Contact::Confirmed).await.is_ok() {
            let (identity, directory) = (self.identity.borrow().clone(), self.directories.borrow().clone());
            fetch_endorsement(&self.dialer, &identity, directory.as_deref()).await.into_iter().for_each(&adopt);
            tokio::time::sleep(ENDORSEMENT_INTERVAL).await;
        }
    }

    /// Reports to a controller forever: at once when the node's health changes, and otherwise at an interval. It ends
    /// when `get_report` returns `None`.
    pub async fn send_reports<Report, Sessions>(
        self,
        get_report: impl Fn() -> Report,
        get_sessions: impl Fn() -> Sessions,
    ) where
        Report: Future<Output = Option<NodeReport>>,
        Sessions: Future<Output = Option<Vec<SessionSummary>>>,
    {
        let version: Name = env!("CARGO_PKG_VERSION").parse().expect("a version has only the characters of a name");
        let (mut last_health, mut report_at, mut sessions_at) = (None, Instant::now(), Instant::now());
        loop {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            let (Some(mut report), now) = (get_report().await, Instant::now()) else { return };
            report.is_synchronized &= self.is_member(true);
            let health = Some((
                report.is_synchronized,
                report.is_accepting,
                report.linked_relay_count > 0,
                report.services.clone(),
                report.address_probes.clone(),
            ));
            if health == last_health && now + HEALTH_CHECK_INTERVAL < report_at {
                continue;
            }
            let sessions = if now >= sessions_at { get_sessions().await } else { None };
            let sessions_delay = sessions
                .as_ref()
                .map(|list| (SESSION_REPORT_COST * list.len() as u32).min(MAX_SESSION_REPORT_INTERVAL));
            let (identity, directory) = (self.identity.borrow().clone(), self.directories.borrow().clone());
            let directory_version = directory.as_ref().map_or(0, |directory| directory.version());
            let request = ReportRequest {
                state: ReportedState { version: version.clone(), directory_version, report },
                sessions,
            };
            // The poll logs an unreachable controller, and a report that fails is repeated after the interval.
            if send_report(&self.dialer, &identity, directory.as_deref(), &request).await.is_ok() {
                sessions_at = sessions_delay.map_or(sessions_at, |delay| now + delay);
            }
            (last_health, report_at) = (health, now + REPORT_INTERVAL);
        }
    }

    /// Saves a directory before it returns it. Every change enters the network here, so none is enforced or passed on
    /// while a crash of every node could lose it.
    async fn fetch_directory(
        &self,
        current: Option<&Directory>,
        wait: Duration,
    ) -> Result<Option<Arc<Directory>>, Error> {
        let identity = self.identity.borrow().clone();
        let mut poll = std::pin::pin!(poll_directory(&self.dialer, &identity, current, self.log.as_ref(), wait));
        let update = match tokio::time::timeout(CONTACT_TIMEOUT, &mut poll).await {
            Ok(result) => result?,
            Err(_) => {
                if *self.contact.borrow() == Contact::Confirmed {
                    self.contact.send_replace(Contact::Unreachable);
                }
                poll.await?
            }
        };
        let directory =
            match update.map(|update| Directory::apply_update(current, &identity.chain, Scope::Full, update)) {
                None | Some(Err(DirectoryError::NotNewer { .. })) => return Ok(None),
                Some(result) => Arc::new(result?),
            };
        if let Some(cache) = &self.cache {
            cache.save_with_timeout(directory.clone()).await;
        }
        Ok(Some(directory))
    }

    fn record_poll_failure(&self, error: &Error, is_first: bool) {
        if let Error::Refused(Refusal::Admission(_)) = error {
            if self.contact.send_replace(Contact::Refused) != Contact::Refused {
                tracing::error!(event = "node_refused", %error);
            }
        } else if let Error::Directory(DirectoryError::UpgradeRequired(_)) = error {
            // The node misses every later revocation, so it must not look healthy.
            if self.contact.send_replace(Contact::Refused) != Contact::Refused {
                tracing::error!(event = "directory_refused", %error);
            }
        } else if *self.contact.borrow() != Contact::Refused {
            self.contact.send_replace(Contact::Unreachable);
            if is_first {
                tracing::info!(event = "controller_unreachable", %error);
            }
        }
    }
}
