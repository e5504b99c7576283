//! The race between the addresses and modes of one dial.
//!
//! An attempt has three steps: resolve, connect and handshake. Steps wait in one queue. The next one starts when a
//! running step fails or is overdue, and no step is cancelled before the race ends. A handshake costs far more bytes
//! than a SYN, so a connection that comes up while another handshake is on schedule waits in the queue too.

use std::{collections::VecDeque, io, net::SocketAddr, time::Duration};

use futures_util::{
    TryFutureExt,
    stream::{FuturesUnordered, StreamExt},
};
use socket2::SockRef;
use tokio::{
    net::{TcpSocket, TcpStream},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    DialError, Dialer, Interception, Mode, ModeSetting, nat64,
    resolver::Address,
    route::{Hop, Route, Workarounds},
};
use crate::{HandshakeError, HttpsStream, Socket, Tunnel, platform};

/// The connection attempt delay of RFC 8305.
const MIN_STAGGER: Duration = Duration::from_millis(250);
const MAX_STAGGER: Duration = Duration::from_secs(4);
/// How long an overdue direct connect delays a known diagnosis. A network that needs a proxy usually drops direct SYNs,
/// and waiting for their timeout would hide the proxy's answer behind the caller's timeout.
const DIAGNOSIS_DELAY: Duration = Duration::from_secs(2);
/// A handshake that takes this long is repeated with small segments, since its certificate may not pass an MTU black
/// hole. An overloaded listener refuses sooner.
const SMALL_SEGMENT_DELAY: Duration = Duration::from_secs(4);
/// Fits the 576 bytes that every IPv4 path carries.
const SMALL_SEGMENT_SIZE: u32 = 536;

#[derive(Clone, PartialEq, Eq)]
pub struct Attempt {
    pub target: Address,
    /// Also `None` until a PAC file has named it.
    pub proxy: Option<Address>,
    pub mode: Mode,
    /// Whether to try the same route with WebSocket toggled, if it connects and the handshake fails or stalls.
    pub has_fallback: bool,
}

impl Attempt {
    pub fn lacks_proxy(&self) -> bool {
        self.mode.uses_proxy() && self.proxy.is_none()
    }

    pub fn create_route(&self, endpoint: SocketAddr, has_small_segments: bool) -> Route {
        let hop = Hop { target: self.target.clone(), endpoint, proxy: self.proxy.clone() };
        Route { hop, mode: self.mode, has_small_segments }
    }
}

/// The durations of the steps of a successful attempt.
#[derive(Clone, Copy, Default)]
pub struct Timing {
    pub connect: Duration,
    pub handshake: Duration,
}

pub struct Winner<T> {
    pub value: T,
    pub route: Route,
    pub timing: Timing,
}

/// The socket address is that of the proxy if the attempt uses it.
enum Step {
    Resolve,
    Connect(SocketAddr),
    Handshake { stream: TcpStream, endpoint: SocketAddr, connect_time: Duration },
}

enum Outcome<T> {
    Selected(Vec<Attempt>),
    Resolved(Vec<SocketAddr>),
    Connected(Step),
    Finished(Winner<T>),
}

pub struct Race<'a> {
    dialer: &'a Dialer,
    previous_timing: Timing,
    workarounds: Workarounds,
    queue: VecDeque<(Attempt, Step)>,
    /// The id of the step that started last, and when it becomes overdue.
    leader: (usize, Instant),
    is_leader_handshake: bool,
    error: DialError,
}

impl<'a> Race<'a> {
    pub fn new(dialer: &'a Dialer, attempts: Vec<Attempt>) -> Self {
        let history = dialer.lock_history();
        Self {
            dialer,
            previous_timing: history.timing,
            workarounds: history.workarounds.clone(),
            queue: attempts.into_iter().map(|attempt| (attempt, Step::Resolve)).collect(),
            leader: (0, Instant::now()),
            is_leader_handshake: false,
            error: DialError::NoAddresses,
        }
    }

