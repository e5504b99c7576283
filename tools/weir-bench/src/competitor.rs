//! A plain CUBIC transfer that shares the bottleneck.

use std::{io, net::SocketAddr, time::Duration};

use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket},
    time::{Instant, sleep_until},
};

pub struct Competitor {
    listener: std::net::TcpListener,
}

fn create_socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    SockRef::from(&socket).set_tcp_congestion(b"cubic")?;
    Ok(socket)
}

impl Competitor {
    pub fn bind() -> io::Result<Self> {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
        socket.set_tcp_congestion(b"cubic")?;
        socket.set_nonblocking(true)?;
        socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())?;
        socket.listen(1)?;
        Ok(Self { listener: socket.into() })
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Transfers for `warmup` and then for `duration`. Returns the goodput during `duration`, in Mbit/s.
    pub async fn run_transfer(&self, is_upload: bool, warmup: Duration, duration: Duration) -> io::Result<f64> {
        let near = create_socket()?.connect(self.get_address()?).await?;
        let (far, _) = TcpListener::from_std(self.listener.try_clone()?)?.accept().await?;
        let (mut sender, mut receiver) = if is_upload { (near, far) } else { (far, near) };
        let (mut buffer, mut byte_count) = (vec![0; 1 << 16], 0);
        let measured_from = Instant::now() + warmup;
        let (data, mut deadline) = (buffer.clone(), std::pin::pin!(sleep_until(measured_from + duration)));
        loop {
            tokio::select! {
                written = sender.write(&data) => drop(written?),
                received = receiver.read(&mut buffer) => byte_count += received? * usize::from(Instant::now() >= measured_from),
                () = &mut deadline => break,
            }
        }
        SockRef::from(&sender).set_linger(Some(Duration::ZERO))?;
        Ok(byte_count as f64 * 8e-6 / duration.as_secs_f64())
    }
}
