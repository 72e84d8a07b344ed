//! The data is in jemalloc, but glibc's allocator would still reserve 64 MiB of address space for each
//! thread, which counts against `ulimit -v`.

use rustix::process::{Resource, getrlimit};

/// Call it before any thread starts. With no such limit it does nothing, since TLS handshakes use
/// that allocator, and would share its lock.
#[allow(unsafe_code, reason = "glibc has only this C interface for it")]
pub fn fit_address_space() {
    if getrlimit(Resource::As).current.is_none() {
        return;
    }
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes two numbers, and no other thread is allocating.
    unsafe {
        nix::libc::mallopt(nix::libc::M_ARENA_MAX, 1);
    }
}
