//! Checks the name of `add-admin --offline`, which must also work without a controller or a database.

use std::{fs, time::Duration};

use tokio::time::timeout;
use weir_directory::{LogFile, Name, StateDirectory};
use weir_enrollment::api::Refusal;
use weir_transport::Dialer;

use super::{
    AdminCredential,
    api::{ADMIN_PATH, AdminRequest},
    authentication::check_admin_name,
};
use crate::{
    config::{ControllerConfig, DatabaseLocation},
    controller::load_stored_snapshot,
    database::SQLITE_FILE,
    error::Error,
    key_file::KeyFile,
    snapshot::{Replay, Snapshot},
};

const FIRST_USE_TIMEOUT: Duration = Duration::from_secs(5);
const DATABASE_TIMEOUT: Duration = Duration::from_secs(30);

/// Refuses a name whose credential the controller would refuse. Without the database, it uses the replica's copy of the
/// log.
pub(super) async fn check_offline_name(
    config: &ControllerConfig,
    state_directory: &StateDirectory,
    name: &Name,
) -> Result<(), Error> {
    let key_file = KeyFile::load(state_directory)?;
    let copy = load_copied_snapshot(state_directory, &key_file);
    let load_database = async {
        if let DatabaseLocation::Sqlite(path) = config.locate_database()? {
            let path = path.unwrap_or(state_directory.path().join(SQLITE_FILE));
            fs::metadata(&path).map_err(Error::from_io(format!("cannot access {}", path.display())))?;
        }
        load_stored_snapshot(config, state_directory, &key_file).await
    };
    let stored = timeout(DATABASE_TIMEOUT, load_database).await;
    match stored.unwrap_or(Err(sqlx::Error::Io(std::io::ErrorKind::TimedOut.into()).into())) {
        // A restored database is behind the copy until the controller starts.
        Ok(stored) => check_admin_name(&std::cmp::max_by_key(copy, stored, Snapshot::version), name)?,
        Err(error) => {
            check_admin_name(&copy, name)?;
            eprintln!("The database cannot tell whether {name:?} is in use: {error}");
        }
    }
    Ok(())
}

/// Presents `credential` to a controller, which checks its name and revokes the name's earlier credential.
pub(super) async fn activate_credential(credential: &AdminCredential, dialer: &Dialer) -> Result<(), Error> {
    let request = credential.post_request(dialer, ADMIN_PATH, &AdminRequest::ListNodes);
    match timeout(FIRST_USE_TIMEOUT, request).await {
        Ok(Ok(_)) => {}
        Ok(Err(error @ weir_enrollment::Error::Refused(Refusal::InvalidRequest(_)))) => return Err(error.into()),
        _ => eprintln!(
            "No controller has accepted the credential yet. Its first use revokes any earlier one of {:?}, and is refused \
             if that is the name of a technician or a node.",
            credential.certificate.body.name
        ),
    }
    Ok(())
}

/// Returns the state of as much of the copy as can be read.
fn load_copied_snapshot(state_directory: &StateDirectory, key_file: &KeyFile) -> Snapshot {
    let mut replay = Replay::new(&Snapshot::create_empty(key_file), key_file);
    if let Ok(file) = LogFile::open_read_only(state_directory) {
        while let Ok(blocks) = file.read_blocks(replay.position.sequence)
            && !blocks.is_empty()
            && blocks.iter().all(|block| replay.apply_block(block, key_file).is_ok())
        {}
    }
    replay.snapshot
}
