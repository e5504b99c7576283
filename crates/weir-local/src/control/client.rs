//! The calling side of the control API.

use std::{fmt::Display, io, net::SocketAddr, time::Duration};

use http_body_util::{BodyExt, Empty};
use hyper::{
    Method, Request, Response, StatusCode,
    body::{Bytes, Incoming},
    client::conn::http1,
    header,
};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use weir_directory::{Destination, Protocol, StateDirectory};

use super::{
    ControlFile, Diagnosis, Ping, Status,
    api::{
        DIAGNOSIS_PATH, EVENTS_PATH, FORWARD_PATH, PING_PATH, PROGRESS_QUERY, Progress, REPORT_HEADER, REPORT_PATH,
        RESET_PATH, ReportLine, STATUS_PATH,
    },
};

/// Above the longest time that a client takes to answer, so it expires only if the client is suspended.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    #[error("no client is running; start one with `weir client`")]
    NotRunning,
    #[error("cannot reach the running client: {0}")]
    Io(#[from] io::Error),
    #[error("the connection to the running client was lost")]
    Http(#[from] hyper::Error),
    #[error("the running client did not answer within {RESPONSE_TIMEOUT:?}")]
    Timeout,
    #[error("the running client answered with status {0}; it may be another release")]
    Status(StatusCode),
    #[error("the running client's answer is malformed; it may be another release: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error("`weir connect` carries only TCP; use `weir forward add` for {0}")]
    UdpTunnel(String),
    /// The network did not carry out the request.
    #[error("{}", .0.message)]
    Failed(Diagnosis),
}

#[derive(Clone)]
pub struct ControlClient {
    pub(crate) file: ControlFile,
}

/// A blocking socket that carries a stream. It takes data before the service has accepted.
pub(crate) struct OpenTunnel {
    pub socket: std::net::TcpStream,
    /// The start of the service's data.
    pub initial_data: Bytes,
    pub report: PendingReport,
    pub report_id: Option<header::HeaderValue>,
}

pub(crate) struct PendingReport(Response<Incoming>);

impl PendingReport {
    /// Waits until the stream has ended, and meanwhile passes each earlier line to `record_progress`.
    pub async fn receive_report(self, mut record_progress: impl FnMut(Progress)) -> Result<Diagnosis, ControlError> {
        let (mut body, mut data) = (self.0.into_body(), Vec::new());
        while let Some(frame) = body.frame().await {
            data.extend(frame?.into_data().unwrap_or_default());
            while let Some(end) = data.iter().position(|&byte| byte == b'\n') {
                match serde_json::from_slice(data.drain(..=end).as_slice())? {
                    ReportLine::End(report) => return Ok(report),
                    ReportLine::Progress(progress) => record_progress(progress),
                }
            }
        }
        Err(io::Error::from(io::ErrorKind::UnexpectedEof).into())
    }
}

impl ControlClient {
    /// Finds the client that runs with `state_directory`, or returns [`ControlError::NotRunning`].
    pub fn locate(state_directory: &StateDirectory) -> Result<Self, ControlError> {
        ControlFile::load(state_directory)?.map(|file| Self { file }).ok_or(ControlError::NotRunning)
    }

    /// Makes the client ping its relays, and returns its state after the first reply.
    pub async fn get_status(&self) -> Result<Status, ControlError> {
        decode_body(self.send_request(Method::GET, STATUS_PATH, None).await?).await
    }

    /// Measures the round trip to each hop of the path to `service`, which is built if need be.
    pub async fn ping_service(&self, service: &impl Display) -> Result<Ping, ControlError> {
        decode_body(self.send_request(Method::GET, &format!("{PING_PATH}/{service}"), None).await?).await
    }

    pub async fn get_diagnosis(&self, service: Option<&Destination>) -> Result<Diagnosis, ControlError> {
        let path = service.map_or(DIAGNOSIS_PATH.into(), |service| format!("{DIAGNOSIS_PATH}/{service}"));
        decode_body(self.send_request(Method::GET, &path, None).await?).await
    }

    /// Adds a forward or moves it, and returns the bound address.
    pub async fn add_forward(&self, service: &Destination, address: SocketAddr) -> Result<SocketAddr, ControlError> {
        decode_body(self.send_request(Method::PUT, &format!("{FORWARD_PATH}/{service}?{address}"), None).await?).await
    }

    /// Returns the address that the forward had. Its open streams continue.
    pub async fn remove_forward(&self, service: &Destination) -> Result<Option<SocketAddr>, ControlError> {
        decode_body(self.send_request(Method::DELETE, &format!("{FORWARD_PATH}/{service}"), None).await?).await
    }

    /// Returns a body of JSON lines: the recent events, then new ones until the client stops.
    pub(crate) async fn follow_events(&self) -> Result<Incoming, ControlError> {
        Ok(self.send_request(Method::GET, EVENTS_PATH, None).await?.into_body())
    }

    pub(crate) async fn open_tunnel(&self, service: &Destination) -> Result<OpenTunnel, ControlError> {
        if service.protocol == Protocol::Udp {
            return Err(ControlError::UdpTunnel(service.to_string()));
        }
        let report = self.send_request(Method::POST, &format!("{REPORT_PATH}?{PROGRESS_QUERY}"), None).await?;
        let report_id = report.headers().get(REPORT_HEADER).cloned();
        let response = self.send_request(Method::CONNECT, &service.to_string(), report_id.as_ref()).await?;
        let upgraded = hyper::upgrade::on(response).await?;
        let parts = upgraded.downcast::<TokioIo<TcpStream>>().expect("`send_request` uses this type");
        let socket = parts.io.into_inner().into_std()?;
        socket.set_nonblocking(false)?;
        let _ = weir_transport::platform::disable_kernel_pacing((&socket).into());
        Ok(OpenTunnel { socket, initial_data: parts.read_buf, report: PendingReport(report), report_id })
    }

    pub(crate) async fn announce_reset(&self, report_id: Option<&header::HeaderValue>) -> Result<(), ControlError> {
        self.send_request(Method::POST, RESET_PATH, report_id).await.map(drop)
    }

    async fn send_request(
        &self,
        method: Method,
        uri: &str,
        report_id: Option<&header::HeaderValue>,
    ) -> Result<Response<Incoming>, ControlError> {
        let mut request = Request::builder()
            .method(method)
            .uri(uri)
            .header(header::HOST, self.file.address.to_string())
            .header(header::AUTHORIZATION, format!("Bearer {}", self.file.token));
        if let Some(report_id) = report_id {
            request = request.header(REPORT_HEADER, report_id);
        }
        let request = request.body(Empty::<Bytes>::new()).map_err(io::Error::other)?;
        let exchange = async {
            let socket = TcpStream::connect(self.file.address).await?;
            // If this process is killed, a service must not see the end of its input.
            socket.set_zero_linger()?;
            socket.set_nodelay(true)?;
            let (mut sender, connection) = http1::handshake(TokioIo::new(socket)).await?;
            tokio::spawn(connection.with_upgrades());
            let response = sender.send_request(request).await?;
            match response.status() {
                StatusCode::OK => Ok(response),
                StatusCode::BAD_GATEWAY => Err(ControlError::Failed(decode_body(response).await?)),
                status => Err(ControlError::Status(status)),
            }
        };
        tokio::time::timeout(RESPONSE_TIMEOUT, exchange).await.map_err(|_| ControlError::Timeout)?
    }
}

async fn decode_body<T: DeserializeOwned>(response: Response<Incoming>) -> Result<T, ControlError> {
    Ok(serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?)
}
