use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Notify,
};
use weir_controller::{Controller, ControllerConfig};
use weir_directory::StateDirectory;

use crate::support::{postgresql::PostgreSql, *};

#[tokio::test]
async fn server_certificate_is_checked_as_libpq_does() {
    let (address, directory) = (reserve_address(), tempfile::tempdir().unwrap());
    let (database, state_directory) = (PostgreSql::start(address), StateDirectory::new(directory.path()));
    let create_config = |host: &str, query: &str| {
        let url = format!("postgres://weir@{host}:{}/postgres?hostaddr={}&{query}", address.port(), address.ip());
        ControllerConfig { database: Some(url), ..Default::default() }
    };
    let config = create_config("database.test", "");
    Controller::create_network(config, state_directory.clone(), vec!["controller.test:443".into()]).await.unwrap();
    let get_error = async |host: &str, query: &str| {
        let result = Controller::open(create_config(host, query), state_directory.clone()).await;
        result.err().map(|error| error.to_string())
    };
    assert!(get_error("database.test", "sslmode=require").await.unwrap().contains("does not offer TLS"));

    let [other_issuer, issuer] = [(); 2].map(|()| {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
    });
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new(["database.test".into()]).unwrap().signed_by(&key, &issuer).unwrap();
    database.enable_tls(&certificate.pem(), &key.serialize_pem());
    let [other_root, root] = [("other.pem", other_issuer), ("root.pem", issuer)].map(|(name, issuer)| {
        std::fs::write(directory.path().join(name), issuer.pem()).unwrap();
        directory.path().join(name).display().to_string()
    });
    for (host, query, is_accepted) in [
        ("database.test", "sslmode=require".into(), true),
        ("database.test", format!("sslmode=require&sslrootcert={other_root}"), false),
        ("database.test", format!("sslrootcert={other_root}"), false),
        ("other.test", format!("sslmode=require&sslrootcert={root}"), true),
        ("other.test", format!("sslmode=verify-ca&sslrootcert={root}"), true),
        ("other.test", format!("sslmode=verify-full&sslrootcert={root}"), false),
        ("database.test", format!("sslmode=verify-full&sslrootcert={root}"), true),
        ("database.test", "sslrootcert=system".into(), false),
    ] {
        let error = get_error(host, &query).await;
        assert!(
            error.as_ref().map_or(is_accepted, |it| !is_accepted && it.contains("certificate")),
            "{query}: {error:?}"
        );
    }
}

/// The address moves to a new server, and the old connections are neither answered nor closed.
#[tokio::test(flavor = "multi_thread")]
async fn silent_failover_costs_one_timeout_however_many_connections_are_pooled() {
    let (address, proxy_address, failover) = (reserve_address(), reserve_address(), Arc::new(Notify::new()));
    let (_database, listener) = (PostgreSql::start(address), TcpListener::bind(proxy_address).await.unwrap());
    let failover_signal = failover.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let failover = failover_signal.clone();
            tokio::spawn(async move {
                let mut far = TcpStream::connect(address).await.unwrap();
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
                    () = failover.notified() => drop(far),
                }
                _ = tokio::io::copy(&mut near, &mut tokio::io::sink()).await;
            });
        }
    });
    let url = format!("postgres://weir@{proxy_address}/postgres");
    let network = Network::start_with(1, |config| config.database = Some(url)).await;
    join_all((0..32).map(|_| network.run_admin("list"))).await;

    failover.notify_waiters();
    let started_at = Instant::now();
    wait_until("a revocation succeeds", async || network.run_admin("revoke --force ada").await.is_ok()).await;
    println!("failover: {:?}", started_at.elapsed());
    // Two timeouts of the pool. One for each connection would be eight.
    assert!(started_at.elapsed() < Duration::from_secs(10));
}
