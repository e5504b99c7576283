//! A workload that runs in the background.

use std::{
    path::Path,
    thread::{self, JoinHandle},
};

use tokio::sync::oneshot;
use weir_load::{Access, History, Network, Report, Workload, run_workload_until};

/// Dropping it resets its streams.
pub struct Load {
    cutoff: oneshot::Sender<()>,
    abort: oneshot::Sender<()>,
    thread: JoinHandle<Option<Report>>,
}

impl Load {
    /// Runs in the caller's network namespace until it is stopped, unless `options` has `--loaded`.
    pub fn start(network_file: &Path, client_index: usize, service: &str, options: &str, history_path: &Path) -> Self {
        let mut target = Network::load(network_file).unwrap().create_target(Access::Socks).unwrap();
        target.clients = vec![target.clients[client_index].clone()];
        target.select_services(&[service.into()]).unwrap();
        let defaults = [("--loaded", "1h"), ("--timeout", "60s"), ("--threads", "1"), ("--probe-interval", "50ms")];
        let defaults = defaults.iter().filter(|(option, _)| !options.contains(option));
        let options = defaults.fold(options.to_owned(), |text, (option, value)| format!("{text} {option} {value}"));
        let (workload, history) = (Workload::parse_arguments(&options).unwrap(), History::create(history_path));
        let ((cutoff, on_cutoff), (abort, on_abort)) = (oneshot::channel(), oneshot::channel());
        let run = async move {
            tokio::select! {
                report = run_workload_until(&target, &workload, history.unwrap(), async { _ = on_cutoff.await }) => {
                    Some(report.unwrap())
                }
                _ = on_abort => None,
            }
        };
        let thread = thread::spawn(|| tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(run));
        Self { cutoff, abort, thread }
    }

    /// Ends the loaded phase and drains the streams.
    pub fn finish(self) -> Report {
        drop(self.cutoff);
        self.thread.join().unwrap().unwrap()
    }

    /// Like [`Self::finish`], and asserts that every stream ran to its end and no keystroke was lost.
    #[track_caller]
    pub fn assert_success(self) -> Report {
        let report = self.finish();
        let outcomes: Vec<_> = report.classes.iter().map(|(class, it)| (class, it.aborted, &it.errors)).collect();
        assert!(report.count_errors() == 0 && outcomes.iter().all(|it| it.1 == 0), "{outcomes:?}");
        report
    }

    /// Resets the streams and waits until they are recorded.
    pub fn abort(self) {
        drop(self.abort);
        self.thread.join().unwrap();
    }
}

/// Returns the longest time that any stream waited for data that was due.
pub fn get_longest_pause_ms(report: &Report) -> f64 {
    report.classes.values().filter_map(|class| class.longest_pause.get_percentile_ms(100.0)).fold(0.0, f64::max)
}
