//! Directories, deltas, statuses and credentials. Only what the network signed may be accepted. The last two kinds of
//! input are signed by the target, so that the code behind the signature checks sees arbitrary contents too.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use weir_directory::{
    Contents, Directory, DirectoryError, Head, Identity, IdentityOverride, Record, RelayStatus, Role, Scope, Signed,
    SignedCredential, SignedStatus, Status, StatusBody, StatusTable, Update, decode, encode,
    path::{PathModel, Risk},
};
use weir_sim::{Enrollment, Topology, get_service_name};

use crate::support::create_topology;

const UNIX_TIME: u64 = 1_800_000_000;

#[derive(Serialize, Deserialize)]
enum Input {
    Update { has_base: bool, scope: Scope, update: Box<Update> },
    Status { signed: SignedStatus, age_ms: u32 },
    Credential(SignedCredential),
    UnsignedRecords(Vec<(u64, Record)>),
    UnsignedStatuses(Vec<Status>),
}

pub(crate) struct Network {
    topology: Topology,
    enrollment: Enrollment,
    /// The enrollment's directory, with one service removed and one identity revoked.
    next_directory: Directory,
}

pub(crate) static NETWORK: LazyLock<Network> = LazyLock::new(|| {
    let mut topology = create_topology(7);
    topology.add_relay(1);
    let enrollment = Enrollment::new(&topology, UNIX_TIME, &mut StdRng::seed_from_u64(0));
    let mut contents = enrollment.directory.contents().clone();
    contents.services.remove(&get_service_name(0));
    contents.identities.insert("ada".parse().unwrap(), IdentityOverride { minimum_generation: 2, groups: None });
    let next_directory = enrollment.authority.sign_directory(contents, 2, UNIX_TIME, UNIX_TIME + 100);
    Network { topology, enrollment, next_directory }
});

impl Network {
    fn select_identities(&self, role: Role) -> impl Iterator<Item = &Identity> {
        self.topology.select_hosts(role).into_iter().map(|host| self.enrollment.get_identity(host).as_ref())
    }

    pub fn get_first_identity(&self) -> &Identity {
        self.select_identities(Role::Relay).next().unwrap()
    }

    pub fn create_update(&self, base_version: u64) -> Update {
        self.next_directory.create_update(base_version, Scope::Full)
    }

    fn apply_update(&self, base: Option<&Directory>, scope: Scope, update: Update) -> Option<Directory> {
        Directory::apply_update(base, self.enrollment.authority.chain(), scope, update).ok()
    }

    fn check_records(&self, records: Vec<(u64, Record)>) {
        let Ok(contents) = Contents::decode_records(records, Scope::Full) else { return };
        let signed = self.enrollment.authority.sign_directory(contents, u64::MAX, UNIX_TIME, UNIX_TIME);
        let update = signed.create_update(0, Scope::Full);
        let directory = match Directory::apply_update(None, self.enrollment.authority.chain(), Scope::Full, update) {
            Err(DirectoryError::UpgradeRequired(_)) => return,
            result => result.unwrap(),
        };
        assert_eq!(directory.contents(), signed.contents());
        let mesh = directory.mesh();
        for (name, _) in directory.enrolled_relays() {
            let mut peers = mesh.regions().flat_map(|region| mesh.select_peers(name, region));
            assert!(
                peers.all(|peer| mesh.get_placement(peer).unwrap().is_adjacent(&mesh.get_placement(name).unwrap()))
            );
        }
        let mut merged = directory.contents().clone();
        merged.keep_revocations(self.next_directory.contents());
        merged.restamp_differences(self.next_directory.contents());
    }

    fn check_paths(&self, statuses: Vec<Status>) {
        let (directory, mut table) = (&self.next_directory, StatusTable::default());
        for status in statuses {
            let Some(host) = self.topology.find_host(&status.name) else { continue };
            let signed = Arc::new(SignedStatus::new(self.enrollment.get_identity(host), status));
            table.insert(directory, signed, Duration::ZERO, Duration::ZERO);
        }
        let (entry, connector) = (self.get_first_identity().name(), &"connector-0".parse().unwrap());
        let model = PathModel::new(directory, &table, Vec::new(), false, |_, _| Risk::default());
        if let Some(path) = model.select_path(entry, connector, &[], &mut StdRng::seed_from_u64(0)) {
            let [first, middle, last] = &path.relays;
            assert!(first == entry && first != middle && middle != last && last != first, "{path:?}");
        }
    }
}

fn create_status(identity: &Identity) -> Status {
    let [region_rtts, connector_rtts] = ["region-1", "connector-0"].map(|name| [(name.parse().unwrap(), 900)].into());
    let body = StatusBody::Relay(RelayStatus { region_rtts, connector_rtts, ..RelayStatus::default() });
    Status { name: identity.name().clone(), sequence: 1, load_percent: 10, is_draining: false, body }
}

pub fn run_input(input: &[u8]) {
    let (network, Some(input)) = (&*NETWORK, decode(input)) else { return };
    let (directory, identity) = (&network.next_directory, network.get_first_identity());
    match input {
        Input::Update { has_base, scope, update } => {
            if let Some(result) =
                network.apply_update(has_base.then_some(&network.enrollment.directory), scope, *update)
            {
                assert_eq!(encode(&result.create_update(0, scope)), encode(&directory.create_update(0, scope)));
            }
        }
        Input::Status { signed, age_ms } => {
            let (status, age) = (Status::clone(&signed.status), Duration::from_millis(age_ms.into()));
            if StatusTable::default().insert(directory, Arc::new(signed), age, Duration::ZERO) {
                assert_eq!(status, create_status(identity));
            }
        }
        Input::Credential(signed) => {
            assert_eq!(directory.admit(&signed, UNIX_TIME).is_ok(), signed == identity.signed_credential);
        }
        Input::UnsignedRecords(records) => network.check_records(records),
        Input::UnsignedStatuses(statuses) => network.check_paths(statuses),
    }
}

/// Tables of format 1 are converted before their hashes are checked, so they need only a signed head.
fn create_format_1_update(head: &Signed<Head>) -> Update {
    let names = ["0+@.cutoff", "0+@-0123456789a", "0+@0123456789ab0abcdefgh", "0+@0123456789ab1abcdefgh", "ada"];
    let identities = names.map(|name| (name, 1u8, Some(IdentityOverride::default())));
    let services = [("app", 1u8, Some(("york", 1u32 << 16 | 80, vec![1u8], vec!["app.example:80"])))];
    let (base_version, variant, empty_tables) = (0u8, 1u8, [0u8; 5]);
    decode(&encode(&(head, base_version, variant, empty_tables, &services[..], &identities[..]))).unwrap()
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let (network, identity) = (&*NETWORK, NETWORK.get_first_identity());
    let inputs = [
        Input::Update { has_base: false, scope: Scope::Full, update: network.create_update(0).into() },
        Input::Update { has_base: true, scope: Scope::Full, update: network.create_update(1).into() },
        Input::Update { has_base: true, scope: Scope::Public, update: network.create_update(1).into() },
        Input::Update {
            has_base: false,
            scope: Scope::Full,
            update: create_format_1_update(network.next_directory.head()).into(),
        },
        Input::Status { signed: SignedStatus::new(identity, create_status(identity)), age_ms: 0 },
        Input::Credential(identity.signed_credential.clone()),
        Input::UnsignedRecords(network.create_update(0).replace_records(Vec::new())),
        Input::UnsignedStatuses(network.select_identities(Role::Relay).take(4).map(create_status).collect()),
    ];
    inputs.iter().map(encode).collect()
}
