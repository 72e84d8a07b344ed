//! Every process below this one, whatever group or session it has moved to.

use std::{collections::HashMap, fs, io, time::Duration};

use nix::{
    errno::Errno,
    sys::{
        prctl::set_child_subreaper,
        signal::{Signal, kill},
        wait::{WaitPidFlag, WaitStatus, waitpid},
    },
    unistd::{Pid, getpid},
};
use tidewater_host::ProcessStat;
use tokio::time::sleep;

pub struct Descendant {
    pub id: Pid,
    pub group: Pid,
}

/// Orphans become our children instead of init's. So while any descendant lives, we have a child.
pub fn adopt_orphans(adopts: bool) -> io::Result<()> {
    Ok(set_child_subreaper(adopts)?)
}

/// Collects the children that have ended, and says whether any is left.
pub fn reap(mut ended: impl FnMut(Pid, WaitStatus)) -> bool {
    loop {
        match waitpid(None, Some(WaitPidFlag::WNOHANG)) {
            Err(Errno::ECHILD) => return false,
            Ok(status) => match status.pid() {
                Some(id) => ended(id, status),
                None => return true,
            },
            // nix has no name for a real-time signal, but the child has been collected.
            Err(_) => {}
        }
    }
}

pub fn signal(signal: Signal, chosen: impl Fn(&Descendant) -> bool) {
    for descendant in list(&[]).iter().filter(|descendant| chosen(descendant)) {
        // It may have ended since, or be another user's.
        let _ = kill(descendant.id, signal);
    }
}

/// Repeats until none is left, since a process may fork between the listing and its signal.
pub async fn kill_all(spared: &[Pid]) {
    let mut pause = Duration::from_millis(1);
    while reap(|_, _| {}) {
        let doomed = list(spared);
        if doomed.is_empty() && !spared.is_empty() {
            return;
        }
        for descendant in doomed {
            let _ = kill(descendant.id, Signal::SIGKILL);
        }
        sleep(pause).await;
        pause = (pause * 2).min(Duration::from_secs(1));
    }
}

pub fn ids() -> Vec<Pid> {
    list(&[]).iter().map(|descendant| descendant.id).collect()
}

/// Parents come before their children, so a shell is signalled before it can start its next step.
pub fn list(spared: &[Pid]) -> Vec<Descendant> {
    let mut children = HashMap::<Pid, Vec<Descendant>>::new();
    for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let id = entry.file_name().to_str().and_then(|id| id.parse().ok());
        let id = id.map(Pid::from_raw).filter(|id| !spared.contains(id));
        if let Some((parent, child)) = id.and_then(read_stat) {
            children.entry(parent).or_default().push(child);
        }
    }
    let mut found = children.remove(&getpid()).unwrap_or_default();
    let mut next = 0;
    while let Some(parent) = found.get(next) {
        found.extend(children.remove(&parent.id).unwrap_or_default());
        next += 1;
    }
    found
}

/// The process, and its parent.
fn read_stat(id: Pid) -> Option<(Pid, Descendant)> {
    let stat = ProcessStat::of(id.as_raw().cast_unsigned()).ok()?;
    let group = Pid::from_raw(stat.group);
    Some((Pid::from_raw(stat.parent), Descendant { id, group }))
}
