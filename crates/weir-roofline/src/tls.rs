//! TLS 1.3 record protection. Each implementation is the server of an in-memory connection whose client is
//! rustls's buffered API, so every record is checked by an independent implementation.

use std::hint::black_box;
use std::io::{BufRead, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::aead::{AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::ConnectionState;
use rustls::{
    ClientConfig, ClientConnection, Connection, ConnectionTrafficSecrets, RootCertStore, ServerConfig,
    ServerConnection, SupportedCipherSuite,
};

use crate::{Case, RUN_DURATION, compare_cases, generate_random_bytes, measure_heap_bytes};

const MAX_PAYLOAD_LENGTH: usize = 16 << 10;
const HEADER_LENGTH: usize = 5;
const TAG_LENGTH: usize = 16;
const RECORD_OVERHEAD: usize = HEADER_LENGTH + 1 + TAG_LENGTH;
const APPLICATION_DATA: u8 = 23;

type Configs = (Arc<ClientConfig>, Arc<ServerConfig>);

trait RecordLayer: Sized + 'static {
    const NAME: &str;
    /// Completes the handshake with `client`.
    fn accept_client(config: Arc<ServerConfig>, client: &mut Connection) -> Result<Self>;
    /// Opens one `record` and passes its payload to `consume`.
    fn open_record(&mut self, record: &mut [u8], consume: impl FnMut(&[u8])) -> Result<()>;
    /// Seals `payload` into `record`, which already holds a copy of it at offset `HEADER_LENGTH`.
    fn seal_record(&mut self, payload: &[u8], record: &mut [u8]) -> Result<()>;
}

fn receive_records(connection: &mut Connection, mut records: &[u8]) -> Result<()> {
    while !records.is_empty() {
        connection.read_tls(&mut records)?;
        connection.process_new_packets()?;
    }
    Ok(())
}

fn take_records(connection: &mut Connection) -> Result<Vec<u8>> {
    let mut records = Vec::new();
    while connection.wants_write() {
        connection.write_tls(&mut records)?;
    }
    Ok(records)
}

impl RecordLayer for Connection {
    const NAME: &str = "rustls buffered";

    fn accept_client(config: Arc<ServerConfig>, client: &mut Connection) -> Result<Self> {
        let mut server = Connection::from(ServerConnection::new(config)?);
        while server.is_handshaking() {
            receive_records(&mut server, &take_records(client)?)?;
            receive_records(client, &take_records(&mut server)?)?;
        }
        Ok(server)
    }

    fn open_record(&mut self, record: &mut [u8], mut consume: impl FnMut(&[u8])) -> Result<()> {
        receive_records(self, record)?;
        let mut reader = self.reader();
        let payload = reader.fill_buf()?;
        consume(payload);
        let length = payload.len();
        reader.consume(length);
        Ok(())
    }

    fn seal_record(&mut self, payload: &[u8], mut record: &mut [u8]) -> Result<()> {
        self.writer().write_all(payload)?;
        self.write_tls(&mut record)?;
        Ok(())
    }
}

impl RecordLayer for UnbufferedServerConnection {
    const NAME: &str = "rustls unbuffered";

    fn accept_client(config: Arc<ServerConfig>, client: &mut Connection) -> Result<Self> {
        let (mut server, mut incoming, mut outgoing) = (Self::new(config)?, Vec::new(), [0; 4096]);
        while server.is_handshaking() || server.wants_write() {
            incoming.extend(take_records(client)?);
            let status = server.process_tls_records(&mut incoming);
            let discard_length = status.discard;
            match status.state? {
                ConnectionState::EncodeTlsData(mut state) => {
                    let length = state.encode(&mut outgoing)?;
                    receive_records(client, &outgoing[..length])?;
                }
                ConnectionState::TransmitTlsData(state) => state.done(),
                _ => {}
            }
            incoming.drain(..discard_length);
        }
        Ok(server)
    }

    fn open_record(&mut self, record: &mut [u8], mut consume: impl FnMut(&[u8])) -> Result<()> {
        let ConnectionState::ReadTraffic(mut state) = self.process_tls_records(record).state? else {
            bail!("expected state ReadTraffic");
        };
        consume(state.next_record().context("ReadTraffic has no record")??.payload);
        Ok(())
    }

    fn seal_record(&mut self, payload: &[u8], record: &mut [u8]) -> Result<()> {
        let ConnectionState::WriteTraffic(mut state) = self.process_tls_records(&mut []).state? else {
            bail!("expected state WriteTraffic");
        };
        state.encrypt(payload, record)?;
        Ok(())
    }
}

struct TrafficKey {
    key: LessSafeKey,
    iv: [u8; 12],
    sequence_number: u64,
}

impl TrafficKey {
    fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&AES_256_GCM, key, iv),
            _ => bail!("expected an AES-GCM cipher suite"),
        };
        let key = LessSafeKey::new(UnboundKey::new(algorithm, key.as_ref())?);
        Ok(Self { key, iv: iv.as_ref().try_into()?, sequence_number })
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.sequence_number.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Application data records only: no alerts, padding or key updates.
struct InPlace {
    receive_key: TrafficKey,
    send_key: TrafficKey,
    /// Retained because a real link needs it for key updates.
    _key_schedule: KernelConnection<ServerConnectionData>,
}

impl RecordLayer for InPlace {
    const NAME: &str = "in place";

    fn accept_client(config: Arc<ServerConfig>, client: &mut Connection) -> Result<Self> {
        let server = UnbufferedServerConnection::accept_client(config, client)?;
        let (secrets, _key_schedule) = server.dangerous_into_kernel_connection()?;
        Ok(Self { receive_key: TrafficKey::new(secrets.rx)?, send_key: TrafficKey::new(secrets.tx)?, _key_schedule })
    }

