//! CPU time of a tokio thread that copies bytes between two loopback TCP connections. Other threads generate the
//! load and verify every byte. On loopback, a send also runs the receiver's TCP input path, which this time includes.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use socket2::{Domain, Socket, Type};

use crate::{compute_cost_per_kibibyte, generate_random_bytes};

const CALL_SIZE: usize = 64 << 10;
/// Not a multiple of `CALL_SIZE`, so a lost or repeated buffer changes the data.
const BLOCK_LENGTH: usize = 262_139;
const BLOCK_COUNT: usize = 2048;

/// Returns CUBIC if this process may use it, and otherwise Reno, which Linux always allows.
pub fn select_congestion_control() -> &'static str {
    if create_socket("cubic").is_ok() { "cubic" } else { "reno" }
}

/// Sets the congestion control before the handshake: a socket that was connected with BBR keeps its pacing cost.
fn create_socket(congestion_control: &str) -> Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_tcp_congestion(congestion_control.as_bytes())?;
    socket.set_tcp_nodelay(true)?;
    Ok(socket)
}

/// Returns the forwarder's nonblocking end and the load's blocking end of a new connection.
pub fn create_connection() -> Result<(TcpStream, TcpStream)> {
    let listener = create_socket(select_congestion_control())?;
    listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
    listener.listen(1)?;
    let load = create_socket(select_congestion_control())?;
    load.connect(&listener.local_addr()?)?;
    let (forwarder, _) = listener.accept()?;
    forwarder.set_nonblocking(true)?;
    Ok((forwarder.into(), load.into()))
}

pub fn get_thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the call.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Copies `input` to `output` until end of file and returns the CPU time used.
async fn forward_bytes(input: TcpStream, output: TcpStream) -> Result<Duration> {
    let mut input = tokio::io::BufReader::with_capacity(CALL_SIZE, tokio::net::TcpStream::from_std(input)?);
    let mut output = tokio::net::TcpStream::from_std(output)?;
    let start = get_thread_cpu_time();
    tokio::io::copy_buf(&mut input, &mut output).await?;
    Ok(get_thread_cpu_time() - start)
}

pub fn measure_forwarding() -> Result<f64> {
    let ((input, mut source), (output, mut sink)) = (create_connection()?, create_connection()?);
    let block = &generate_random_bytes(BLOCK_LENGTH);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    // Each thread owns its sockets, so an error in one closes them and ends the other two.
    thread::scope(|scope| {
        let source_thread = scope.spawn(move || (0..BLOCK_COUNT).try_for_each(|_| source.write_all(block)));
        let sink_thread = scope.spawn(move || {
            let mut buffer = vec![0; BLOCK_LENGTH];
            for index in 0..BLOCK_COUNT {
                sink.read_exact(&mut buffer)?;
                ensure!(buffer == *block, "block {index} differs from the data sent");
            }
            Ok(())
        });
        let cpu_time = runtime.block_on(forward_bytes(input, output));
        sink_thread.join().expect("the sink thread panicked")?;
        source_thread.join().expect("the source thread panicked")?;
        Ok(compute_cost_per_kibibyte(cpu_time?, BLOCK_COUNT * BLOCK_LENGTH))
    })
}
