//! The queues of records, and the thread that writes them out.

use std::{
    io::{self, Write},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};

use super::{
    Event, Kind, Outcome,
    allowance::{Allowance, Client},
    files::Files,
    line::Line,
};
use crate::config::{AuditConfig, AuditOutput};

/// For each kind. It holds 40,000 logins while the output stands still.
const QUEUE_BYTES: usize = 8 << 20;
/// Between two batches. Records that come meanwhile wake nobody.
const PAUSE: Duration = Duration::from_millis(50);
/// Between two reports of what was dropped.
const TALLY_EVERY: Duration = Duration::from_secs(5);
/// How long a node that is stopping waits for an output that is stuck.
const LAST_RECORDS: Duration = Duration::from_secs(2);

pub(crate) struct Audit {
    pub config: AuditConfig,
    node: String,
    shared: Mutex<Shared>,
    changed: Condvar,
    written: [Counter; Kind::ALL.len()],
    dropped: [Counter; Kind::ALL.len()],
}

struct Shared {
    queues: [Queue; Kind::ALL.len()],
    is_writer_idle: bool,
    is_closing: bool,
    is_closed: bool,
}

struct Queue {
    lines: Vec<u8>,
    allowance: Allowance,
}

/// What the writer takes from one queue.
struct Batch {
    lines: Vec<u8>,
    losses: Vec<(Option<Client>, u64)>,
}

/// Dropping it writes out what is queued.
pub(crate) struct Closing(Arc<Audit>);

impl Audit {
    pub fn start(
        config: &AuditConfig,
        node: &str,
        metrics: &mut Registry,
    ) -> io::Result<Arc<Self>> {
        let mut counters = |name, help| {
            let family = Family::<[(&str, &str); 1], Counter>::default();
            metrics.register(name, help, family.clone());
            Kind::ALL.map(|kind| family.get_or_create(&[("kind", kind.name())]).clone())
        };
        let queue = |kind: Kind| Queue {
            lines: Vec::new(),
            allowance: Allowance::new(kind.share_of(config.max_bytes), Instant::now()),
        };
        let audit = Arc::new(Self {
            config: config.clone(),
            node: node.into(),
            shared: Mutex::new(Shared {
                queues: Kind::ALL.map(queue),
                is_writer_idle: false,
                is_closing: false,
                is_closed: false,
            }),
            changed: Condvar::new(),
            written: counters("tidewater_audit_records", "Audit records written"),
            dropped: counters("tidewater_audit_records_dropped", "Audit records left out"),
        });
        if let AuditOutput::Folder {
            path,
            is_named: true,
        } = &config.output
        {
            audit.files(path, Kind::Admin).open().map_err(|error| {
                let path = path.display();
                io::Error::other(format!("--audit-output: cannot write in {path}: {error}"))
            })?;
        }
        let writer = Arc::clone(&audit);
        let thread = thread::Builder::new().name("audit-stream".into());
        thread.spawn(move || writer.run())?;
        Ok(audit)
    }

    pub fn closing(self: &Arc<Self>) -> Closing {
        Closing(Arc::clone(self))
    }

    /// False if the record was dropped.
    pub fn record(&self, event: &Event, outcome: Outcome, details: impl FnOnce(&mut Line)) -> bool {
        if self.config.output == AuditOutput::Off {
            return true;
        }
        let mut line = Line::new(event.kind, &self.node);
        line.user(event.user.as_deref())
            .formatted("address", event.address)
            .text("call", event.call);
        details(&mut line);
        line.outcome(outcome);
        let (line, now) = (line.finish(), Instant::now());

        let is_kept = self.change_queue(event.kind, |queue| {
            let is_kept = queue.lines.len() < QUEUE_BYTES
                && (queue.allowance).admits(line.len(), || client_of(event), now);
            if is_kept {
                queue.lines.extend_from_slice(&line);
            }
            is_kept
        });
        if !is_kept {
            self.note_dropped(event, 1);
        }
        is_kept
    }

    pub fn note_dropped(&self, event: &Event, records: u64) {
        self.dropped[event.kind as usize].inc_by(records);
        self.change_queue(event.kind, |queue| {
            queue.allowance.note_dropped(client_of(event), records);
        });
    }

    fn change_queue<T>(&self, kind: Kind, change: impl FnOnce(&mut Queue) -> T) -> T {
        let mut shared = self.shared.lock();
        let outcome = change(&mut shared.queues[kind as usize]);
        if std::mem::take(&mut shared.is_writer_idle) {
            drop(shared);
            self.changed.notify_all();
        }
        outcome
    }

