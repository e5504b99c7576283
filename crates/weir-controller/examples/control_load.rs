//! Adds devices to a running network, for scripts/measure-control-plane.
//!
//! `control_load mint CONTROLLER_STATE_DIRECTORY COUNT GROUP` enrolls devices through the controller's SQLite database.
//! `control_load enroll TOKENS_CSV RATE` uses tokens at RATE a second, and keeps no files.

use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use weir_controller::{Controller, ControllerConfig, MintRequest};
use weir_directory::{NodeKeys, SignedCredential, StateDirectory};
use weir_enrollment::{
    Client, Token,
    api::{ENROLL_PATH, EnrollRequest, Grant},
};
use weir_transport::{Dialer, DialerConfig};

const MINT_BATCH_SIZE: usize = 10_000;

#[tokio::main]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["mint", path, count, group] => mint_devices(path, count.parse().expect("COUNT is a number"), group).await,
        ["enroll", path, rate] => use_tokens(path, rate.parse().expect("RATE is a number")).await,
        _ => panic!("expected `mint STATE_DIRECTORY COUNT GROUP` or `enroll TOKENS_CSV RATE`"),
    }
}

async fn mint_devices(path: &str, count: usize, group: &str) {
    let controller = Controller::open(ControllerConfig::default(), StateDirectory::new(path)).await.unwrap();
    let create_request = |index: usize| MintRequest {
        name: format!("{:08x}@example.com", (index as u32).wrapping_mul(0x9e37_79b1)).parse().unwrap(),
        groups: vec![group.parse().unwrap()],
    };
    for requests in (0..count).map(create_request).collect::<Vec<_>>().chunks(MINT_BATCH_SIZE) {
        controller.mint_identities(requests.to_vec()).await.unwrap();
    }
    controller.close().await;
}

async fn use_tokens(path: &str, rate: f64) {
    let (rows, started_at, mut tasks) = (std::fs::read_to_string(path).unwrap(), Instant::now(), JoinSet::new());
    for (index, row) in rows.lines().skip(1).enumerate() {
        let (token, due_at) = (
            row.rsplit(',').next().unwrap().parse().unwrap(),
            started_at + Duration::from_secs_f64(index as f64 / rate),
        );
        tokio::time::sleep_until(due_at.into()).await;
        tasks.spawn(async move { (enroll_device(token).await, due_at.elapsed()) });
    }
    let (credentials, mut delays): (Vec<_>, Vec<_>) = tasks.join_all().await.into_iter().unzip();
    let actual_rate = delays.len() as f64 / started_at.elapsed().as_secs_f64();
    let provisional_count =
        credentials.iter().filter(|it| it.credential.expires_at - it.credential.issued_at <= 3600).count();
    delays.sort_unstable();
    let [median, p99] = [50, 99].map(|percentile| delays[delays.len() * percentile / 100]);
    println!(
        "{actual_rate:.0} enrollments a second; median {median:.0?}, p99 {p99:.0?}; not held by a relay: {provisional_count}"
    );
}

async fn enroll_device(Token { name, controllers, pinned_key, secret }: Token) -> SignedCredential {
    let (keys, dialer) = (NodeKeys::generate(&mut rand::rng()), Dialer::new(&DialerConfig::default()).unwrap());
    let client =
        Client { dialer: &dialer, addresses: controllers, key: &keys.signing, pinned_key, authorization: None };
    let request = EnrollRequest { name, secret, keys: keys.public_keys() };
    let grant: Grant = client.send_request(ENROLL_PATH, &request, Duration::from_secs(60)).await.unwrap();
    assert_eq!(
        (grant.signed_credential.verify(&grant.chain), grant.signed_credential.credential.keys),
        (Ok(()), request.keys)
    );
    grant.signed_credential
}