    pub async fn run<T, Handshake>(mut self, handshake: &impl Fn(Socket) -> Handshake) -> Result<Winner<T>, DialError>
    where
        Handshake: Future<Output = Result<T, HandshakeError>>,
    {
        let (dialer, has_small_segments) = (self.dialer, self.workarounds.needs_small_segments);
        let mut running = FuturesUnordered::new();
        // The running steps that a diagnosis does not cancel: handshakes, and all steps through the proxy.
        let mut awaited_count = 0;
        loop {
            if (running.is_empty() || Instant::now() >= self.leader.1)
                && let Some((attempt, step)) = self.take_step()
            {
                let id = self.leader.0;
                let endpoint = if let Step::Handshake { endpoint, .. } = step { Some(endpoint) } else { None };
                awaited_count += usize::from(endpoint.is_some() || attempt.mode.uses_proxy());
                running.push(async move {
                    let outcome = run_step(dialer, &attempt, has_small_segments, step, handshake).await;
                    (id, attempt, endpoint, outcome)
                });
            }
            if running.is_empty() {
                return Err(self.error);
            }
            let is_giving_up = self.queue.is_empty() && awaited_count == 0 && self.error.is_diagnosis();
            let (id, attempt, handshake_endpoint, outcome) = tokio::select! {
                biased;
                Some(completed) = running.next() => completed,
                () = sleep_until(self.leader.1), if !self.queue.is_empty() => continue,
                () = sleep_until(self.leader.1 + DIAGNOSIS_DELAY), if is_giving_up => return Err(self.error),
            };
            awaited_count -= usize::from(handshake_endpoint.is_some() || attempt.mode.uses_proxy());
            // Progress of an older attempt preempts the leader, unless that is a handshake.
            if id == self.leader.0 || (outcome.is_ok() && !self.is_leader_handshake) {
                self.leader.1 = Instant::now();
            }
            match outcome {
                Ok(Outcome::Finished(winner)) => return Ok(winner),
                Ok(Outcome::Selected(attempts)) => self.queue_selection(attempts),
                Ok(Outcome::Resolved(endpoints)) => self.queue_endpoints(attempt, endpoints),
                Ok(Outcome::Connected(step)) => self.queue.push_front((attempt, step)),
                Err(error) => self.record_failure(&attempt, handshake_endpoint, error),
            }
        }
    }

    /// Makes the next step the leader. Starting a handshake queues its fallback.
    fn take_step(&mut self) -> Option<(Attempt, Step)> {
        let (attempt, step) = self.queue.pop_front()?;
        let expected_time = match step {
            Step::Resolve | Step::Connect(_) => self.previous_timing.connect,
            Step::Handshake { endpoint, connect_time, .. } => {
                if attempt.has_fallback {
                    self.queue.push_back((build_fallback(&attempt), Step::Connect(endpoint)));
                }
                // Link TLS and one exchange of the caller's, after the outer TLS and the upgrade if there are any.
                let round_trip_count = if attempt.mode.uses_websocket() { 4 } else { 2 };
                // A proxy or a satellite modem may answer the SYN locally, and then only the history is a guide.
                self.previous_timing.handshake.max(connect_time * round_trip_count)
            }
        };
        self.leader = (self.leader.0 + 1, Instant::now() + (expected_time * 3 / 2).clamp(MIN_STAGGER, MAX_STAGGER));
        self.is_leader_handshake = matches!(step, Step::Handshake { .. });
        Some((attempt, step))
    }

    /// Queues the routes of a PAC file next. Where the dial has a direct attempt anyway, `DIRECT` only moves that.
    fn queue_selection(&mut self, attempts: Vec<Attempt>) {
        for attempt in attempts.into_iter().rev() {
            if attempt.proxy.is_some() || self.dialer.setting != ModeSetting::Auto {
                self.queue.push_front((attempt, Step::Resolve));
            } else if let Some(index) =
                self.queue.iter().position(|(it, _)| it.target == attempt.target && !it.mode.uses_proxy())
            {
                self.queue.make_contiguous()[..=index].rotate_right(1);
            }
        }
    }

