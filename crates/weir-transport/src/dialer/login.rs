//! Decides when the proxy's password may be sent, so that an outdated one does not lock its account.
//!
//! A directory locks an account after as few as three failed logins, and resets that count up to 30 minutes after the
//! last one. All dials of a process share one record of the proxy's answers, and so do all processes of a state directory.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, Write},
    num::NonZeroU32,
    path::{Path, PathBuf},
    sync::{Mutex, OnceLock},
    time::{Duration, SystemTime},
};

use aws_lc_rs::pbkdf2;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

/// The file in the state directory. Deleting it permits a login at once.
pub const PROXY_LOGIN_FILE: &str = "proxy-logins";
/// After the first rejection, which may come from a login backend that is restarting.
pub const FIRST_LOGIN_RETRY_DELAY: Duration = Duration::from_secs(30);
/// After each further rejection.
pub const LOGIN_RETRY_INTERVAL: Duration = Duration::from_secs(31 * 60);
/// For this long after an accepted login, requests do not wait for each other.
const ACCEPTANCE_LIFETIME: Duration = Duration::from_secs(2);
/// How long an unanswered request delays the next one. A proxy rejects a login before it connects, so a longer silence
/// means an unreachable target.
const NEW_PASSWORD_REPLY_TIMEOUT: Duration = Duration::from_secs(4);
/// The same for a password that the proxy accepted last time, when a failover may be waiting.
const KNOWN_PASSWORD_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A process that is stopped while it holds the file's lock delays others by this many intervals.
const MAX_LOCK_ATTEMPT_COUNT: usize = 50;
const MAX_RECORD_COUNT: usize = 16;
const KEY_ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(10_000).unwrap();
/// Release 0.3.0 sent the password of `USER@DOMAIN` by Basic before any challenge. This keeps its records apart.
const PRINCIPAL_SALT_SUFFIX: &str = " challenged";

/// Identifies a proxy and credentials in the file.
type LoginKey = [u8; 4];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LoginResult {
    Accepted,
    /// The request has succeeded, but its target may need no login.
    Unchallenged,
    Rejected,
    /// No reply, or a status that a proxy may send before it checks the password.
    Unknown,
}

/// Permits one request with the password.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LoginPermit {
    issued_at: Duration,
    /// The proxy's last answer had accepted the password.
    was_accepted: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum Decision {
    Send(LoginPermit),
    Wait,
    Withhold,
}

/// Times are since the Unix epoch, since processes share them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct LoginRecord {
    /// `None` after a rejection.
    accepted_at: Option<Duration>,
    rejected_at: Duration,
    /// Since the last acceptance.
    rejection_count: u32,
    /// The start of the request that others wait for.
    pending_since: Option<Duration>,
}

impl LoginRecord {
    fn decide_login(&mut self, now: Duration) -> Decision {
        // A clock that was set back must not extend the delay.
        self.rejected_at = self.rejected_at.min(now);
        let is_within = |start: Option<Duration>, duration| start.is_some_and(|it| (it..it + duration).contains(&now));
        let reply_timeout = match self.accepted_at {
            Some(_) => KNOWN_PASSWORD_REPLY_TIMEOUT,
            None => NEW_PASSWORD_REPLY_TIMEOUT,
        };
        if now < self.rejected_at + self.get_retry_delay() {
            return Decision::Withhold;
        }
        if !is_within(self.accepted_at, ACCEPTANCE_LIFETIME) {
            if is_within(self.pending_since, reply_timeout) {
                return Decision::Wait;
            }
            self.pending_since = Some(now);
        }
        Decision::Send(LoginPermit { issued_at: now, was_accepted: self.accepted_at.is_some() })
    }

