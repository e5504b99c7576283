//! The background work that every enrolled node does: renewing its credential and keeping its directory current.

use std::{path::PathBuf, sync::Arc, time::Duration};

use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
};
use weir_directory::{Directory, DirectoryError, Identity, Role, StateDirectory, StoreError, Update};
use weir_transport::Dialer;

const POLL_WAIT: Duration = Duration::from_secs(25);
/// A controller that has just started waits 3 s for the relays to report their directories.
const MAX_POLL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The first retries come soon, because the controller may only just be starting too.
const MIN_POLL_RETRY_DELAY: Duration = Duration::from_millis(125);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{} holds no identity; run `weir enroll TOKEN`", .0.display())]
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
    pub tasks: JoinSet<()>,
}

impl NodeState {
    pub fn load(state_directory: &StateDirectory, role: Role, dialer: &Dialer) -> Result<Self, StartError> {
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
        let (identities, identity) = watch::channel(Arc::new(identity));
        let mut state = Self::from_parts(identity, directory.map(Arc::new));
        let renewal =
            weir_enrollment::run_renewal(dialer.clone(), state_directory.clone(), identities, state.renew_now.clone());
        state.tasks.spawn(renewal);
        state.tasks.spawn(save_directories(state_directory.clone(), state.directory.subscribe()));
        if role != Role::Client {
            let (identity, directories) = (state.identity.clone(), state.directory.subscribe());
            state.tasks.spawn(renew_after_rotations(identity, directories, state.renew_now.clone()));
        }
        Ok(state)
    }

    /// For a node that keeps nothing on disk and does not renew.
    pub fn from_memory(identity: Arc<Identity>, directory: Arc<Directory>) -> Self {
        Self::from_parts(watch::channel(identity).1, Some(directory))
    }

    fn from_parts(identity: watch::Receiver<Arc<Identity>>, directory: Option<Arc<Directory>>) -> Self {
        Self { identity, directory: watch::Sender::new(directory), renew_now: Arc::default(), tasks: JoinSet::new() }
    }
}

/// Sends `directory` to [`NodeState::directory`] if it is newer.
pub fn publish_directory(sender: &watch::Sender<Option<Arc<Directory>>>, directory: &Arc<Directory>) {
    if sender.borrow().as_ref().is_none_or(|held| held.version() < directory.version()) {
        sender.send_replace(Some(directory.clone()));
    }
}

async fn save_directories(state_directory: StateDirectory, mut directories: watch::Receiver<Option<Arc<Directory>>>) {
    while directories.changed().await.is_ok() {
        let Some(directory) = directories.borrow_and_update().clone() else { continue };
        let state_directory = state_directory.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || state_directory.save_directory(&directory)).await {
            tracing::warn!(event = "directory_not_saved", %error);
        }
    }
}

/// Clients spread their renewals over minutes. Relays and connectors are few, and a retirement that found one with its
/// old credential would close its links.
async fn renew_after_rotations(
    identity: watch::Receiver<Arc<Identity>>,
    mut directories: watch::Receiver<Option<Arc<Directory>>>,
    renew_now: Arc<Notify>,
) {
    while directories.changed().await.is_ok() {
        let newest_index = directories.borrow().as_ref().map_or(0, |directory| directory.head().chain.newest_index());
        if newest_index > identity.borrow().signed_credential.key_index {
            renew_now.notify_one();
        }
    }
}

/// Long-polls the controller forever. `adopt` gets each answer, where `None` confirms the current directory, and
/// returns the node's directory afterwards.
pub async fn follow_controller<Adopt>(
    dialer: Dialer,
    identity: watch::Receiver<Arc<Identity>>,
    directories: watch::Receiver<Option<Arc<Directory>>>,
    adopt: impl Fn(Option<Update>) -> Adopt,
) where
    Adopt: Future<Output = Result<Option<Arc<Directory>>, DirectoryError>>,
{
    let mut adopted = None;
    let (mut wait, mut retry_delay) = (Duration::ZERO, MIN_POLL_RETRY_DELAY);
    loop {
        let published = directories.borrow().clone();
        let current = [adopted.clone(), published]
            .into_iter()
            .flatten()
            .max_by_key(|directory: &Arc<Directory>| directory.version());
        let identity = identity.borrow().clone();
        let result = match weir_enrollment::poll_directory(&dialer, &identity, current.as_deref(), wait).await {
            Ok(update) => adopt(update).await.map_err(|error| error.to_string()),
            Err(error) => Err(error.to_string()),
        };
        match result {
            Ok(directory) => (adopted, wait, retry_delay) = (directory, POLL_WAIT, MIN_POLL_RETRY_DELAY),
            Err(error) => {
                if retry_delay == MIN_POLL_RETRY_DELAY {
                    tracing::info!(event = "controller_unreachable", error);
                }
                tokio::time::sleep(retry_delay).await;
                (wait, retry_delay) = (Duration::ZERO, (2 * retry_delay).min(MAX_POLL_RETRY_DELAY));
            }
        }
    }
}
