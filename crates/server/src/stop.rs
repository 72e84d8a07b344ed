//! The signals that stop a node, and the deadline by which its process then ends.

use std::{io, thread, time::Duration};

use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::logging;

/// How long a stop may take. systemd and Kubernetes send SIGKILL after 30 s.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long a stop may go on after a second signal, to write the last audit records.
const PATIENCE_WHEN_URGED: Duration = Duration::from_secs(3);

pub(crate) struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    pub fn listen() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    /// Whether a signal has come that [`Self::next`] has not returned.
    pub async fn has_come(&mut self) -> bool {
        // The runtime takes signals in only when it waits.
        timeout(Duration::from_millis(1), self.next()).await.is_ok()
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// Ends the process if a stop does not finish, as on a disk that hangs. Like a crash, that loses
/// nothing acknowledged. Time counts from the first stop signal, or from [`Self::start`].
pub(crate) struct StopDeadline(oneshot::Sender<()>);

impl StopDeadline {
    /// The deadline has its own thread and signals, since any other thread may be waiting for the disk.
    pub fn arm() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let mut signals = runtime.block_on(async { StopSignals::listen() })?;
        let (start, started) = oneshot::channel();
        let overdue = async move {
            tokio::select! {
                () = signals.next() => {}
                Ok(()) = started => {}
            }
            let urged = async {
                signals.next().await;
                sleep(PATIENCE_WHEN_URGED).await;
            };
            let _ = timeout(PATIENCE, urged).await;
        };
        let thread = thread::Builder::new().name("stop-deadline".into());
        thread.spawn(move || {
            runtime.block_on(overdue);
            tracing::error!("exiting without a clean stop, which took too long: check the disk");
            logging::finish(true);
            std::process::exit(1);
        })?;
        Ok(Self(start))
    }

    /// Starts the count for a stop that no signal has asked for.
    pub fn start(self) {
        // The receiver is gone if a signal has started the count already.
        let _ = self.0.send(());
    }
}
