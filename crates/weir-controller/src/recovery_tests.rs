//! Interleaves single polls with writes, restorations and lost copies, on a real database and real files.

use std::{collections::BTreeSet, fs, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use weir_directory::{Credential, Directory, KeyChain, LogFile, Scope, StateDirectory};
use weir_enrollment::{
    LogCopy,
    api::{HeldLog, PollReply, PollRequest, Upload},
    create_transfer,
};

use crate::{
    Controller, ControllerConfig, Error, MintRequest,
    catch_up::CatchUp,
    controller::LOCAL_ACTOR,
    key_file::KeyFile,
    log_store::{Block, append_blocks, load_blocks},
    snapshot::EntryReader,
    transaction::{Transaction, WriteMode},
};

/// Two such entries exceed one transfer, and each takes three blocks.
const LARGE_ENTRY_SIZE: usize = 600 << 10;

struct Relay {
    credential: Credential,
    state_directory: StateDirectory,
    directory: Directory,
    log: LogCopy,
    upload: Option<Upload>,
    /// The numbers of the entries that its file has had since it was last damaged.
    entries: BTreeSet<usize>,
}

struct Model {
    root: TempDir,
    controller: Controller,
    relays: Vec<Relay>,
    /// The version of each entry that [`Self::write_entry`] has written.
    versions: Vec<u64>,
}

/// Returns the numbers of the entries in `blocks`, with any repetitions.
fn list_entries(blocks: &[Block], key_file: &KeyFile) -> Vec<usize> {
    let mut reader = EntryReader::default();
    let entries = blocks.iter().map_while(|block| reader.read_block(block, key_file).ok()).flatten();
    entries.flat_map(|it| it.audit).filter(|it| it.action == "test").map(|it| it.subject.parse().unwrap()).collect()
}

impl Model {
    /// Every relay has the whole log.
    async fn start(relay_count: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        let config = ControllerConfig { catch_up_period: Duration::ZERO, ..Default::default() };
        let state_directory = StateDirectory::new(root.path().join("controller"));
        let controller = Controller::create_network(config, state_directory, vec!["localhost:1".into()]).await.unwrap();
        let names: Vec<_> = (0..relay_count).map(|index| format!("relay-{index}")).collect();
        let format_relay =
            |name| format!("[[relay]]\nname = '{name}'\nregion = 'eu'\naddresses = ['{name}.example:1']\n");
        let relays: String = names.iter().map(format_relay).collect();
        controller.apply_topology(&format!("regions = ['eu']\n{relays}")).await.unwrap();
        let requests = names.iter().map(|name| MintRequest { name: name.parse().unwrap(), groups: Vec::new() });
        let identities = controller.mint_identities(requests.collect()).await.unwrap();
        let create_relay = |identity: &weir_directory::Identity| {
            let credential = identity.credential().clone();
            let state_directory = StateDirectory::new(root.path().join(credential.name.as_str()));
            let (directory, log) = (controller.get_snapshot().directory.clone(), LogCopy::new(state_directory.clone()));
            Relay { credential, state_directory, directory, log, upload: None, entries: BTreeSet::new() }
        };
        let relays = identities.iter().map(create_relay).collect();
        let mut model = Self { root, controller, relays, versions: Vec::new() };
        model.synchronize_relays().await;
        model
    }

    async fn write_entry(&mut self, size: usize) {
        let number = self.versions.len();
        let record_entry = |transaction: &mut Transaction<'_>| {
            transaction.record_audit("test", &number.to_string(), "x".repeat(size));
            transaction.entry.replies.push((number as i64, Vec::new()));
            Ok(())
        };
        if let Ok(((), snapshot)) = self.controller.write(LOCAL_ACTOR, WriteMode::Command, record_entry).await {
            self.versions.push(snapshot.version());
        }
    }

    async fn send_poll(&mut self, index: usize) -> (HeldLog, Result<PollReply, Error>) {
        let relay = &mut self.relays[index];
        let (log, held) = (relay.log.get_held_log().await, relay.directory.head());
        let (held, upload) = (Some((held.version, held.compute_digest())), relay.upload.take());
        let request = PollRequest { held, log: Some(log), upload, wait: Duration::ZERO };
        let answer_poll = |request| self.controller.answer_poll(&relay.credential, request);
        (log, self.controller.poll_contacts.track_poll(&relay.credential, request, answer_poll).await)
    }

    /// Sends one request and follows its reply. The relay's file must keep every entry.
    async fn poll_once(&mut self, index: usize) {
        let (held, reply) = self.send_poll(index).await;
        let relay = &mut self.relays[index];
        let (update, transfer) = match reply {
            Ok(PollReply::Changes { update, blocks }) => {
                let transfer = create_transfer(held, update.is_some(), blocks);
                (update, transfer)
            }
            Ok(PollReply::ReplaceLog { update, transfer }) => (update, Some(transfer)),
            Ok(PollReply::DirectoryRequired) => {
                relay.upload = Some(Upload::Directory(relay.directory.create_update(0, Scope::Full).into()));
                (None, None)
            }
            Ok(PollReply::BlocksRequired { sequence }) => {
                relay.upload = Some(Upload::Blocks(relay.log.read_blocks(sequence).await.unwrap()));
                (None, None)
            }
            Ok(PollReply::TruncateLog { sequence }) => {
                relay.log.truncate(held.position, sequence).await.unwrap();
                (None, None)
            }
            Err(Error::Refused(_)) => (None, None),
            Err(error) => panic!("{error}"),
        };
        if let Some(update) = update {
            let root = KeyChain::new(relay.directory.head().chain.root());
            relay.directory = Directory::apply_update(Some(&relay.directory), &root, Scope::Full, *update).unwrap();
        }
        if let Some(transfer) = transfer {
            relay.log.start_transfer(held.position, transfer).await;
            relay.log.flush().await;
        }
        if relay.log.get_held_log().await.position != held.position {
            let entries = self.read_copy(index);
            assert!(entries.is_superset(&self.relays[index].entries), "relay {index} has dropped an entry");
            self.relays[index].entries = entries;
        }
    }

    /// Returns the entries up to the first block with an invalid signature.
    fn read_copy(&self, index: usize) -> BTreeSet<usize> {
        let (key_file, mut blocks) = (&self.controller.key_file, Vec::new());
        if let Ok(file) = LogFile::open_read_only(&self.relays[index].state_directory) {
            while (blocks.len() as u64) < file.position().sequence {
                blocks.extend(file.read_blocks(blocks.len() as u64).unwrap());
            }
        }
        blocks.pop_if(|block| !block.is_signed_by(key_file.authority.chain().newest_key()));
        list_entries(&blocks, key_file).into_iter().collect()
    }

    fn restart_relay(&mut self, index: usize) {
        let relay = &mut self.relays[index];
        (relay.log, relay.upload) = (LogCopy::new(relay.state_directory.clone()), None);
    }

    fn damage_copy(&mut self, index: usize, damage: impl FnOnce(&mut Vec<u8>)) {
        let path = self.relays[index].state_directory.path().join("control-log");
        let mut bytes = fs::read(&path).unwrap();
        damage(&mut bytes);
        fs::write(path, bytes).unwrap();
        self.restart_relay(index);
        self.relays[index].entries = self.read_copy(index);
    }

    async fn load_log(&self) -> Vec<Block> {
        load_blocks(&mut self.controller.database.pool.acquire().await.unwrap(), 0, u32::MAX.into()).await.unwrap()
    }

    async fn list_stored_entries(&self) -> Vec<usize> {
        list_entries(&self.load_log().await, &self.controller.key_file)
    }

    /// Replaces the stored log under the running replica.
    async fn restore_database(&self, backup: &[Block]) {
        let mut connection = self.controller.database.pool.acquire().await.unwrap();
        sqlx::query("DELETE FROM log_blocks").execute(&mut *connection).await.unwrap();
        assert!(append_blocks(&mut connection, backup, true).await.unwrap());
    }

    /// Restarts the controller with `backup`, and without its own copy.
    async fn restore_disk(&mut self, backup: &[Block]) {
        self.restore_database(backup).await;
        self.controller.close().await;
        let _ = fs::remove_file(self.root.path().join("controller/control-log"));
        let (config, state_directory) = (self.controller.config.clone(), self.controller.state_directory.clone());
        self.controller = Controller::open(config, state_directory).await.unwrap();
        let status = self.controller.refresh_snapshot().await.unwrap();
        self.controller.catch_up.send_replace(Some(CatchUp::new(status, false)));
    }

    /// Returns whether the controller has caught up.
    async fn advance_catch_up(&self) -> bool {
        self.controller.advance_catch_up(self.controller.refresh_snapshot().await.unwrap()).await.unwrap();
        self.controller.check_caught_up().is_ok()
    }

    async fn synchronize_relays(&mut self) {
        for _ in 0..100 {
            let (position, mut is_current) = (self.controller.get_snapshot().position(), true);
            for index in 0..self.relays.len() {
                self.poll_once(index).await;
                let held = self.relays[index].log.get_held_log().await;
                is_current &= held.position == position && !held.details.unwrap().is_partial;
            }
            if self.advance_catch_up().await && is_current && position == self.controller.get_snapshot().position() {
                return;
            }
        }
        for index in 0..self.relays.len() {
            let (held, reply) = self.send_poll(index).await;
            eprintln!("{held:?}: {:?}", reply.map(|reply| std::mem::discriminant(&reply)));
        }
        panic!("the copies do not become equal, and the catch-up's state is {:?}", self.controller.check_caught_up());
    }

    /// Returns the entries of the stored log that at least half of the relays have shown to the controller.
    async fn list_confirmed_entries(&self) -> Vec<usize> {
        let saved = self.controller.poll_contacts.list_saved_versions();
        let count_holders = |number: usize| {
            let has_saved = |relay: &&Relay| {
                relay.entries.contains(&number)
                    && saved.get(&relay.credential.name).is_some_and(|it| it.0 >= self.versions[number])
            };
            self.relays.iter().filter(has_saved).count()
        };
        (0..self.versions.len()).filter(|number| 2 * count_holders(*number) >= self.relays.len()).collect()
    }
}

