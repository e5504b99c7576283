//! Large networks whose link to PostgreSQL has 3 Mbit/s.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use crate::support::{postgresql::PostgreSql, *};

const BYTES_PER_SECOND: usize = 3_000_000 / 8;
/// The promise of docs/promises.md.
const REVOCATION_DEADLINE: Duration = Duration::from_secs(5);

/// Sizes are in bytes, of both directions.
#[derive(Default)]
struct Traffic {
    total_size: usize,
    /// When the link has carried what it has accepted. It is `None` while the rate is unlimited.
    idle_at: Option<Instant>,
}

struct MeteredDatabase {
    server: PostgreSql,
    url: String,
    traffic: Arc<Mutex<Traffic>>,
    _proxy: JoinSet<()>,
}

impl MeteredDatabase {
    async fn start() -> Self {
        let (address, listener) = (reserve_address(), TcpListener::bind(reserve_address()).await.unwrap());
        let url = format!("postgres://weir@{}/postgres", listener.local_addr().unwrap());
        let (traffic, mut proxy) = (Arc::<Mutex<Traffic>>::default(), JoinSet::new());
        let proxy_traffic = traffic.clone();
        proxy.spawn(async move {
            let mut tasks = JoinSet::new();
            while let Ok((near, _)) = listener.accept().await {
                tasks.spawn(forward_connection(
                    near,
                    TcpStream::connect(address).await.unwrap(),
                    proxy_traffic.clone(),
                ));
            }
        });
        let server = PostgreSql::start(address);
        // These tests time the link, and `fsync` would add the host's disk stalls.
        server.execute_sql("ALTER SYSTEM SET fsync = off");
        server.execute_sql("SELECT pg_reload_conf()");
        Self { server, url, traffic, _proxy: proxy }
    }
}

async fn forward_connection(
    mut near: TcpStream,
    mut far: TcpStream,
    traffic: Arc<Mutex<Traffic>>,
) -> std::io::Result<()> {
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let (mut request, mut reply) = ([0; 8192], [0; 8192]);
    loop {
        let (bytes, writer) = tokio::select! {
            length = near.read(&mut request) => (&request[..length?], &mut far),
            length = far.read(&mut reply) => (&reply[..length?], &mut near),
        };
        if bytes.is_empty() {
            return Ok(());
        }
        let delay = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND as f64);
        let arrival = {
            let mut traffic = traffic.lock().unwrap();
            traffic.total_size += bytes.len();
            traffic.idle_at = traffic.idle_at.map(|time| time.max(Instant::now()) + delay);
            traffic.idle_at
        };
        if let Some(time) = arrival {
            sleep_until(time).await;
        }
        writer.write_all(bytes).await?;
    }
}

/// `start_fault` slows the database once the network is set up.
async fn revoke_beside_enrollments(database: &MeteredDatabase, start_fault: impl FnOnce()) {
    let network = Network::start_with(2, |config| config.database = Some(database.url.clone())).await;
    let names: Vec<_> = (0..40_000).map(|index| format!("person-{index:05}@example.com")).collect();
    network.run_admin(&format!("revoke --force {}", names.join(" "))).await.unwrap();
    let joiners: Vec<_> = (0..30).map(|index| format!("joiner-{index}")).collect();
    let reply = network.query_admin(&format!("invite {}", joiners.join(" "))).await;
    let mut contexts = [network.create_admin_context(), network.create_admin_context()];
    for (context, address) in contexts.iter_mut().zip(&network.addresses) {
        context.admin.controllers = vec![address.to_string()];
        network.run_admin_as(context, "audit --limit 1").await.unwrap();
    }

    start_fault();
    let tokens = stream::iter(reply["tokens"].as_array().unwrap().iter().zip(&joiners));
    let enroll_all = tokens.for_each_concurrent(10, async |(issued, name)| {
        network.enroll(issued["token"].as_str().unwrap(), name).await.unwrap();
    });
    let revoke_repeatedly = async {
        for (index, context) in contexts.iter().cycle().enumerate().take(6) {
            sleep(Duration::from_millis(300)).await;
            let started_at = Instant::now();
            network.run_admin_as(context, &format!("revoke --force leaver-{index}")).await.unwrap();
            assert!(started_at.elapsed() < REVOCATION_DEADLINE, "a revocation took {:?}", started_at.elapsed());
        }
    };
    tokio::join!(enroll_all, revoke_repeatedly);
    network.run_admin("audit --limit 1").await.unwrap();
}

/// A deferred trigger delays each commit, as a slow `fsync` does.
#[tokio::test(flavor = "multi_thread")]
async fn revocations_behind_a_slow_disk_keep_their_deadline() {
    let database = MeteredDatabase::start().await;
    let statements = "CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN \
                      IF current_setting('test.is_delayed', true) IS DISTINCT FROM 'yes' THEN \
                      PERFORM set_config('test.is_delayed', 'yes', true), pg_sleep(0.4); END IF; RETURN NULL; END $$; \
                      CREATE CONSTRAINT TRIGGER slow_disk AFTER UPDATE ON network INITIALLY DEFERRED \
                      FOR EACH ROW EXECUTE FUNCTION delay_commit(); \
                      CREATE CONSTRAINT TRIGGER slow_disk AFTER INSERT ON log_blocks INITIALLY DEFERRED \
                      FOR EACH ROW EXECUTE FUNCTION delay_commit()";
    revoke_beside_enrollments(&database, || _ = database.server.execute_sql(statements)).await;
    let query = "SELECT COUNT(*) FROM audit_log WHERE action = 'revoke' AND subject LIKE 'leaver-%'";
    assert_eq!(database.server.execute_sql(query), "6");
}

#[tokio::test(flavor = "multi_thread")]
async fn revocations_beside_enrollments_keep_their_deadline() {
    let database = MeteredDatabase::start().await;
    let limit_rate =
        || *database.traffic.lock().unwrap() = Traffic { idle_at: Some(Instant::now()), ..Traffic::default() };
    revoke_beside_enrollments(&database, limit_rate).await;
    // In no other order could these writes hold a revocation for its deadline either.
    let total_size = database.traffic.lock().unwrap().total_size;
    assert!(total_size < BYTES_PER_SECOND * REVOCATION_DEADLINE.as_secs() as usize, "{total_size} bytes");
}
