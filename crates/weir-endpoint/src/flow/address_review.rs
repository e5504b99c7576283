//! Decides when a connector asks whether a flow still has the right address. UDP has no handshake that would fail, and a
//! program that resolves its name again gets the same flow. If the flow ends, the next datagram opens a new one.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Context,
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use tokio::time::Instant;

/// A flow that gets replies within this time is never reviewed. It also covers the 3 s of an unanswered ARP request.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// Between two reviews that follow ICMP errors.
const ERROR_REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Without an ICMP error, a flow ends once no DNS answer has had its address for this long. One answer shows nothing,
/// since a load balancer returns a part of its addresses, and a server may never reply.
const UNLISTED_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum AddressStatus {
    Current,
    /// This DNS answer lacks the address.
    Unlisted,
    /// The flow should end.
    Outdated,
}

/// The flag says that the address has refused the flow from the start.
pub type AddressCheck = Arc<dyn Fn(std::net::SocketAddr, bool) -> BoxFuture<'static, AddressStatus> + Send + Sync>;

/// The time in which flows avoid an address that has refused one. Their fallback address may drop datagrams without an
/// error, so they stay beyond `ends_at` only if it has replied to one of them.
pub struct FallbackTrial {
    pub ends_at: Instant,
    has_reply: AtomicBool,
}

impl FallbackTrial {
    pub fn new(duration: Duration) -> Self {
        Self { ends_at: Instant::now() + duration, has_reply: AtomicBool::new(false) }
    }

    pub fn record_reply(&self) {
        self.has_reply.store(true, Relaxed);
    }

    pub fn has_reply(&self) -> bool {
        self.has_reply.load(Relaxed)
    }

    pub fn has_failed(&self) -> bool {
        !self.has_reply() && Instant::now() >= self.ends_at
    }
}

#[derive(Default)]
pub(super) struct AddressReview {
    /// The time of the first datagram since the last reply.
    unanswered_since: Option<Instant>,
    has_had_reply: bool,
    /// Whether the first error came before any reply, and within `REPLY_TIMEOUT` of the first datagram.
    has_failed_from_start: Option<bool>,
    /// These two are since the last review.
    has_sent: bool,
    has_error: bool,
    reviewed_at: Option<Instant>,
    /// With whether an ICMP error has started it.
    check: Option<(BoxFuture<'static, AddressStatus>, bool)>,
    /// The time of the first of the latest consecutive results that were `Unlisted`.
    unlisted_since: Option<Instant>,
    /// One for each address that this flow has avoided, until its first reply.
    trials: Vec<Arc<FallbackTrial>>,
    /// Only a datagram sets it, so that a flow that waits for its server's first one stays.
    has_failed_trial: bool,
}

impl AddressReview {
    pub fn new(trials: Vec<Arc<FallbackTrial>>) -> Self {
        Self { trials, ..Self::default() }
    }

    pub fn record_datagram(&mut self) {
        self.unanswered_since.get_or_insert_with(Instant::now);
        self.has_sent = true;
        self.has_failed_trial = self.trials.iter().any(|trial| trial.has_failed());
    }

    pub fn record_reply(&mut self) {
        self.trials.iter().for_each(|trial| trial.record_reply());
        *self = Self { has_had_reply: true, reviewed_at: self.reviewed_at, ..Self::default() };
    }

    pub fn record_error(&mut self) {
        let is_early = !self.has_had_reply && self.unanswered_since.is_some_and(|it| it.elapsed() < REPLY_TIMEOUT);
        self.has_failed_from_start.get_or_insert(is_early);
        self.has_error = true;
    }