async fn run_history(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut model = Model::start(random.random_range(2..=5)).await;
    let (mut backups, mut confirmed) = (vec![Vec::new(), model.load_log().await], BTreeSet::new());
    let (mut large_entry_count, mut was_caught_up) = (if seed.is_multiple_of(2) { 5 } else { 0 }, true);
    for _ in 0..250 {
        let index = random.random_range(0..model.relays.len());
        let backup = &backups[random.random_range(0..backups.len())];
        match random.random_range(0..100) {
            0..10 => model.write_entry(10).await,
            10..14 if large_entry_count > 0 && was_caught_up => {
                large_entry_count -= 1;
                model.write_entry(LARGE_ENTRY_SIZE).await;
            }
            14..16 => backups.push(model.load_log().await),
            16..19 => {
                model.restore_disk(backup).await;
                was_caught_up = false;
            }
            19 => {
                model.restore_database(backup).await;
                model.controller.refresh_snapshot().await.unwrap();
            }
            20..26 if !was_caught_up && !seed.is_multiple_of(3) => {
                model.controller.skip_catch_up(LOCAL_ACTOR).await.unwrap();
                confirmed.clear();
            }
            26..28 => model.restart_relay(index),
            28..30 => {
                let (kind, fraction) = (random.random_range(0..3), random.random::<f64>());
                model.damage_copy(index, |bytes| {
                    let offset = (bytes.len() as f64 * fraction) as usize;
                    match kind {
                        0 => bytes.clear(),
                        1 => bytes.truncate(offset),
                        _ => bytes.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 1),
                    }
                });
            }
            30..33 => drop(model.send_poll(index).await),
            _ => model.poll_once(index).await,
        }
        let is_caught_up = model.advance_catch_up().await;
        if is_caught_up && !was_caught_up {
            let stored = model.list_stored_entries().await;
            confirmed.retain(|number| model.relays.iter().any(|relay| relay.entries.contains(number)));
            let missing: Vec<_> = confirmed.iter().filter(|number| !stored.contains(number)).collect();
            assert!(missing.is_empty(), "the catch-up has ended without the confirmed entries {missing:?}");
        }
        was_caught_up = is_caught_up;
        if is_caught_up {
            confirmed.extend(model.list_confirmed_entries().await);
        }
    }
    model.synchronize_relays().await;
    let stored = model.list_stored_entries().await;
    assert!(model.relays.iter().all(|relay| relay.entries.iter().all(|number| stored.contains(number))));
    model.controller.close().await;
}

