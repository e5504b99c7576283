//! Passes a connector's access entries to the controller: from memory to the spool, and from the spool in order.
//!
//! A stream only appends to a bounded queue, so neither the disk nor the controller can delay it. An entry that finds
//! no room keeps its sequence number, from which the controller knows the gap. A gap can hold the opening of a stream
//! that outlasts it, so the openings of all open streams are repeated after each gap, and after an upgrade. The
//! controller extends the gap until it is told that a repetition is complete.

mod clean_stop;
mod request_size;
mod spool;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use tokio::{sync::watch, task::spawn_blocking};
use weir_directory::{
    Credential, Directory, Identity,
    access::{AccessBatch, AccessEntry, AccessEvent, Coverage, UnixMilliseconds},
};
use weir_proto::connector::ConnectorShared;
use weir_runtime::{Clock, NodeState};
use weir_transport::Dialer;

use self::{request_size::RequestSizer, spool::Spool};

const SPOOL_DIRECTORY: &str = "access-spool";
/// About 2 million streams, which is a quarter of an hour at 2,000 a second.
const MAX_SPOOL_SIZE: u64 = 512 << 20;
/// What may wait in memory for the disk.
const MAX_QUEUE_LENGTH: usize = 100_000;
/// A crash loses the entries of about this long.
const FLUSH_INTERVAL: Duration = Duration::from_millis(250);
const UPLOAD_INTERVAL: Duration = Duration::from_secs(1);
/// The openings that each flush repeats. It is far below `MAX_QUEUE_LENGTH`, so that they cause no gap of their own.
const REPEAT_LENGTH: usize = 4096;
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Queue {
    entries: Vec<AccessEntry>,
    /// The entries that followed `entries` and found no room.
    dropped_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Stop,
    #[cfg(target_os = "linux")]
    Handover,
}

#[derive(Default)]
struct Uploads {
    sizer: RequestSizer,
    /// A controller has stored a batch of this process.
    is_announced: bool,
    /// The highest end of a gap in this process's entries that a controller has reported.
    gap_end: Option<u64>,
    /// The `gap_end` after which the openings were last repeated.
    repeated_gap_end: Option<u64>,
}

/// The newest pass over the open streams that repeats their openings.
#[derive(Clone, Copy)]
struct Repetition {
    /// The pass has begun after this sequence number.
    gap_end: u64,
    /// From [`ConnectorShared::repeat_openings`].
    cursor: u64,
    completed_at: Option<UnixMilliseconds>,
}

impl Repetition {
    fn new(gap_end: u64) -> Self {
        Self { gap_end, cursor: 0, completed_at: None }
    }
}

pub(super) struct AccessRecorder {
    queue: Arc<Mutex<Queue>>,
    shared: Arc<ConnectorShared>,
    spool: Arc<Spool>,
    state_path: PathBuf,
    /// The process takes its streams over from another.
    is_successor: bool,
    /// From [`Spool::get_announcement`], once the process serves.
    announcement: OnceLock<AccessBatch>,
    /// The time of the final batch of a clean stop.
    stopped_at: OnceLock<UnixMilliseconds>,
    repetition: Mutex<Option<Repetition>>,
    clock: Clock,
    dialer: Dialer,
    identity: watch::Receiver<Arc<Identity>>,
    directory: watch::Receiver<Option<Arc<Directory>>>,
}

impl AccessRecorder {
    /// Its tasks end with `state`.
    pub fn start(
        shared: Arc<ConnectorShared>,
        state: &mut NodeState,
        state_path: &Path,
        dialer: Dialer,
        clock: Clock,
    ) -> Arc<Self> {
        let queue = Arc::<Mutex<Queue>>::default();
        let observed_queue = queue.clone();
        shared.set_access_observer(move |credential, event| push_event(&observed_queue, credential, event));
        let process = get_unix_time().as_micros() as u64;
        let spool = Arc::new(Spool::new(state_path.join(SPOOL_DIRECTORY), process, MAX_SPOOL_SIZE));
        let (identity, directory) = (state.identity.clone(), state.directory.subscribe());
        let (state_path, is_successor, announcement) = (state_path.into(), shared.is_standby(), OnceLock::new());
        let recorder = Arc::new(Self {
            queue,
            shared,
            spool,
            state_path,
            is_successor,
            announcement,
            stopped_at: OnceLock::new(),
            // No controller tells a successor of its predecessor's gaps.
            repetition: Mutex::new(is_successor.then_some(Repetition::new(0))),
            clock,
            dialer,
            identity,
            directory,
        });
        let (flusher, uploader) = (recorder.clone(), recorder.clone());
        state.tasks.spawn(async move {
            loop {
                flusher.flush_queue(None).await;
                tokio::time::sleep(FLUSH_INTERVAL).await;
            }
        });
        state.tasks.spawn(async move {
            let (mut has_failed, mut uploads) = (false, Uploads::default());
            loop {
                tokio::time::sleep(UPLOAD_INTERVAL).await;
                let error = uploader.upload_files(&mut uploads).await.err();
                if !std::mem::replace(&mut has_failed, error.is_some()) {
                    error.inspect(|error| tracing::info!(event = "access_upload_failed", %error));
                }
            }
        });
        recorder
    }

    /// Writes the last entries to the spool, and tries briefly to send it. The next process sends what is left.
    pub async fn stop(self: &Arc<Self>) {
        let _ = tokio::time::timeout(STOP_TIMEOUT, self.flush_queue(Some(Ending::Stop))).await;
        let _ = tokio::time::timeout(UPLOAD_INTERVAL, self.upload_files(&mut Uploads::default())).await;
        // The upload has changed the spool.
        let recorder = self.clone();
        let _ = tokio::time::timeout(UPLOAD_INTERVAL, spawn_blocking(move || recorder.record_stop())).await;
    }