    /// Returns whether the flow should end. `start_check` gets the flag of [`AddressCheck`].
    pub fn poll_outdated(
        &mut self,
        context: &mut Context<'_>,
        start_check: impl FnOnce(bool) -> BoxFuture<'static, AddressStatus>,
    ) -> bool {
        if self.has_failed_trial {
            return true;
        }
        let is_due = |interval| self.reviewed_at.is_none_or(|it| it.elapsed() >= interval);
        let is_silent = || self.has_sent && self.unanswered_since.is_some_and(|it| it.elapsed() >= REPLY_TIMEOUT);
        if self.check.is_none()
            && ((self.has_error && is_due(ERROR_REVIEW_INTERVAL)) || (is_silent() && is_due(REPLY_TIMEOUT)))
        {
            self.check =
                Some((start_check(self.has_error && self.has_failed_from_start == Some(true)), self.has_error));
            (self.has_sent, self.has_error, self.reviewed_at) = (false, false, Some(Instant::now()));
        }
        let Some((check, has_error)) = &mut self.check else { return false };
        let (std::task::Poll::Ready(status), has_error) = (check.poll_unpin(context), *has_error) else { return false };
        self.check = None;
        if status == AddressStatus::Unlisted {
            return has_error || self.unlisted_since.get_or_insert_with(Instant::now).elapsed() >= UNLISTED_TIMEOUT;
        }
        self.unlisted_since = None;
        status == AddressStatus::Outdated
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a datagram each second, which gets a reply (`r`), an error (`e`) or nothing (`.`). Returns for each whether
    /// a review followed: `F` with the flag, and `R` without it.
    async fn list_reviews(responses: &str) -> String {
        let (mut review, mut reviews) = (AddressReview::default(), String::new());
        for response in responses.chars() {
            review.record_datagram();
            match response {
                'r' => review.record_reply(),
                'e' => review.record_error(),
                _ => {}
            }
            let mut symbol = '.';
            review.poll_outdated(&mut Context::from_waker(std::task::Waker::noop()), |has_failed| {
                symbol = if has_failed { 'F' } else { 'R' };
                std::future::ready(AddressStatus::Current).boxed()
            });
            reviews.push(symbol);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        reviews
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_error_or_silence_starts_a_review() {
        for (responses, expected) in [
            ("r....r....r", "..........."),
            ("...........", ".....R....R"),
            ("eeeeeeee...", "FFFFFFFF..."),
            ("...e.....e.", "...F....RF."),
            ("......ee...", ".....RRR..."),
            ("erer", "F.R."),
        ] {
            assert_eq!(list_reviews(responses).await, expected, "{responses}");
        }
    }

    /// Sends a datagram each second for an hour. Returns the second in which the flow ends.
    async fn find_end_second(
        mut review: AddressReview,
        record_response: impl Fn(&mut AddressReview, u64),
        get_status: impl Fn(u64) -> AddressStatus,
    ) -> Option<u64> {
        for second in 0..3600 {
            review.record_datagram();
            record_response(&mut review, second);
            let start_check = |_| std::future::ready(get_status(second)).boxed();
            if review.poll_outdated(&mut Context::from_waker(std::task::Waker::noop()), start_check) {
                return Some(second);
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn flow_without_errors_leaves_only_an_address_that_stays_unlisted() {
        use AddressStatus::*;
        for period in [3, 7, 60, 290] {
            let get_status = |second| if (second / period) % 2 == 0 { Current } else { Unlisted };
            assert_eq!(find_end_second(AddressReview::default(), |_, _| {}, get_status).await, None, "{period}");
        }
        assert_eq!(find_end_second(AddressReview::default(), |_, _| {}, |_| Unlisted).await, Some(305));
        assert_eq!(find_end_second(AddressReview::default(), |_, _| {}, |_| Outdated).await, Some(5));
        let record_error = |review: &mut AddressReview, second| _ = (second == 42).then(|| review.record_error());
        assert_eq!(find_end_second(AddressReview::default(), record_error, |_| Unlisted).await, Some(42));
    }

    #[tokio::test(start_paused = true)]
    async fn flow_outlasts_its_trial_only_after_a_reply() {
        for (reply_second, expected) in [(3, None), (5, Some(4))] {
            let trial = Arc::new(FallbackTrial::new(Duration::from_secs(4)));
            let record_reply = |review: &mut AddressReview, it| _ = (it == reply_second).then(|| review.record_reply());
            let review = AddressReview::new(vec![trial.clone()]);
            assert_eq!(find_end_second(review, record_reply, |_| AddressStatus::Current).await, expected);
            assert_eq!(trial.has_failed(), expected.is_some());
        }
    }
}
