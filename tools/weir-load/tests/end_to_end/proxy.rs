//! A small proxy that can damage the streams it carries.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use weir_load::Access;

pub const FAULT_OFFSET: usize = 300;
const FAULT_LENGTH: usize = 100;

/// What happens at [`FAULT_OFFSET`] of one direction of every stream.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    FlipBit,
    DropRange,
    RepeatRange,
    Eof,
    Reset,
    /// Forward nothing more in that direction, and keep the connection open.
    Hang,
    /// Forward one byte per millisecond.
    Throttle,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    pub up: Option<Fault>,
    pub down: Option<Fault>,
}

pub struct Proxy {
    pub address: SocketAddr,
    /// The destination and credentials of each handshake.
    pub requests: Arc<Mutex<Vec<String>>>,
}

impl Proxy {
    /// Starts a proxy that speaks `access` and connects every stream to `service`.
    pub async fn start(access: Access, service: SocketAddr, faults: Faults) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Self { address: listener.local_addr().unwrap(), requests: Arc::default() };
        let requests = proxy.requests.clone();
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let requests = requests.clone();
                tokio::spawn(async move {
                    let request = match access {
                        Access::Socks => accept_socks(&mut client).await?,
                        Access::Http => accept_http(&mut client).await?,
                        _ => String::new(),
                    };
                    requests.lock().unwrap().push(request);
                    relay_stream(client, TcpStream::connect(service).await?, faults).await
                });
            }
        });
        proxy
    }
}

async fn accept_socks(client: &mut TcpStream) -> io::Result<String> {
    assert_eq!(client.read_u16().await?, 0x0501);
    let method = client.read_u8().await?;
    client.write_all(&[5, method]).await?;
    let mut username = String::new();
    if method == 2 {
        assert_eq!(client.read_u8().await?, 1);
        username = read_field(client).await?;
        read_field(client).await?;
        client.write_all(&[1, 0]).await?;
    }
    assert_eq!(client.read_u32().await?, 0x0501_0003);
    let (host, port) = (read_field(client).await?, client.read_u16().await?);
    let code = if host == "denied.weir" { 2 } else { 0 };
    client.write_all(&[5, code, 0, 1, 0, 0, 0, 0, 0, 0]).await?;
    Ok(format!("{host}:{port} {username}"))
}

async fn read_field(client: &mut TcpStream) -> io::Result<String> {
    let mut bytes = vec![0; client.read_u8().await?.into()];
    client.read_exact(&mut bytes).await?;
    Ok(String::from_utf8(bytes).unwrap())
}

async fn accept_http(client: &mut TcpStream) -> io::Result<String> {
    let (mut reader, mut request) = (BufReader::new(client), String::new());
    while reader.read_line(&mut request).await? > "\r\n".len() {}
    let status = if request.contains("denied.weir") { "403 Forbidden" } else { "200 OK" };
    reader.write_all(format!("HTTP/1.1 {status}\r\n\r\n").as_bytes()).await?;
    Ok(request)
}

async fn relay_stream(mut client: TcpStream, mut service: TcpStream, faults: Faults) -> io::Result<()> {
    let ((client_reader, client_writer), (service_reader, service_writer)) = (client.split(), service.split());
    let result = tokio::try_join!(
        relay_direction(client_reader, service_writer, faults.up),
        relay_direction(service_reader, client_writer, faults.down),
    );
    if result.is_err() {
        client.set_zero_linger()?;
        service.set_zero_linger()?;
    }
    Ok(())
}

async fn relay_direction(mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>, fault: Option<Fault>) -> io::Result<()> {
    if let Some(fault) = fault {
        tokio::io::copy(&mut (&mut reader).take(FAULT_OFFSET as u64), &mut writer).await?;
        let mut range = vec![0; FAULT_LENGTH];
        reader.read_exact(&mut range).await?;
        match fault {
            Fault::FlipBit => range[0] ^= 1,
            Fault::DropRange => range.clear(),
            Fault::RepeatRange => range.extend_from_within(..),
            Fault::Reset => return Err(io::ErrorKind::ConnectionReset.into()),
            Fault::Throttle => {
                writer.write_all(&range).await?;
                loop {
                    writer.write_u8(reader.read_u8().await?).await?;
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
            Fault::Eof | Fault::Hang => {
                if matches!(fault, Fault::Eof) {
                    writer.shutdown().await?;
                }
                return tokio::io::copy(&mut reader, &mut tokio::io::sink()).await.map(drop);
            }
        }
        writer.write_all(&range).await?;
    }
    tokio::io::copy(&mut reader, &mut writer).await?;
    writer.shutdown().await
}
