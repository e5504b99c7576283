//! Checks the name of `add-admin --offline`, which must also work without a controller or a database.

use std::{fs, time::Duration};

use tokio::time::timeout;
use weir_directory::{Directory, KeyChain, Name, Scope, StateDirectory};

use super::{authentication::check_admin_name, command::AdminContext};
use crate::{
    config::DatabaseLocation,
    database::{Database, SQLITE_FILE},
    error::Error,
    key_file::KeyFile,
    records::{Subject, load_newest_subject},
    recovery::DIRECTORY_COPY_FILE,
    signed_state::load_snapshot,
    snapshot::Snapshot,
};

const DATABASE_TIMEOUT: Duration = Duration::from_secs(30);

/// Refuses a name whose credential the controller would refuse. Without the database, it uses the replica's copy of the
/// directory, which lacks the technicians who are only invited.
pub(super) async fn check_offline_name(context: &AdminContext, name: &Name) -> Result<(), Error> {
    let key_file = KeyFile::load(&context.state_directory)?;
    let copy = load_copied_snapshot(&context.state_directory, &key_file);
    let copy = copy.unwrap_or_else(|| Snapshot::create_empty(&key_file));
    let stored = timeout(DATABASE_TIMEOUT, load_stored_state(context, &key_file, name)).await;
    match stored.unwrap_or(Err(sqlx::Error::Io(std::io::ErrorKind::TimedOut.into()).into())) {
        Ok((stored, subject)) => {
            // A restored database is behind the copy until the controller starts.
            let newest = std::cmp::max_by_key(copy, stored, |snapshot| snapshot.directory.version());
            check_admin_name(&newest.contents, name, subject.as_ref())?;
        }
        Err(error) => {
            check_admin_name(&copy.contents, name, None)?;
            eprintln!("The credential is refused if {name:?} is a technician or a node, which is not known: {error}");
        }
    }
    Ok(())
}

fn load_copied_snapshot(state_directory: &StateDirectory, key_file: &KeyFile) -> Option<Snapshot> {
    let update = state_directory.load_update(DIRECTORY_COPY_FILE).ok()??;
    let root = KeyChain::new(key_file.authority.chain().root());
    let directory = Directory::apply_update(None, &root, Scope::Full, update).ok()?;
    Some(Snapshot::new(key_file.authority.clone(), directory, key_file, None))
}

/// Neither creates nor migrates the database, whose replicas may run as another user or be of an earlier release.
async fn load_stored_state(
    AdminContext { controller: config, state_directory, .. }: &AdminContext,
    key_file: &KeyFile,
    name: &Name,
) -> Result<(Snapshot, Option<Subject>), Error> {
    if let DatabaseLocation::Sqlite(path) = config.locate_database()? {
        let path = path.unwrap_or(state_directory.path().join(SQLITE_FILE));
        fs::metadata(&path).map_err(Error::from_io(format!("cannot access {}", path.display())))?;
    }
    let database = Database::connect(config, state_directory).await?;
    let load_rows = async {
        let mut connection = database.pool.acquire().await?;
        Ok((load_snapshot(&mut connection, key_file).await?, load_newest_subject(&mut connection, name).await?))
    };
    let result = load_rows.await;
    database.pool.close().await;
    result
}
