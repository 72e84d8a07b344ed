//! The coordinator's side of its generators, whether it started them or they joined.

use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tidewater_cluster::Process;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep, timeout};

use super::Run;
use crate::args::{ASSIGNMENT_VARIABLE, Part};
use crate::evidence::Evidence;
use crate::fleet::Generation;
use crate::generator::Assignment;
use crate::meeting::{self, Cue, Progress, Remark, TIME_EXCHANGES};

const GREETING_LIMIT: Duration = Duration::from_secs(30);
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
const EVIDENCE_LIMIT: Duration = Duration::from_secs(180);
const LIFE_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Generators stand in the backlog while data is loaded. One that found it full could take itself
/// for connected, and greet too late. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub struct Crew {
    // First, so that they are killed before they can complain of a closed connection.
    _processes: Vec<Process>,
    cues: Vec<OwnedWriteHalf>,
    progress: Arc<Mutex<Vec<[Progress; 2]>>>,
    listeners: Mutex<JoinSet<anyhow::Result<Evidence>>>,
}

impl Crew {
    /// Returns once all `size` generators have joined and set their clocks.
    pub async fn gather(run: &Run<'_>, listener: &TcpListener, size: u32) -> anyhow::Result<Self> {
        let mut processes = Vec::new();
        match run.args.split.listen {
            Some(address) => run
                .status
                .announce(format!("waiting at {address} for {size} generators")),
            None => {
                processes = (0..size)
                    .map(|index| spawn(run, listener, Part { index, of: size }))
                    .collect::<anyhow::Result<_>>()?
            }
        }
        let mut joined: Vec<Option<TcpStream>> = (0..size).map(|_| None).collect();
        let mut greetings = FuturesUnordered::new();
        let mut reminders = interval_at(Instant::now() + REMINDER_INTERVAL, REMINDER_INTERVAL);
        while joined.iter().any(Option::is_none) {
            tokio::select! {
                accepted = listener.accept() => greetings.push(timeout(GREETING_LIMIT, greet(run, accepted?.0, size))),
                Some(greeted) = greetings.next() => match greeted.map_err(anyhow::Error::from).flatten() {
                    Ok((part, stream)) => ensure!(joined[part.index as usize].replace(stream).is_none(), "two generators are part {}/{size}", part.index + 1),
                    Err(error) => run.status.announce(format!("turned a connection away: {error:#}")),
                },
                _ = reminders.tick() => run.status.announce(name_missing(&joined)),
                () = sleep(LIFE_CHECK_INTERVAL) => {
                    run.status.show(format!("{} of {size} generators", joined.iter().flatten().count()));
                    for process in &mut processes {
                        ensure!(process.exit_status()?.is_none(), "a generator stopped before it joined");
                    }
                }
            }
        }
        let progress = Arc::new(Mutex::new(vec![Default::default(); size as usize]));
        let (remarks, cues): (Vec<_>, _) = joined
            .into_iter()
            .flatten()
            .map(TcpStream::into_split)
            .unzip();
        let listeners = remarks
            .into_iter()
            .enumerate()
            .map(|(index, remarks)| listen(index, remarks, progress.clone()))
            .collect();
        Ok(Self {
            _processes: processes,
            cues,
            progress,
            listeners: Mutex::new(listeners),
        })
    }

    pub async fn cue(&mut self, cue: &Cue) -> anyhow::Result<()> {
        for (index, generator) in self.cues.iter_mut().enumerate() {
            meeting::send(generator, cue)
                .await
                .with_context(|| format!("lost generator {}", index + 1))?;
        }
        Ok(())
    }

    /// Fails if a generator has been lost: the run could no longer be judged.
    pub fn progress(&self, generation: Generation) -> anyhow::Result<Progress> {
        if let Some(ended) = self.listeners.lock().try_join_next() {
            ended??;
            bail!("a generator gave its evidence out of turn");
        }
        let mut total = Progress::default();
        for part in self
            .progress
            .lock()
            .iter()
            .map(|both| both[generation as usize])
        {
            total.ready += part.ready;
            total.leaders += part.leaders;
            total.sessions_lost += part.sessions_lost;
        }
        Ok(total)
    }

