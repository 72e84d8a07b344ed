//! Every process below this one, whatever group or session it has moved to.

use std::{
    collections::{HashSet, VecDeque},
    fs, io,
    time::Duration,
};

use anyhow::Context;
use nix::{
    sys::{
        prctl::set_child_subreaper,
        signal::{Signal, kill, killpg},
        wait::{WaitPidFlag, waitpid},
    },
    unistd::{Pid, getpgid, getpid},
};
use rustix::process::{WaitOptions, WaitStatus, wait};
use tokio::time::sleep;

const LONGEST_PAUSE: Duration = Duration::from_millis(50);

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

/// Collects the children that have ended, but for those whose status someone else awaits.
pub fn reap_all_but(awaited: &[Pid]) {
    for id in children_of(getpid()).filter(|id| !awaited.contains(id)) {
        let _ = waitpid(id, Some(WaitPidFlag::WNOHANG));
    }
}

/// Fails if the kernel cannot list children, since nothing could then stop a job.
pub fn require_listing() -> anyhow::Result<()> {
    const CHILDREN: &str = "/proc/thread-self/children";
    let listed = fs::read(CHILDREN).map(drop);
    listed.with_context(|| format!("cannot read {CHILDREN}, which needs CONFIG_PROC_CHILDREN"))
}

/// Signals each chosen descendant once. A group that this process or a descendant leads is signalled
/// whole, which also reaches the children of a process that `/proc` hides.
pub fn signal(signal: Signal, chosen: impl Fn(&Descendant) -> bool) {
    let all = list();
    let leaders: HashSet<_> = all.iter().map(|one| one.id).chain([getpid()]).collect();
    let mut signalled = HashSet::new();
    for one in all.iter().filter(|one| chosen(one)) {
        // It may have ended since, or be another user's.
        if !leaders.contains(&one.group) {
            let _ = kill(one.id, signal);
        } else if signalled.insert(one.group) {
            let _ = killpg(one.group, signal);
        }
    }
}

/// Repeats until none is left. A process may fork just before its signal, and the children of a
/// hidden one show only once they have become ours.
pub async fn kill_all(spared: &[Pid]) {
    let mut pause = Duration::from_millis(1);
    while reap(|_, _| {}) && (kill_below(getpid(), spared) || spared.is_empty()) {
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// Sends SIGKILL to the descendants of `root`, and says whether it found any.
pub fn kill_below(root: Pid, spared: &[Pid]) -> bool {
    let mut found = false;
    walk(root, spared, |id| {
        found = true;
        let _ = kill(id, Signal::SIGKILL);
    });
    found
}

/// Kills `root` and its descendants. All are stopped first, since a death would hide its orphans.
pub fn kill_tree(root: Pid) {
    let mut tree = Vec::new();
    let mut stop = |id| {
        let _ = kill(id, Signal::SIGSTOP);
        tree.push(id);
    };
    stop(root);
    walk(root, &[], stop);
    for id in tree {
        let _ = kill(id, Signal::SIGKILL);
    }
}

pub fn list() -> Vec<Descendant> {
    let mut found = Vec::new();
    walk(getpid(), &[], |id| {
        found.extend(getpgid(Some(id)).map(|group| Descendant { id, group }));
    });
    found
}

/// Visits parents before their children, so a shell is signalled before it can start its next step.
/// It reads no other process: a machine may have thousands of jobs that must all stop at one moment.
fn walk(root: Pid, spared: &[Pid], mut visit: impl FnMut(Pid)) {
    let mut parents = VecDeque::from([root]);
    while let Some(parent) = parents.pop_front() {
        for id in children_of(parent).filter(|id| !spared.contains(id)) {
            visit(id);
            parents.push_back(id);
        }
    }
}

fn children_of(parent: Pid) -> impl Iterator<Item = Pid> {
    let threads = fs::read_dir(format!("/proc/{parent}/task"));
    threads.into_iter().flatten().flatten().flat_map(|thread| {
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        let ids = children.split_whitespace().flat_map(str::parse);
        ids.map(Pid::from_raw).collect::<Vec<_>>()
    })
}