    fn record_result(&mut self, now: Duration, permit: LoginPermit, result: LoginResult) {
        self.pending_since.take_if(|start| *start == permit.issued_at);
        match result {
            LoginResult::Unchallenged if self.rejection_count > 0 => {}
            LoginResult::Accepted | LoginResult::Unchallenged => {
                *self = Self { accepted_at: Some(now), ..Self::default() }
            }
            // One failure of the login backend rejects all overlapping requests, and must leave the early retry.
            LoginResult::Rejected if permit.was_accepted && self.rejection_count > 0 => {}
            // The backend has accepted the password since this request left. The success of a request that left at the
            // same time proves nothing, since its target may need no login.
            LoginResult::Rejected
                if self
                    .accepted_at
                    .is_some_and(|it| permit.issued_at + KNOWN_PASSWORD_REPLY_TIMEOUT <= it && it <= now) => {}
            LoginResult::Rejected => {
                (self.accepted_at, self.rejected_at) = (None, now);
                self.rejection_count = self.rejection_count.saturating_add(1);
            }
            LoginResult::Unknown => {}
        }
    }

    fn get_retry_delay(&self) -> Duration {
        match self.rejection_count {
            0 => Duration::ZERO,
            1 => FIRST_LOGIN_RETRY_DELAY,
            _ => LOGIN_RETRY_INTERVAL,
        }
    }
}

/// It has no `Debug`, so that `credentials` cannot reach a log.
pub struct Login {
    /// `USER:PASSWORD`.
    pub credentials: Vec<u8>,
    proxy: String,
    /// With this release's key, and that of release 0.3.0.
    file: OnceLock<(PathBuf, LoginKey, LoginKey)>,
    /// The latest record, which applies if the file cannot be used.
    record: Mutex<LoginRecord>,
}

impl Login {
    pub fn new(proxy: String, credentials: Vec<u8>) -> Self {
        Self { credentials, proxy, file: OnceLock::new(), record: Mutex::default() }
    }

    pub fn set_state_directory(&self, state_directory: &Path) {
        self.file.get_or_init(|| {
            let released_key = self.derive_key("");
            let key = if self.has_principal_name() { self.derive_key(PRINCIPAL_SALT_SUFFIX) } else { released_key };
            (state_directory.join(PROXY_LOGIN_FILE), key, released_key)
        });
    }

