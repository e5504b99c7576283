//! Decides when a connector asks whether a flow still has the right address. UDP has no handshake that would fail, and a
//! program that resolves its name again gets the same flow. If the flow ends, the next datagram opens a new one.

use std::{sync::Arc, task::Context, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use tokio::time::Instant;

/// A flow that gets replies within this time is never reviewed. It also covers the 3 s of an unanswered ARP request.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// Between two reviews that follow ICMP errors.
const ERROR_REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// Resolves to whether a flow to the address should end. The flag says that the address has refused it from the start.
pub type AddressCheck = Arc<dyn Fn(std::net::SocketAddr, bool) -> BoxFuture<'static, bool> + Send + Sync>;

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
    check: Option<BoxFuture<'static, bool>>,
}

impl AddressReview {
    pub fn record_datagram(&mut self) {
        self.unanswered_since.get_or_insert_with(Instant::now);
        self.has_sent = true;
    }

    pub fn record_reply(&mut self) {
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
        start_check: impl FnOnce(bool) -> BoxFuture<'static, bool>,
    ) -> bool {
        let is_due = |interval| self.reviewed_at.is_none_or(|it| it.elapsed() >= interval);
        let is_silent = || self.has_sent && self.unanswered_since.is_some_and(|it| it.elapsed() >= REPLY_TIMEOUT);
        if self.check.is_none()
            && ((self.has_error && is_due(ERROR_REVIEW_INTERVAL)) || (is_silent() && is_due(REPLY_TIMEOUT)))
        {
            self.check = Some(start_check(self.has_error && self.has_failed_from_start == Some(true)));
            (self.has_sent, self.has_error, self.reviewed_at) = (false, false, Some(Instant::now()));
        }
        let Some(std::task::Poll::Ready(is_outdated)) = self.check.as_mut().map(|it| it.poll_unpin(context)) else {
            return false;
        };
        self.check = None;
        is_outdated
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
                std::future::ready(false).boxed()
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
}
