//! Serves the console by plain HTTP on loopback, for `weir dev` and for an SSH tunnel.

use std::{convert::Infallible, future::pending, net::SocketAddr, sync::Arc, time::Duration};

use tokio::{
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::Transport;
use crate::{
    controller::Controller,
    http_connection::{close_after, serve_requests},
};

const MAX_CONNECTION_COUNT: usize = 128;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct ConsoleListener(Option<TcpListener>);

impl ConsoleListener {
    /// A busy port is only logged, because the network needs its controller and not the console.
    pub async fn bind(address: Option<SocketAddr>) -> Self {
        let Some(address) = address else { return Self(None) };
        let result = TcpListener::bind(address).await;
        Self(result.inspect_err(|error| tracing::error!(event = "console_not_started", %address, %error)).ok())
    }

    /// Dropping the future closes every connection.
    pub async fn serve(self, controller: Arc<Controller>) -> Infallible {
        let Some(listener) = self.0 else { return pending().await };
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            if connections.len() >= MAX_CONNECTION_COUNT {
                connections.join_next().await;
            }
            let Ok((stream, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let (start, controller) = (controller.start_http_request(), controller.clone());
            connections.spawn(timeout(CONNECTION_TIMEOUT, async move {
                let answer_request = async |request| {
                    let mut response =
                        controller.answer_console_request(request, Transport::Loopback, start, || {}).await;
                    close_after(&mut response);
                    response
                };
                _ = serve_requests(stream, |request| (false, answer_request(request))).await;
            }));
        }
    }
}
