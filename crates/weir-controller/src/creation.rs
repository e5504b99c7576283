//! Creates a network, or a new database for one.

use weir_directory::StateDirectory;

use crate::{
    config::ControllerConfig,
    controller::{Controller, LOCAL_ACTOR},
    database::{Database, check_database_setting},
    error::Error,
    key_file::{FILE_NAME, KeyFile},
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
        Self::create_network_with(config, state_directory, addresses, || Ok(())).await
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
        Database::create(&config, &state_directory).await
    }

    /// `save_admin` runs once `network-key` exists. If it or the commit fails, no network has been created.
    pub(crate) async fn create_network_with(
        config: ControllerConfig,
        state_directory: StateDirectory,
        addresses: Vec<String>,
        save_admin: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Self, Error> {
        check_addresses(&addresses).map_err(Error::InvalidConfig)?;
        match KeyFile::load(&state_directory) {
            Err(Error::NoNetwork(_)) => {}
            result => {
                return Err(result.err().unwrap_or(Error::NetworkExists(state_directory.path().display().to_string())));
            }
        }
        config.validate()?;
        Database::create(&config, &state_directory).await?;
        let key_file = KeyFile::generate(addresses);
        let controller = match Self::connect(config, state_directory, key_file.clone()).await {
            Err(Error::WrongNetwork) => return Err(Error::NetworkExists("the database".into())),
            result => result?,
        };
        let record_init = |transaction: &mut Transaction<'_>| {
            transaction.record_audit("init", "", key_file.authority.controllers.join(" "));
            Ok(())
        };
        let save_network = async {
            key_file.save(&controller.state_directory)?;
            save_admin()?;
            controller.write(LOCAL_ACTOR, WriteMode::Command, record_init).await
        };
        if let Err(error) = save_network.await {
            // A commit may have lost only its reply.
            if !controller.load_directory().await.is_ok_and(|directory| directory.version() > 0) {
                let _ = std::fs::remove_file(controller.state_directory.path().join(FILE_NAME));
                return Err(error);
            }
        }
        Ok(controller)
    }
}
