//! Every process below this one, whatever group or session it has moved to.

use std::{collections::HashMap, fs, io, os::unix::fs::DirEntryExt, time::Duration};

use nix::{
    sys::{
        prctl::set_child_subreaper,
        signal::{Signal, kill},
    },
    unistd::{Pid, getpid},
};
use rustix::process::{WaitOptions, WaitStatus, wait};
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
        match wait(WaitOptions::NOHANG) {
            Ok(Some((id, status))) => ended(Pid::from_raw(id.as_raw_nonzero().get()), status),
            Err(rustix::io::Errno::CHILD) => return false,
            Ok(None) | Err(_) => return true,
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

fn list(spared: &[Pid]) -> Vec<Descendant> {
    Lookout::default().list(spared)
}

/// Lists the descendants again and again, without reading every process of the machine each time.
#[derive(Default)]
pub struct Lookout {
    /// Processes that are not below this one, and so never will be. The inode of each one's folder
    /// tells it from a later process with its id.
    strangers: HashMap<Pid, u64>,
}

impl Lookout {
    /// Parents come before their children, so a shell is signalled before it can start its next step.
    pub fn list(&mut self, spared: &[Pid]) -> Vec<Descendant> {
        let known = std::mem::take(&mut self.strangers);
        let mut children = HashMap::<Pid, Vec<(Descendant, u64)>>::new();
        for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
            let id = entry.file_name().to_str().and_then(|id| id.parse().ok());
            let Some(id) = id.map(Pid::from_raw).filter(|id| !spared.contains(id)) else {
                continue;
            };
            if known.get(&id) == Some(&entry.ino()) {
                self.strangers.insert(id, entry.ino());
            } else if let Some((parent, child)) = read_stat(id).filter(|_| id != getpid()) {
                children
                    .entry(parent)
                    .or_default()
                    .push((child, entry.ino()));
            }
        }
        // A process whose parent ended during the listing is in neither tree, and is read again.
        let roots = self.strangers.keys().copied().chain([Pid::from_raw(0)]);
        let strangers = take_below(roots, &mut children).into_iter();
        (self.strangers).extend(strangers.map(|(one, inode)| (one.id, inode)));
        let found = take_below([getpid()], &mut children).into_iter();
        found.map(|(one, _)| one).collect()
    }
}

fn take_below(
    roots: impl IntoIterator<Item = Pid>,
    children: &mut HashMap<Pid, Vec<(Descendant, u64)>>,
) -> Vec<(Descendant, u64)> {
    let first = roots.into_iter().filter_map(|root| children.remove(&root));
    let mut found: Vec<_> = first.flatten().collect();
    let mut next = 0;
    while let Some((parent, _)) = found.get(next) {
        found.extend(children.remove(&parent.id).unwrap_or_default());
        next += 1;
    }
    found
}

/// The process, and its parent.
fn read_stat(id: Pid) -> Option<(Pid, Descendant)> {
    let stat = ProcessStat::of(id.as_raw().cast_unsigned()).ok()?;
    let group = Pid::from_raw(stat.group);
    // One that is being collected shows no group, and the parent 0, as if it were a stranger.
    (stat.group >= 0).then_some((Pid::from_raw(stat.parent), Descendant { id, group }))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_lookout_remembers_strangers_and_finds_a_later_child_even_under_the_id_of_one() {
        let mut lookout = Lookout::default();
        lookout.list(&[]);
        assert!(getpid().as_raw() == 1 || lookout.strangers.contains_key(&Pid::from_raw(1)));
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let id = Pid::from_raw(child.id().cast_signed());
        lookout.strangers.insert(id, 0);
        let found = [(); 2].map(|()| lookout.list(&[]).iter().any(|one| one.id == id));
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(found, [true; 2]);
    }
}