    /// Follows [`Cue::Settle`].
    pub async fn evidence(&mut self) -> anyhow::Result<Vec<Evidence>> {
        let all = std::mem::take(self.listeners.get_mut()).join_all();
        timeout(EVIDENCE_LIMIT, all)
            .await
            .context("a generator never gave its evidence")?
            .into_iter()
            .collect()
    }
}

fn name_missing<T>(joined: &[Option<T>]) -> String {
    let missing = (1..).zip(joined).filter(|(_, joined)| joined.is_none());
    let parts: Vec<_> = missing.map(|(part, _)| part.to_string()).collect();
    let first = parts[..parts.len().min(5)].join(", part ");
    format!(
        "still waiting for {} of {}, such as part {first}",
        parts.len(),
        joined.len()
    )
}

fn spawn(run: &Run<'_>, listener: &TcpListener, part: Part) -> anyhow::Result<Process> {
    let coordinator = listener.local_addr()?.to_string();
    let assignment = Assignment {
        coordinator,
        part,
        shape: run.fleet.shape.clone(),
        access: run.site.fleet_access(),
    };
    // Unlike its path, this still leads to our own program after an upgrade or a rebuild.
    let mut command = Command::new("/proc/self/exe");
    command
        .arg0("tidewater")
        .arg("drill")
        .env(ASSIGNMENT_VARIABLE, serde_json::to_string(&assignment)?)
        .stdin(Stdio::null());
    Process::spawn(command, &[]).context("cannot start a generator")
}

async fn greet(
    run: &Run<'_>,
    mut stream: TcpStream,
    size: u32,
) -> anyhow::Result<(Part, TcpStream)> {
    stream.set_nodelay(true)?;
    let Remark::Hello { part, shape } = meeting::receive(&mut stream).await? else {
        bail!("it spoke out of turn");
    };
    let ours = &run.fleet.shape;
    if part.of != size || part.index >= size || shape != *ours {
        let reason = format!(
            "expected one of {size} generators with {ours:?}, not one of {} with {shape:?}",
            part.of
        );
        meeting::send(&mut stream, &Cue::Refused(reason.clone())).await?;
        bail!(reason);
    }
    meeting::send(
        &mut stream,
        &Cue::Welcome {
            seed: run.fleet.seed,
            prefix: run.site.prefix.clone(),
        },
    )
    .await?;
    for _ in 0..TIME_EXCHANGES {
        ensure!(
            matches!(meeting::receive(&mut stream).await?, Remark::AskTime),
            "it spoke out of turn"
        );
        meeting::send(&mut stream, &Cue::Time(run.clock.now())).await?;
    }
    Ok((part, stream))
}

async fn listen(
    index: usize,
    mut remarks: OwnedReadHalf,
    progress: Arc<Mutex<Vec<[Progress; 2]>>>,
) -> anyhow::Result<Evidence> {
    loop {
        match meeting::receive(&mut remarks)
            .await
            .with_context(|| format!("lost generator {}", index + 1))?
        {
            Remark::Progress(latest) => progress.lock()[index] = latest,
            Remark::Evidence(evidence) => return Ok(*evidence),
            Remark::Hello { .. } | Remark::AskTime => {
                bail!("generator {} spoke out of turn", index + 1)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn hundreds_of_generators_can_connect_before_any_is_accepted() {
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        for _ in 0..300 {
            let connecting = timeout(GREETING_LIMIT, TcpStream::connect(address));
            connecting.await.expect("the backlog is full").unwrap();
        }
    }

    #[test]
    fn missing_generators_are_named_as_on_their_command_lines() {
        let message = name_missing(&[Some(()), None, Some(()), None]);
        assert_eq!(message, "still waiting for 2 of 4, such as part 2, part 4");
    }
}