    fn run(&self) {
        // Records that the output failed to take, and has not been told of.
        let mut unwritten = Kind::ALL.map(|_| 0);
        let mut tallied_at = Instant::now();
        loop {
            let mut shared = self.shared.lock();
            if shared.queues.iter().all(Queue::is_idle) && !shared.is_closing {
                shared.is_writer_idle = true;
                self.changed.wait_for(&mut shared, TALLY_EVERY);
            }
            let is_last = shared.is_closing;
            let is_tally_due = is_last || tallied_at.elapsed() >= TALLY_EVERY;
            let batches = (shared.queues.each_mut()).map(|queue| queue.take(is_tally_due));
            drop(shared);
            if is_tally_due {
                tallied_at = Instant::now();
            }
            for (kind, batch) in Kind::ALL.into_iter().zip(batches) {
                self.write_batch(kind, &batch, &mut unwritten[kind as usize]);
            }
            let mut shared = self.shared.lock();
            if is_last {
                shared.is_closed = true;
                self.changed.notify_all();
                return;
            }
            (self.changed).wait_while_for(&mut shared, |shared| !shared.is_closing, PAUSE);
        }
    }

    fn write_batch(&self, kind: Kind, batch: &Batch, unwritten: &mut u64) {
        let was_failing = *unwritten > 0;
        let mut notices = Vec::new();
        if was_failing {
            notices.extend(self.notice(kind, None, *unwritten, "the output failed"));
        }
        for (client, records) in &batch.losses {
            notices.extend(self.notice(kind, client.as_ref(), *records, "too many records"));
            *unwritten += records;
        }
        let mut rest = &batch.lines[..];
        let outcome = self.write(kind, &mut &notices[..]).and_then(|()| {
            *unwritten = 0;
            self.write(kind, &mut rest)
        });
        let count = |lines: &[u8]| lines.iter().filter(|&&byte| byte == b'\n').count() as u64;
        *unwritten += count(rest);
        self.dropped[kind as usize].inc_by(count(rest));
        self.written[kind as usize].inc_by(count(&batch.lines) - count(rest));
        match outcome {
            Ok(()) => self.shared.lock().queues[kind as usize]
                .allowance
                .charge(notices.len()),
            Err(_) if was_failing => {}
            Err(error) => tracing::error!(%error, kind = kind.name(), "cannot write audit records"),
        }
    }

    fn notice(&self, kind: Kind, client: Option<&Client>, records: u64, why: &str) -> Vec<u8> {
        let mut line = Line::new(kind, &self.node);
        if let Some((user, host)) = client {
            line.user(user.as_deref()).formatted("address", host);
        }
        line.number("dropped", records).text("error", why);
        line.finish()
    }

    /// Takes what it writes off the front of `lines`.
    fn write(&self, kind: Kind, lines: &mut &[u8]) -> io::Result<()> {
        let mut output: Box<dyn Write> = match &self.config.output {
            AuditOutput::Folder { path, .. } => return self.files(path, kind).append(lines),
            AuditOutput::Stdout => Box::new(io::stdout()),
            AuditOutput::Stderr => Box::new(io::stderr()),
            AuditOutput::Off => return Ok(()),
        };
        // One write each, so that lines stay whole among those of the log.
        for line in lines.split_inclusive(|&byte| byte == b'\n') {
            output.write_all(line)?;
            *lines = &lines[line.len()..];
        }
        Ok(())
    }

    fn files<'a>(&self, folder: &'a std::path::Path, kind: Kind) -> Files<'a> {
        Files {
            folder,
            kind,
            max_bytes: kind.share_of(self.config.max_bytes),
        }
    }
}

impl Queue {
    fn is_idle(&self) -> bool {
        self.lines.is_empty() && !self.allowance.is_tally_wanted()
    }

    fn take(&mut self, with_tally: bool) -> Batch {
        Batch {
            lines: std::mem::take(&mut self.lines),
            losses: match with_tally {
                true => self.allowance.tally(),
                false => Vec::new(),
            },
        }
    }
}

impl Drop for Closing {
    fn drop(&mut self) {
        let mut shared = self.0.shared.lock();
        shared.is_closing = true;
        self.0.changed.notify_all();
        (self.0.changed).wait_while_for(&mut shared, |shared| !shared.is_closed, LAST_RECORDS);
    }
}

fn client_of(event: &Event) -> Client {
    (event.user.clone(), event.address.ip())
}