    /// Queues the first endpoint next, the others after the remaining addresses of the same mode, and avoided ones last.
    fn queue_endpoints(&mut self, attempt: Attempt, endpoints: Vec<SocketAddr>) {
        let is_avoided =
            |&it: &SocketAddr| self.workarounds.avoided_hops.contains(&attempt.create_route(it, false).hop);
        let (avoided, endpoints): (Vec<_>, Vec<_>) = endpoints.into_iter().partition(is_avoided);
        let end = self.queue.iter().take_while(|(queued, _)| queued.mode == attempt.mode).count();
        for (index, &endpoint) in endpoints.iter().enumerate() {
            self.queue.insert(if index == 0 { 0 } else { end + index }, (attempt.clone(), Step::Connect(endpoint)));
        }
        self.queue.extend(avoided.into_iter().map(|endpoint| (attempt.clone(), Step::Connect(endpoint))));
    }

    fn record_failure(&mut self, attempt: &Attempt, handshake_endpoint: Option<SocketAddr>, error: DialError) {
        tracing::debug!(event = "dial_attempt_failed", target_address = %attempt.target, mode = %attempt.mode, %error);
        let fallback_mode = build_fallback(attempt).mode;
        let fallback_index = self.queue.iter().position(|(queued, step)| {
            matches!(step, Step::Connect(endpoint) if Some(*endpoint) == handshake_endpoint)
                && (queued.mode, &queued.target) == (fallback_mode, &attempt.target)
        });
        if let Some(index) = fallback_index {
            if error.is_from_node() {
                self.queue.remove(index);
            } else if matches!(error, DialError::Intercepted { .. } | DialError::WrongKey { .. }) {
                // An interceptor answers for every address alike, so the fallback moves to the front. So does the default
                // backend of a load balancer that routes by SNI, which only a WebSocket sends.
                self.queue.make_contiguous()[..=index].rotate_right(1);
            }
        }
        self.error = self.error.clone().select_by_rank(error);
    }
}

fn build_fallback(attempt: &Attempt) -> Attempt {
    let mode = Mode::new(attempt.mode.uses_proxy(), !attempt.mode.uses_websocket());
    Attempt { mode, has_fallback: false, ..attempt.clone() }
}

async fn run_step<T, Handshake>(
    dialer: &Dialer,
    attempt: &Attempt,
    has_small_segments: bool,
    step: Step,
    handshake: &impl Fn(Socket) -> Handshake,
) -> Result<Outcome<T>, DialError>
where
    Handshake: Future<Output = Result<T, HandshakeError>>,
{
    match step {
        Step::Resolve if attempt.lacks_proxy() => dialer.select_proxies(attempt).await.map(Outcome::Selected),
        Step::Resolve => resolve_endpoints(dialer, attempt).await.map(Outcome::Resolved),
        Step::Connect(endpoint) => {
            let (stream, connect_time) =
                connect_hop(dialer, &attempt.create_route(endpoint, has_small_segments)).await?;
            Ok(Outcome::Connected(Step::Handshake { stream, endpoint, connect_time }))
        }
        Step::Handshake { stream, endpoint, connect_time } => {
            let route = attempt.create_route(endpoint, has_small_segments);
            let repeat_handshake = async {
                sleep(SMALL_SEGMENT_DELAY).await;
                let route = attempt.create_route(endpoint, true);
                let (value, timing) = Box::pin(connect_route(dialer, &route, handshake)).await.ok()?;
                Some(Winner { value, route, timing })
            };
            tokio::select! {
                biased;
                result = run_handshake(dialer, &route, stream, handshake) => {
                    let (value, handshake_time) = result?;
                    let timing = Timing { connect: connect_time, handshake: handshake_time };
                    Ok(Outcome::Finished(Winner { value, route: route.clone(), timing }))
                }
                Some(winner) = repeat_handshake, if !has_small_segments => Ok(Outcome::Finished(winner)),
            }
        }
    }
}

/// A proxy resolves the target itself: its clients often have no DNS for outside names.
pub async fn resolve_endpoints(dialer: &Dialer, attempt: &Attempt) -> Result<Vec<SocketAddr>, DialError> {
    let (proxy, target) = (dialer.find_proxy(attempt.proxy.as_ref()), &attempt.target);
    let answer = dialer.resolver.resolve(attempt.proxy.as_ref().unwrap_or(target), dialer.step_timeout).await;
    let endpoints = answer.map_err(|error| match proxy {
        Some(proxy) => proxy.build_unreachable_error(error),
        None => DialError::Dns { host: target.host.to_string(), reason: error.to_string() },
    })?;
    Ok(nat64::add_translations(&dialer.resolver, endpoints).await)
}

