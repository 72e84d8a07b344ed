//! Forks the guard, and runs its loop.
//!
//! The guard does not call `exec`, because that would give it a descriptor table of its own. Another
//! thread may have held a lock at the fork, so **the guard must not allocate, lock or log.**

use std::{
    io, ptr,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use nix::sys::signal::SigSet;
use rustix::{
    mm::{MapFlags, ProtFlags, mmap_anonymous},
    process::{Pid, Signal, getpid, getppid, set_parent_process_death_signal},
};

use super::{
    detector::{Action, Detector, SAMPLE_EVERY, Sample},
    sampler::Sampler,
    sockets::ClientSockets,
};

/// The only memory that the node and its guard share.
pub struct SharedPage {
    /// The node sets this while the guard may act.
    pub is_armed: AtomicBool,
    /// Freezes that the guard has acted on, and that the node has yet to log.
    pub freezes: AtomicU64,
}

impl SharedPage {
    #[allow(unsafe_code, reason = "the standard library has no shared memory")]
    pub fn map() -> io::Result<&'static Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new, aligned and never unmapped. It holds only atomics, for which
        // zeroes are valid.
        unsafe {
            let page =
                mmap_anonymous(ptr::null_mut(), size_of::<Self>(), access, MapFlags::SHARED)?;
            Ok(&*page.cast())
        }
    }
}

/// Forks a guard that shares this process's descriptor table, and returns its id.
#[allow(
    unsafe_code,
    reason = "no library forks with a shared descriptor table"
)]
pub fn spawn(page: &SharedPage, mut sampler: Sampler, sockets: ClientSockets) -> io::Result<Pid> {
    let node = getpid();
    let flags = (libc::CLONE_FILES | libc::SIGCHLD) as usize;
    // SAFETY: without CLONE_VM or a new stack, this returns twice as `fork` does. The child makes
    // only system calls, and leaves by `_exit` without running a destructor.
    match unsafe { libc::syscall(libc::SYS_clone, flags, 0usize, 0usize, 0usize, 0usize) } {
        ..0 => Err(io::Error::last_os_error()),
        0 => {
            let outcome = run(node, page, &mut sampler, &sockets);
            // SAFETY: see above.
            unsafe { libc::_exit(outcome.is_err().into()) }
        }
        guard => {
            // Closing these descriptors here would close them for the guard too.
            std::mem::forget((sampler, sockets));
            Ok(Pid::from_raw(guard as i32).expect("a child's id is positive"))
        }
    }
}

fn run(
    node: Pid,
    page: &SharedPage,
    sampler: &mut Sampler,
    sockets: &ClientSockets,
) -> io::Result<()> {
    // Ctrl-C and systemd signal both processes, and the handlers are meant for the node alone.
    SigSet::all().thread_block()?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // The name lacks "tidewater", so that `pgrep tidewater` finds only the node.
    rustix::thread::set_name(c"freeze-guard")?;
    let mut detector = Detector::default();
    // The check catches a node that died before the death signal was set.
    while getppid() == Some(node) {
        std::thread::sleep(SAMPLE_EVERY);
        let sample = if page.is_armed.load(Relaxed) {
            sampler.sample()
        } else {
            Sample::Alive
        };
        match detector.handle_sample(sample) {
            Some(Action::ResetAll) => {
                page.freezes.fetch_add(1, Relaxed);
                sockets.reset_queued();
                sockets.reset_accepted()?;
            }
            Some(Action::RejectNew) => sockets.reset_queued(),
            None => {}
        }
    }
    Ok(())
}