    fn derive_key(&self, salt_suffix: &str) -> LoginKey {
        let (mut key, salt, secret) =
            (LoginKey::default(), self.proxy.clone() + salt_suffix, BASE64_STANDARD.encode(&self.credentials));
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, KEY_ITERATION_COUNT, salt.as_bytes(), secret.as_bytes(), &mut key);
        key
    }

    /// Whether the account has the form `USER@DOMAIN`.
    fn has_principal_name(&self) -> bool {
        let account = self.credentials.split(|&byte| byte == b':').next().unwrap_or_default();
        account.contains(&b'@') && !account.contains(&b'\\')
    }

    /// Whether release 0.3.0 has logged in to this proxy with these credentials, and so has sent them by Basic.
    pub async fn was_sent_by_basic(&self) -> bool {
        let Some((path, _, released_key)) = self.file.get().filter(|_| self.has_principal_name()) else { return false };
        LoginFile::open(path, *released_key).await.is_ok_and(|file| file.get_record().accepted_at.is_some())
    }

    /// Waits for the answer to another request. Returns `None` if the password must not be sent now.
    pub async fn acquire_permit(&self) -> Option<LoginPermit> {
        loop {
            match self.update_record(LoginRecord::decide_login).await {
                Decision::Send(permit) => return Some(permit),
                Decision::Withhold => return None,
                Decision::Wait => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Whether the proxy has rejected the password, and it may now be sent again.
    pub async fn is_retry_due(&self) -> bool {
        let is_due = |record: &mut LoginRecord, now| {
            record.rejection_count > 0 && now >= record.rejected_at.min(now) + record.get_retry_delay()
        };
        self.update_record(is_due).await
    }

    pub async fn record_result(&self, permit: LoginPermit, result: LoginResult) {
        let update = |record: &mut LoginRecord, now| {
            record.record_result(now, permit, result);
            record.get_retry_delay()
        };
        let retry_delay = self.update_record(update).await;
        if result == LoginResult::Rejected {
            tracing::warn!(event = "proxy_login_rejected", proxy = self.proxy, retry_seconds = retry_delay.as_secs());
        }
    }

    async fn update_record<R>(&self, update: impl FnOnce(&mut LoginRecord, Duration) -> R) -> R {
        let mut file = match self.file.get() {
            Some((path, key, released_key)) => {
                let file = LoginFile::open(path, *key).await.inspect_err(log_file_error).ok();
                file.map(|file| file.inherit_record(*released_key))
            }
            None => None,
        };
        let mut record = self.record.lock().expect("no code panics while it holds the record");
        let previous = file.as_ref().map_or(*record, LoginFile::get_record);
        *record = previous;
        let result = update(&mut record, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        if let Some(file) = file.as_mut().filter(|_| *record != previous) {
            let _ = file.save_record(*record).inspect_err(log_file_error);
        }
        result
    }
}

fn log_file_error(error: &io::Error) {
    tracing::debug!(event = "proxy_logins_not_shared", %error);
}

/// Holds the file's lock until it is dropped.
struct LoginFile {
    file: File,
    key: LoginKey,
    /// The most recently changed one is first.
    records: Vec<(LoginKey, LoginRecord)>,
}

impl LoginFile {
    async fn open(path: &Path, key: LoginKey) -> io::Result<Self> {
        path.parent().map(fs::create_dir_all).transpose()?;
        let mut options = File::options();
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        let mut file = options.read(true).write(true).create(true).truncate(false).open(path)?;
        for attempt_count in 1.. {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if attempt_count < MAX_LOCK_ATTEMPT_COUNT => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                Err(error) => return Err(error.into()),
                Ok(()) => break,
            }
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let records = weir_directory::decode(&bytes);
        let mut file = Self { file, key, records: records.clone().unwrap_or_default() };
        // On a full disk this fails, and the file must not then stand for an empty record.
        if records.is_none() {
            file.save_record(LoginRecord::default())?;
        }
        Ok(file)
    }

    /// The rejections under `other_key` go on counting, unless `key` has a record of its own.
    fn inherit_record(mut self, other_key: LoginKey) -> Self {
        let find_record = |key| self.records.iter().find(|(it, _)| *it == key).map(|&(_, record)| record);
        if let (None, Some(record)) = (find_record(self.key), find_record(other_key)) {
            self.records.push((self.key, record));
        }
        self
    }

    fn get_record(&self) -> LoginRecord {
        self.records.iter().find(|(key, _)| *key == self.key).map(|(_, record)| *record).unwrap_or_default()
    }

    fn save_record(&mut self, record: LoginRecord) -> io::Result<()> {
        self.records.retain(|(key, _)| *key != self.key);
        self.records.insert(0, (self.key, record));
        self.records.truncate(MAX_RECORD_COUNT);
        let bytes = weir_directory::encode(&self.records);
        self.file.rewind()?;
        self.file.write_all(&bytes)?;
        self.file.set_len(bytes.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(1_800_000_000);

    /// Dials once a second, and returns the seconds at which the password was sent.
    fn list_login_times(record: &mut LoginRecord, seconds: u64, get_result: impl Fn(u64) -> LoginResult) -> Vec<u64> {
        let is_sent = |&second: &u64| {
            let now = START + Duration::from_secs(second);
            let Decision::Send(permit) = record.decide_login(now) else { return false };
            record.record_result(now, permit, get_result(second));
            true
        };
        (0..seconds).filter(is_sent).collect()
    }

    fn take_permit(record: &mut LoginRecord, now: Duration) -> LoginPermit {
        match record.decide_login(now) {
            Decision::Send(permit) => permit,
            decision => panic!("the decision is {decision:?}"),
        }
    }

    #[test]
    fn wrong_password_never_reaches_a_threshold_of_three_with_a_reset_after_30_minutes() {
        let times = list_login_times(&mut LoginRecord::default(), 86_400, |_| LoginResult::Rejected);
        assert_eq!(times[..3], [0, 30, 1890]);
        assert!(times[1..].windows(2).all(|pair| pair[1] - pair[0] > 1800), "{times:?}");
    }

    #[test]
    fn login_recovers_after_each_outage_of_the_backend() {
        let get_result = |second| if second % 100 < 20 { LoginResult::Rejected } else { LoginResult::Accepted };
        let expected: Vec<_> = [0].into_iter().chain(30..=100).chain(130..200).collect();
        assert_eq!(list_login_times(&mut LoginRecord::default(), 200, get_result), expected);
    }

    #[test]
    fn request_waits_for_an_unanswered_one_unless_a_login_has_just_succeeded() {
        let mut record = LoginRecord::default();
        take_permit(&mut record, START);
        assert_eq!(record.decide_login(START + NEW_PASSWORD_REPLY_TIMEOUT / 2), Decision::Wait);
        let now = START + NEW_PASSWORD_REPLY_TIMEOUT;
        let permit = take_permit(&mut record, now);
        record.record_result(now, permit, LoginResult::Accepted);

        let mut idle_record = record;
        take_permit(&mut idle_record, now + ACCEPTANCE_LIFETIME);
        assert_eq!(idle_record.decide_login(now + ACCEPTANCE_LIFETIME), Decision::Wait);

        for permit in [(); 3].map(|()| take_permit(&mut record, now)) {
            record.record_result(now, permit, LoginResult::Rejected);
        }
        assert_eq!(record.decide_login(now), Decision::Withhold);
        take_permit(&mut record, now + FIRST_LOGIN_RETRY_DELAY);
    }

    #[test]
    fn slow_rejections_of_overlapping_requests_leave_the_early_retry_only_to_a_password_that_has_worked() {
        for (accepted_at, expected_delay) in [(Some(START / 2), FIRST_LOGIN_RETRY_DELAY), (None, LOGIN_RETRY_INTERVAL)]
        {
            let mut record = LoginRecord { accepted_at, ..LoginRecord::default() };
            for permit in [0, 1].map(|index| take_permit(&mut record, START + index * NEW_PASSWORD_REPLY_TIMEOUT)) {
                record.record_result(permit.issued_at + 2 * NEW_PASSWORD_REPLY_TIMEOUT, permit, LoginResult::Rejected);
            }
            assert_eq!(record.get_retry_delay(), expected_delay);
        }
    }

    #[test]
    fn slow_rejection_does_not_override_the_acceptance_of_a_later_request() {
        let (mut record, now) = (LoginRecord::default(), START + NEW_PASSWORD_REPLY_TIMEOUT);
        let (slow_permit, later_permit) = (take_permit(&mut record, START), take_permit(&mut record, now));
        record.record_result(now, later_permit, LoginResult::Accepted);
        record.record_result(now, slow_permit, LoginResult::Rejected);
        take_permit(&mut record, now);
    }

    #[test]
    fn targets_that_need_no_login_neither_clear_nor_hide_a_rejection() {
        let (mut record, instant) = (LoginRecord { accepted_at: Some(START), ..LoginRecord::default() }, POLL_INTERVAL);
        let [earlier, rejected, later] = [(); 3].map(|()| take_permit(&mut record, START));
        record.record_result(START + instant, earlier, LoginResult::Unchallenged);
        record.record_result(START + 2 * instant, rejected, LoginResult::Rejected);
        record.record_result(START + 3 * instant, later, LoginResult::Unchallenged);
        let get_result = |second| if second % 7 == 0 { LoginResult::Rejected } else { LoginResult::Unchallenged };
        assert_eq!(list_login_times(&mut record, 1800, get_result), [30, 31, 32, 33, 34, 35]);
    }

    #[test]
    fn clock_that_is_set_back_does_not_extend_the_delay() {
        let mut record = LoginRecord { rejected_at: 2 * START, rejection_count: 1, ..LoginRecord::default() };
        assert_eq!(list_login_times(&mut record, 31, |_| LoginResult::Accepted), [30]);
    }
}
