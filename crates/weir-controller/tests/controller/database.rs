use std::{
    process::Command,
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

    let create_issuer = |key: &KeyPair, last_year| {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        CertifiedIssuer::self_signed(parameters, KeyPair::from_pem(&key.serialize_pem()).unwrap()).unwrap()
    };
    let [other_issuer, issuer] = [(); 2].map(|()| create_issuer(&KeyPair::generate().unwrap(), 4000));
    let expired_issuer = create_issuer(issuer.key(), 2020);
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new(["database.test".into()]).unwrap().signed_by(&key, &issuer).unwrap();
    database.enable_tls(&certificate.pem(), &key.serialize_pem());
    let issuers = [("other.pem", other_issuer), ("root.pem", issuer), ("expired.pem", expired_issuer)];
    let [other_root, root, expired_root] = issuers.map(|(name, issuer)| {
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
        ("database.test", format!("sslmode=verify-full&sslrootcert={expired_root}"), false),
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

#[tokio::test]
async fn certificates_of_the_postgresql_manual_and_plaintext_rules_work_as_with_libpq() {
    let (address, directory) = (reserve_address(), tempfile::tempdir().unwrap());
    let script = "for name in root other; do \
                    openssl req -new -x509 -nodes -out $name.crt -keyout $name.key -subj /CN=root.test; done
                  openssl req -new -nodes -out server.csr -keyout server.key -subj /CN=database.test
                  openssl x509 -req -in server.csr -CA root.crt -CAkey root.key -CAcreateserial -out signed.crt
                  openssl req -new -x509 -key server.key -subj /CN=database.test -out own.crt
                  openssl req -new -x509 -key server.key -subj /CN=database.test -out address.crt \
                    -addext subjectAltName=IP:192.0.2.1";
    let output = Command::new("sh").args(["-ec", script]).current_dir(directory.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let (database, state_directory) = (PostgreSql::start(address), StateDirectory::new(directory.path()));
    let config = ControllerConfig { database: Some(database.get_url()), ..Default::default() };
    Controller::create_network(config, state_directory.clone(), vec!["controller.test:443".into()]).await.unwrap();
    let can_connect = async |host: &str, root: Option<&str>| {
        let mut url = format!("postgres://weir@{host}:{}/postgres?hostaddr={}", address.port(), address.ip());
        url.extend(
            root.map(|name| format!("&sslmode=verify-full&sslrootcert={}", directory.path().join(name).display())),
        );
        let config = ControllerConfig { database: Some(url), ..Default::default() };
        Controller::open(config, state_directory.clone()).await.is_ok()
    };
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
    for (certificate, root) in [("signed.crt", "root.crt"), ("address.crt", "address.crt"), ("own.crt", "own.crt")] {
        database.enable_tls(&read_file(certificate), &read_file("server.key"));
        assert!(can_connect("database.test", None).await && can_connect("database.test", Some(root)).await, "{root}");
        assert!(!can_connect("other.test", Some(root)).await && !can_connect("database.test", Some("other.crt")).await);
    }
    database.replace_files(&[("pg_hba.conf", "hostnossl all all all trust")]);
    assert!(can_connect("database.test", None).await && !can_connect("database.test", Some("own.crt")).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_reconnects_after_its_temporary_directory_is_removed() {
    let address = reserve_address();
    let database = PostgreSql::start(address);
    let network = Network::start_with(1, |config| config.database = Some(database.get_url())).await;
    // Other processes may have a socket with the same name, so only this one's descriptors count.
    let descriptors = std::fs::read_dir("/proc/self/fd").unwrap();
    let targets: Vec<_> = descriptors.filter_map(|entry| entry.ok()?.path().read_link().ok()).collect();
    for line in std::fs::read_to_string("/proc/self/net/unix").unwrap().lines() {
        if let [.., inode, path] = line.split_whitespace().collect::<Vec<_>>()[..]
            && let Some(parent) = path.strip_suffix(&format!("/.s.PGSQL.{}", address.port()))
            && targets.contains(&format!("socket:[{inode}]").into())
        {
            let _ = std::fs::remove_dir_all(parent);
        }
    }
    database.crash_and_restart();
    wait_until("a revocation succeeds", async || network.run_admin("revoke --force ada").await.is_ok()).await;
}

#[tokio::test]
async fn percent_sign_in_the_state_directory_is_not_decoded() {
    let directory = tempfile::tempdir().unwrap();
    let (path, addresses) = (directory.path().join("a%20b"), vec!["controller.test:443".into()]);
    Controller::create_network(Default::default(), StateDirectory::new(&path), addresses).await.unwrap().close().await;
    assert!(path.join("controller.db").metadata().unwrap().len() > 0);
}