/// Runs the steps of one route, without a race.
pub async fn connect_route<T, Handshake>(
    dialer: &Dialer,
    route: &Route,
    handshake: &impl Fn(Socket) -> Handshake,
) -> Result<(T, Timing), DialError>
where
    Handshake: Future<Output = Result<T, HandshakeError>>,
{
    let (stream, connect_time) = connect_hop(dialer, route).await?;
    let (value, handshake_time) = run_handshake(dialer, route, stream, handshake).await?;
    Ok((value, Timing { connect: connect_time, handshake: handshake_time }))
}

/// Returns a connection to the route's target, and the duration of the last round trip that it took.
async fn connect_hop(dialer: &Dialer, route: &Route) -> Result<(TcpStream, Duration), DialError> {
    let (proxy, target) = (&dialer.find_proxy(route.hop.proxy.as_ref()), &route.hop.target);
    let start = Instant::now();
    let connect = || {
        connect_endpoint(dialer, route).map_err(move |error| match proxy {
            Some(proxy) => proxy.build_unreachable_error(error),
            None => DialError::from_connect_error(target.to_string(), &error),
        })
    };
    let stream = connect().await?;
    match proxy {
        Some(proxy) => proxy.open_connection(stream, target, dialer.step_timeout, connect).await,
        None => {
            // The kernel has no sample if it has repeated the SYN.
            let kernel_rtt = platform::get_kernel_rtt(SockRef::from(&stream)).ok().filter(|rtt| !rtt.is_zero());
            Ok((stream, kernel_rtt.unwrap_or_else(|| start.elapsed())))
        }
    }
}

async fn connect_endpoint(dialer: &Dialer, route: &Route) -> io::Result<TcpStream> {
    let socket = if route.hop.endpoint.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    platform::configure_link_socket(SockRef::from(&socket), dialer.congestion_control.as_deref())?;
    if route.has_small_segments {
        platform::limit_segment_size(SockRef::from(&socket), SMALL_SEGMENT_SIZE);
    }
    timeout(dialer.step_timeout, socket.connect(route.hop.endpoint)).await?
}

/// Also returns the handshake's duration.
async fn run_handshake<T, Handshake>(
    dialer: &Dialer,
    route: &Route,
    stream: TcpStream,
    handshake: &impl Fn(Socket) -> Handshake,
) -> Result<(T, Duration), DialError>
where
    Handshake: Future<Output = Result<T, HandshakeError>>,
{
    let (start, target) = (Instant::now(), &route.hop.target);
    let exchange = async {
        let socket = match route.mode.uses_websocket() {
            true => open_tunnel(stream, target).await?,
            false => Socket::Tcp(stream),
        };
        handshake(socket).await.map_err(|error| DialError::from_handshake_error(target.to_string(), error))
    };
    let result = timeout(dialer.step_timeout, exchange).await;
    Ok((result.unwrap_or_else(|_| Err(DialError::TimedOut { address: target.to_string() }))?, start.elapsed()))
}

async fn open_tunnel(stream: TcpStream, target: &Address) -> Result<Socket, DialError> {
    let authority = if target.port == 443 { target.host.to_string() } else { target.to_string() };
    let upgrade = async { Tunnel::connect(HttpsStream::connect(stream, &target.host).await?, &authority).await };
    let address = target.to_string();
    match upgrade.await {
        Ok(Ok(tunnel)) => Ok(Socket::Tunnel(Box::new(tunnel))),
        Ok(Err(status)) => Err(DialError::Intercepted { address, evidence: Interception::WebSocketRefused(status) }),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            Err(DialError::Intercepted { address, evidence: Interception::ForeignTls(error.to_string()) })
        }
        Err(error) => Err(DialError::Handshake { address, error: error.into() }),
    }
}