    fn record_stop(&self) {
        if let Some(time) = self.stopped_at.get() {
            clean_stop::record_stop(&self.state_path, &clean_stop::MemoryCopy::new(&self.state_path), *time);
        }
    }

    #[cfg(target_os = "linux")]
    pub async fn close_spool(self: &Arc<Self>) {
        let _ = tokio::time::timeout(STOP_TIMEOUT, self.flush_queue(Some(Ending::Handover))).await;
    }

    async fn upload_files(&self, uploads: &mut Uploads) -> Result<(), weir_enrollment::Error> {
        let spool = self.spool.clone();
        let mut paths = spawn_blocking(move || spool.list_files()).await.unwrap_or_default().into_iter();
        loop {
            let spool = self.spool.clone();
            let read = spawn_blocking(move || (spool.read_batch(&mut paths), paths)).await;
            // Otherwise no file is left, or one has been replaced since the listing.
            let Ok((Some((batch, read_paths)), rest)) = read else { break };
            self.send_batch(uploads, &batch).await?;
            let (spool, end) = (self.spool.clone(), (batch.process, batch.get_end_sequence()));
            let _ = spawn_blocking(move || spool.remove_delivered(&read_paths, end)).await;
            paths = rest;
        }
        // Only now has the spool room for them.
        if std::mem::replace(&mut uploads.repeated_gap_end, uploads.gap_end) != uploads.gap_end {
            *self.repetition.lock() = uploads.gap_end.map(Repetition::new);
        }
        // The controller must know even of a process that can write no file.
        match self.announcement.get().filter(|_| !uploads.is_announced) {
            Some(announcement) => self.send_batch(uploads, announcement).await,
            None => Ok(()),
        }
    }

    async fn send_batch(&self, uploads: &mut Uploads, batch: &AccessBatch) -> Result<(), weir_enrollment::Error> {
        loop {
            let (identity, directory) = (self.identity.borrow().clone(), self.directory.borrow().clone());
            let (mut request, started_at) = (uploads.sizer.create_request(batch), Instant::now());
            let is_own = self.announcement.get().is_some_and(|it| it.process == batch.process);
            let is_numbered = |it: &Repetition| it.completed_at.is_some_and(|time| time < request.complete_until);
            request.repeated_after = self.repetition.lock().filter(|it| is_own && is_numbered(it)).map(|it| it.gap_end);
            let result =
                weir_enrollment::send_access_batch(&self.dialer, &identity, directory.as_deref(), &request).await;
            let gap_end = result.inspect_err(|_| uploads.sizer.record_failure())?;
            if is_own {
                (uploads.is_announced, uploads.gap_end) = (true, uploads.gap_end.max(gap_end));
            }
            if uploads.sizer.record_success(batch, &request, started_at.elapsed()) {
                return Ok(());
            }
        }
    }

    fn find_coverage(&self) -> Coverage {
        let now = get_unix_milliseconds();
        let coverage = clean_stop::take_coverage(&self.state_path, &clean_stop::MemoryCopy::new(&self.state_path), now);
        if self.is_successor { Coverage::Since(now) } else { coverage }
    }

    fn repeat_openings(&self) {
        let Some(pass) = self.repetition.lock().filter(|it| it.completed_at.is_none()) else { return };
        let next = match self.shared.repeat_openings(self.clock.now(), pass.cursor, REPEAT_LENGTH) {
            Some(cursor) => Repetition { cursor, ..pass },
            None => Repetition { completed_at: Some(get_unix_milliseconds()), ..pass },
        };
        // A newer gap may have restarted the pass meanwhile.
        if let Some(repetition) = self.repetition.lock().as_mut().filter(|it| it.gap_end == pass.gap_end) {
            *repetition = next;
        }
    }

    async fn flush_queue(self: &Arc<Self>, ending: Option<Ending>) {
        // A successor that never takes over must not look like a connector that has crashed.
        if self.shared.is_standby() {
            return;
        }
        let recorder = self.clone();
        let flush = move || {
            for client in recorder.shared.take_client_reports() {
                for (_, report) in client.reports {
                    push_event(&recorder.queue, &client.signed_credential.credential, AccessEvent::Client(report));
                }
            }
            recorder.repeat_openings();
            let announcement = recorder.spool.get_announcement(|| recorder.find_coverage());
            let mut now = 0;
            recorder.spool.append_entries(ending.is_some(), || {
                let mut queue = recorder.queue.lock();
                let Queue { entries, dropped_count } = std::mem::take(&mut *queue);
                now = get_unix_milliseconds();
                (entries, dropped_count, now)
            });
            let _ = recorder.announcement.set(announcement);
            if ending == Some(Ending::Stop) {
                let _ = recorder.stopped_at.set(now);
                recorder.record_stop();
            }
        };
        let _ = spawn_blocking(flush).await;
    }
}

fn push_event(queue: &Mutex<Queue>, credential: &Credential, event: AccessEvent) {
    let (accessor, mut queue) = (credential.into(), queue.lock());
    if queue.entries.len() < MAX_QUEUE_LENGTH {
        queue.entries.push(AccessEntry { recorded_at: get_unix_milliseconds(), accessor, event });
    } else {
        queue.dropped_count += 1;
    }
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn get_unix_milliseconds() -> UnixMilliseconds {
    get_unix_time().as_millis() as u64
}
