//! Creates a network.

use weir_directory::StateDirectory;

use crate::{
    config::ControllerConfig,
    controller::{Controller, LOCAL_ACTOR},
    error::Error,
    key_file::KeyFile,
    topology::check_addresses,
};

impl Controller {
    /// Creates a network whose controllers nodes reach at `addresses`, each a `HOST:PORT`.
    pub async fn create_network(
        config: ControllerConfig,
        state_directory: StateDirectory,
        addresses: Vec<String>,
    ) -> Result<Self, Error> {
        check_addresses(&addresses).map_err(Error::InvalidConfig)?;
        match KeyFile::load(&state_directory) {
            Err(Error::NoNetwork(_)) => {}
            result => {
                return Err(result.err().unwrap_or(Error::NetworkExists(state_directory.path().display().to_string())));
            }
        }
        let key_file = KeyFile::generate(addresses);
        let controller = match Self::connect(config, state_directory, key_file.clone()).await {
            Err(Error::WrongNetwork) => return Err(Error::NetworkExists("the database".into())),
            result => result?,
        };
        let mut transaction = controller.begin_transaction(LOCAL_ACTOR).await?;
        transaction.record_audit("init", "", key_file.authority.controllers.join(" "));
        transaction.require_signature();
        key_file.save(&controller.state_directory)?;
        transaction.commit().await?;
        Ok(controller)
    }
}
