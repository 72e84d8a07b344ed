//! Forks the guard, and runs its loop.
//!
//! The guard does not call `exec`, because that would give it a descriptor table of its own. Another
//! thread may have held a lock at the fork, so **the guard must not allocate, lock or log.**

use std::{
    ffi::{c_int, c_void},
    io, ptr,
    sync::{
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc,
    },
};

use nix::sys::signal::SigSet;
use rustix::{
    mm::{MapFlags, ProtFlags, mmap_anonymous},
    process::{
        Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, set_parent_process_death_signal,
        waitid,
    },
};

use super::{
    detector::{Action, Detector, SAMPLE_EVERY, Sample},
    sampler::Sampler,
    sockets::ClientSockets,
};

const STACK_BYTES: usize = 256 << 10;

/// The only memory that the node and its guard both write to.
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
pub fn spawn(page: &SharedPage, mut sampler: Sampler, sockets: &ClientSockets) -> io::Result<Pid> {
    let node = getpid();
    let flags = (libc::CLONE_FILES | libc::SIGCHLD) as usize;
    // SAFETY: without CLONE_VM or a new stack, this returns twice as `fork` does. The child makes
    // only system calls, and leaves by `_exit` without running a destructor.
    match unsafe { libc::syscall(libc::SYS_clone, flags, 0usize, 0usize, 0usize, 0usize) } {
        ..0 => Err(io::Error::last_os_error()),
        0 => {
            let outcome = run(node, page, &mut sampler, sockets);
            // SAFETY: see above.
            unsafe { libc::_exit(outcome.is_err().into()) }
        }
        guard => {
            // Closing its descriptor here would close it for the guard too.
            std::mem::forget(sampler);
            Ok(Pid::from_raw(guard as i32).expect("a child's id is positive"))
        }
    }
}

/// Starts a guard beside a node that has loaded its data. A fork would keep an image of all of that, so
/// this guard shares the node's memory. It borrows the thread-local storage of a thread that only waits
/// for it, and that keeps its stack until then.
#[allow(
    unsafe_code,
    reason = "no library starts a process in its parent's memory"
)]
pub fn spawn_in_same_memory(
    page: &'static SharedPage,
    mut sampler: Sampler,
    sockets: &'static ClientSockets,
) -> io::Result<Pid> {
    extern "C" fn enter(work: *mut c_void) -> c_int {
        // SAFETY: it is the pointer to `work` below, which nothing else uses until the guard has exited.
        unsafe { (*work.cast::<&mut dyn FnMut() -> c_int>())() }
    }
    let (node, (started, start)) = (getpid(), mpsc::sync_channel(1));
    let keep = move || {
        let mut work: &mut dyn FnMut() -> c_int =
            &mut || run(node, page, &mut sampler, sockets).is_err().into();
        let mut stack = vec![0u128; STACK_BYTES / size_of::<u128>()];
        let top = stack.as_mut_ptr_range().end.cast();
        let flags = libc::CLONE_VM | libc::CLONE_FILES | libc::SIGCHLD;
        // Or the node's handlers could run in the guard, before it blocks signals itself.
        let guard = (SigSet::all().thread_block().map_err(io::Error::from)).and_then(|()| {
            // SAFETY: the stack and `work` outlive the guard, which makes only system calls.
            match unsafe { libc::clone(enter, top, flags, (&raw mut work).cast()) } {
                ..0 => Err(io::Error::last_os_error()),
                guard => Ok(Pid::from_raw(guard).expect("a child's id is positive")),
            }
        });
        let pid = guard.as_ref().ok().copied();
        let _ = started.send(guard);
        if let Some(pid) = pid {
            // It fails only if the guard has been reaped already.
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let _ = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), options));
        }
    };
    let thread = std::thread::Builder::new().name("guard-keeper".into());
    thread.spawn(keep)?;
    start.recv().expect("the thread answers")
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