/// `WEIR_MODEL_SEEDS=FIRST..END` runs other seeds.
#[tokio::test(flavor = "multi_thread")]
async fn no_history_of_polls_writes_and_disk_losses_drops_a_confirmed_entry() {
    let seeds = std::env::var("WEIR_MODEL_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        eprintln!("seed {seed}");
        run_history(seed).await;
    }
}

#[tokio::test]
async fn upload_continues_after_a_shorter_copy_has_been_restored() {
    let mut model = Model::start(2).await;
    for index in 0..6 {
        model.write_entry(LARGE_ENTRY_SIZE).await;
        if index == 3 {
            model.synchronize_relays().await;
        }
    }
    for _ in 0..3 {
        model.poll_once(1).await;
    }
    model.restore_disk(&[]).await;
    for index in [1, 1, 0, 0, 0, 0, 0] {
        model.poll_once(index).await;
    }
    assert_eq!(model.list_stored_entries().await, [0, 1, 2, 3]);
    tokio::time::timeout(Duration::from_secs(60), model.synchronize_relays()).await.unwrap();
    assert_eq!(model.list_stored_entries().await, [0, 1, 2, 3, 4, 5]);
}

#[tokio::test]
async fn relay_that_has_lost_entries_votes_only_when_all_have_reported() {
    let damages: [fn(&mut Vec<u8>); 3] =
        [Vec::clear, |bytes| bytes.truncate(bytes.len() - 1), |bytes| *bytes.last_mut().unwrap() ^= 1];
    for damage in damages {
        let mut model = Model::start(3).await;
        let backup = model.load_log().await;
        model.write_entry(10).await;
        for index in [0, 1] {
            model.poll_once(index).await;
        }
        model.damage_copy(0, damage);
        model.restore_disk(&backup).await;
        for index in [0, 2].repeat(5) {
            model.poll_once(index).await;
            model.restart_relay(2);
        }
        assert!(!model.advance_catch_up().await);
        model.synchronize_relays().await;
        assert_eq!(model.list_stored_entries().await, [0]);
    }
}

