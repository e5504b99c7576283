//! Creates a network, or a new database for one.

use std::fs;

use weir_directory::{Authority, StateDirectory};

use crate::{
    config::ControllerConfig,
    controller::{Controller, LOCAL_ACTOR, load_stored_snapshot},
    database::{Database, check_database_setting},
    error::Error,
    key_file::{FILE_NAME, KeyFile, STAGED_FILE_NAME},
    topology::check_addresses,
    transaction::{Transaction, WriteMode},
};

impl Controller {
    /// Creates a network whose controllers nodes reach at `addresses`, each a `HOST:PORT`.
    pub async fn create_network(
        config: ControllerConfig,
        state_directory: StateDirectory,
        addresses: Vec<String>,
    ) -> Result<Self, Error> {
        Self::create_network_with(config, state_directory, addresses, |_| Ok(())).await
    }

    /// Creates an empty database for the network of `network-key`. A controller that starts on it waits for the relays'
    /// copies of the log. Returns [`Error::NetworkExists`] if the database has a network.
    pub async fn create_recovery_database(
        config: ControllerConfig,
        state_directory: StateDirectory,
    ) -> Result<(), Error> {
        config.validate()?;
        check_database_setting(&config, &state_directory)?;
        KeyFile::load(&state_directory)?;
        // An existing database is not migrated, since replicas of an earlier release may be using it.
        let stored = Database::connect(&config, &state_directory).await?;
        let mut has_network = false;
        for statement in ["SELECT 1 FROM log_blocks", "SELECT 1 FROM signed_state"] {
            has_network |= matches!(sqlx::query(statement).fetch_optional(&stored.pool).await, Ok(Some(_)));
        }
        stored.pool.close().await;
        if has_network {
            return Err(Error::NetworkExists("the database".into()));
        }
        Database::create(&config, &state_directory).await?;
        Database::prepare_for_dump(&config, &state_directory).await
    }

    /// `save_admin` runs before the commit, and the key becomes `network-key` after it. So a call that has failed or was
    /// killed can be repeated, and never replaces the key of a network that may have run.
    pub(crate) async fn create_network_with(
        config: ControllerConfig,
        state_directory: StateDirectory,
        addresses: Vec<String>,
        save_admin: impl FnOnce(&Authority) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        check_addresses(&addresses).map_err(Error::InvalidConfig)?;
        let directory = state_directory.path().to_owned();
        if directory.join(FILE_NAME).symlink_metadata().is_ok() {
            return Err(Error::NetworkExists(directory.display().to_string()));
        }
        config.validate()?;
        Database::create(&config, &state_directory).await?;
        let mut key_file =
            state_directory.load_file(STAGED_FILE_NAME)?.unwrap_or_else(|| KeyFile::generate(Vec::new()));
        let staged_addresses = std::mem::replace(&mut key_file.authority.controllers, addresses.clone());
        let is_committed = match load_stored_snapshot(&config, &state_directory, &key_file).await {
            Err(Error::WrongNetwork) => return Err(Error::NetworkExists("the database".into())),
            result => result?.directory.version() > 0,
        };
        if is_committed && staged_addresses != addresses {
            let addresses = staged_addresses.join(" --address ");
            let message =
                format!("an interrupted `init` has created the network; repeat it with --address {addresses}");
            return Err(Error::InvalidConfig(message));
        }
        state_directory.save_file(STAGED_FILE_NAME, &key_file)?;
        save_admin(&key_file.authority)?;
        let controller = Self::connect(config, state_directory, key_file).await?;
        let record_init = |transaction: &mut Transaction<'_>| {
            transaction.record_audit("init", "", addresses.join(" "));
            Ok(())
        };
        // A commit may have lost only its reply.
        if !is_committed
            && let Err(error) = controller.write(LOCAL_ACTOR, WriteMode::Command, record_init).await
            && !controller.load_directory().await.is_ok_and(|directory| directory.version() > 0)
        {
            return Err(error);
        }
        fs::rename(directory.join(STAGED_FILE_NAME), directory.join(FILE_NAME))
            .and_then(|()| fs::File::open(&directory)?.sync_all())
            .map_err(Error::from_io(format!("cannot create {FILE_NAME} in {}", directory.display())))?;
        Ok(controller)
    }
}
