//! Has the kernel kill a job if its supervisor dies, when perhaps nobody else is left to do so.
//!
//! The parent-death signal reaches only a direct child. But a socket can signal any process or group
//! when its peer closes. A tether is a pair of sockets that the supervisor alone holds, and each end
//! is set to send SIGKILL. Whichever is closed first at its death sets the other off.

use std::{
    collections::{HashMap, HashSet},
    io,
    os::{fd::AsRawFd, unix::net::UnixStream},
};

use nix::{errno::Errno, libc, unistd::Pid};
use rustix::process::{Resource, getrlimit};

use super::descendants;

/// Linux has it on every architecture, but the `libc` crate does not.
const F_SETSIG: libc::c_int = 10;

/// A process id, or a group's id negated, as for `kill`.
type Target = i32;

/// Dropping them lets the job go.
#[derive(Default)]
pub struct Tethers {
    own_group: Option<Pid>,
    each: HashMap<Target, Tether>,
}

struct Tether([UnixStream; 2]);

impl Tethers {
    /// For a supervisor whose `group` will hold only itself and the job.
    pub fn around(group: Pid) -> Self {
        let mut tethers = Self {
            own_group: Some(group),
            ..Self::default()
        };
        tethers.hold(HashSet::from([-group.as_raw()]));
        tethers
    }

    /// Takes in the job's present processes: by group, unless the group is not the job's.
    pub fn refresh(&mut self) {
        let job = descendants::list();
        let ids = job.iter().map(|one| one.id);
        let leaders: HashSet<_> = ids.chain(self.own_group).collect();
        let targets = job.iter().map(|one| {
            let group = -one.group.as_raw();
            match leaders.contains(&one.group) || self.each.contains_key(&group) {
                true => group,
                false => one.id.as_raw(),
            }
        });
        let own_group = self.own_group.map(|group| -group.as_raw());
        self.hold(targets.chain(own_group).collect());
    }

    fn hold(&mut self, targets: HashSet<Target>) {
        self.each.retain(|target, _| targets.contains(target));
        // Each takes two descriptors. Half stay free, so that the job can be listed and signalled.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most = (descriptors / 4) as usize;
        for target in targets {
            // It may have ended since it was listed.
            if self.each.len() < most
                && !self.each.contains_key(&target)
                && let Ok(tether) = Tether::to(target)
            {
                self.each.insert(target, tether);
            }
        }
    }
}

impl Tether {
    fn to(target: Target) -> io::Result<Self> {
        let tether = Self(UnixStream::pair()?.into());
        tether.set(F_SETSIG, libc::SIGKILL)?;
        tether.set(libc::F_SETOWN, target)?;
        tether.set(libc::F_SETFL, libc::O_ASYNC)?;
        Ok(tether)
    }

    #[allow(unsafe_code, reason = "neither nix nor rustix has these commands")]
    fn set(&self, command: libc::c_int, value: libc::c_int) -> io::Result<()> {
        for end in &self.0 {
            // SAFETY: the descriptor is open, and each of these commands takes an integer.
            Errno::result(unsafe { libc::fcntl(end.as_raw_fd(), command, value) })?;
        }
        Ok(())
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        let _ = self.set(libc::F_SETFL, 0);
    }
}