#[tokio::test]
async fn second_restoration_is_not_taken_for_another_replica() {
    let mut model = Model::start(3).await;
    let first_backup = model.load_log().await;
    model.write_entry(10).await;
    let second_backup = model.load_log().await;
    model.restore_disk(&first_backup).await;
    assert!(!model.advance_catch_up().await);
    model.restore_database(&second_backup).await;
    model.controller.send_heartbeat().await.unwrap();
    assert!(!model.advance_catch_up().await);
}

#[tokio::test]
async fn intact_block_that_the_controller_cannot_use_is_kept() {
    let mut model = Model::start(2).await;
    let (backup, key_path) = (model.load_log().await, model.root.path().join("controller/network-key"));
    let (key_file, directory) = (fs::read(&key_path).unwrap(), model.relays[0].directory.clone());
    let rotate_key = |transaction: &mut Transaction<'_>| {
        transaction.authority.rotate_key(weir_directory::SigningKey::generate(&mut rand::rng()));
        transaction.require_signature();
        Ok(())
    };
    model.controller.write(LOCAL_ACTOR, WriteMode::Command, rotate_key).await.unwrap();
    model.poll_once(0).await;
    model.relays[0].directory = directory;
    fs::write(key_path, key_file).unwrap();
    model.restore_disk(&backup).await;
    model.poll_once(0).await;
    let reply = model.send_poll(0).await.1;
    assert!(matches!(reply, Err(Error::UnusableCopy { .. })), "{reply:?}");
}

#[tokio::test]
async fn replica_with_a_slow_clock_signs_no_directory_that_expires_sooner() {
    let model = Model::start(1).await;
    let expires_at = model.controller.get_snapshot().directory.head().expires_at;
    let sign_directory = |transaction: &mut Transaction<'_>| {
        transaction.now -= 30 * 86_400;
        transaction.write_time = model.controller.compute_write_time(transaction.base, transaction.now);
        transaction.require_signature();
        Ok(())
    };
    for _ in 0..2 {
        let ((), snapshot) = model.controller.write(LOCAL_ACTOR, WriteMode::Command, sign_directory).await.unwrap();
        assert_eq!(snapshot.directory.head().expires_at, expires_at);
    }
}

#[tokio::test]
async fn token_that_a_replica_with_a_fast_clock_has_voided_is_void_by_every_clock() {
    for offset in [30, 30 * 86_400] {
        let model = Model::start(1).await;
        let (name, issuer): (weir_directory::Name, weir_directory::Name) =
            ("ada".parse().unwrap(), "desk".parse().unwrap());
        let void_token = |transaction: &mut Transaction<'_>| {
            let mut account = crate::account::Account::new(crate::account::Kind::Technician);
            account.invitations.push(crate::account::Invitation {
                device: None,
                serial_number: 1,
                groups: None,
                secret_hash: [0; 32],
                expires_at: transaction.now + 86_400,
                command_id: 0,
                seed_id: 0,
                is_replacement: false,
                used_generation: None,
                issuers: vec![(issuer.clone(), 1)],
            });
            transaction.set_account(&name, account);
            transaction.now += offset;
            transaction.revoke(&issuer, true)?;
            Ok(transaction.void_tokens_of_revoked_admins())
        };
        let (_, snapshot) = model.controller.write(LOCAL_ACTOR, WriteMode::Command, void_token).await.unwrap();
        let now = weir_enrollment::get_unix_seconds();
        assert_eq!(snapshot.get_account(&name).unwrap().iter_valid_invitations(now).count(), 0, "{offset}");
    }
}