    fn open_record(&mut self, record: &mut [u8], mut consume: impl FnMut(&[u8])) -> Result<()> {
        let (header, body) = record.split_at_mut(HEADER_LENGTH);
        let nonce = self.receive_key.take_nonce();
        let [payload @ .., APPLICATION_DATA] = self.receive_key.key.open_in_place(nonce, Aad::from(header), body)?
        else {
            bail!("expected content type {APPLICATION_DATA}");
        };
        consume(payload);
        Ok(())
    }

    fn seal_record(&mut self, payload: &[u8], record: &mut [u8]) -> Result<()> {
        let (header, body) = record.split_at_mut(HEADER_LENGTH);
        let [length_high, length_low] = u16::try_from(body.len())?.to_be_bytes();
        header.copy_from_slice(&[APPLICATION_DATA, 3, 3, length_high, length_low]);
        body[payload.len()] = APPLICATION_DATA;
        let (plaintext, tag) = body.split_at_mut(payload.len() + 1);
        let nonce = self.send_key.take_nonce();
        tag.copy_from_slice(
            self.send_key.key.seal_in_place_separate_tag(nonce, Aad::from(header), plaintext)?.as_ref(),
        );
        Ok(())
    }
}

fn create_configs(suite: SupportedCipherSuite) -> Result<Configs> {
    let provider = Arc::new(CryptoProvider { cipher_suites: vec![suite], ..provider::default_provider() });
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone())?;
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let private_key = rustls::pki_types::PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], private_key.into())?;
    server.enable_secret_extraction = true;
    server.send_tls13_tickets = 0;
    Ok((Arc::new(client), Arc::new(server)))
}

fn create_connection<R: RecordLayer>(configs: &Configs) -> Result<(Connection, R)> {
    let mut client = ClientConnection::new(configs.0.clone(), "localhost".try_into()?)?.into();
    let server = R::accept_client(configs.1.clone(), &mut client)?;
    Ok((client, server))
}

/// Sends `payload` in each direction and returns the server's seal and open durations.
fn exchange_records(client: &mut Connection, server: &mut impl RecordLayer, payload: &[u8]) -> Result<[Duration; 2]> {
    let mut record = vec![0; payload.len() + RECORD_OVERHEAD];
    client.seal_record(payload, &mut record)?;
    let (open_start, mut opened_length) = (Instant::now(), 0);
    server.open_record(&mut record, |opened| opened_length = black_box(opened).len())?;
    let open_duration = open_start.elapsed();
    ensure!(opened_length == payload.len(), "opened {opened_length} bytes, expected {}", payload.len());

    record[HEADER_LENGTH..][..payload.len()].copy_from_slice(payload);
    let (seal_start, mut is_equal) = (Instant::now(), false);
    server.seal_record(payload, &mut record)?;
    let seal_duration = seal_start.elapsed();
    client.open_record(&mut record, |opened| is_equal = opened == payload)?;
    ensure!(is_equal, "the client's plaintext differs from the payload");
    Ok([seal_duration, open_duration])
}

/// Measures nanoseconds per KiB to seal and to open records of `payload_length` bytes.
fn create_case<R: RecordLayer>(suite: SupportedCipherSuite, payload_length: usize) -> Case<2> {
    Case::new(format!("{}, {:?}, {} KiB", R::NAME, suite.suite(), payload_length >> 10), move || {
        let (mut client, mut server) = create_connection::<R>(&create_configs(suite)?)?;
        let payload = generate_random_bytes(payload_length);
        let (mut totals, mut byte_count) = ([Duration::ZERO; 2], 0);
        while totals[0] + totals[1] < RUN_DURATION {
            let durations = exchange_records(&mut client, &mut server, &payload)?;
            totals = [totals[0] + durations[0], totals[1] + durations[1]];
            byte_count += payload_length;
        }
        Ok(totals.map(|total| total.as_nanos() as f64 * 1024.0 / byte_count as f64))
    })
}

pub fn create_roofline_case() -> Case<2> {
    create_case::<InPlace>(provider::cipher_suite::TLS13_AES_128_GCM_SHA256, MAX_PAYLOAD_LENGTH)
}

fn add_cases<R: RecordLayer>(cases: &mut Vec<Case<2>>) -> Result<()> {
    use provider::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    let configs = create_configs(TLS13_AES_128_GCM_SHA256)?;
    let heap_bytes = measure_heap_bytes(|| {
        let (mut client, mut server) = create_connection::<R>(&configs)?;
        exchange_records(&mut client, &mut server, &[0; MAX_PAYLOAD_LENGTH])?;
        Ok(Box::new(server))
    })?;
    println!("{}: {heap_bytes} heap bytes per idle connection, after one 16 KiB record in each direction", R::NAME);
    cases.push(create_case::<R>(TLS13_AES_128_GCM_SHA256, MAX_PAYLOAD_LENGTH));
    cases.push(create_case::<R>(TLS13_AES_128_GCM_SHA256, 1024));
    cases.push(create_case::<R>(TLS13_AES_256_GCM_SHA384, MAX_PAYLOAD_LENGTH));
    Ok(())
}

pub fn compare_record_layers(run_count: usize) -> Result<()> {
    let mut cases = Vec::new();
    add_cases::<Connection>(&mut cases)?;
    add_cases::<UnbufferedServerConnection>(&mut cases)?;
    add_cases::<InPlace>(&mut cases)?;
    compare_cases("Records, suite, record size", ["seal, ns per KiB", "open, ns per KiB"], run_count, cases)?;
    Ok(())
}
