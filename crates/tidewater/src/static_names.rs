//! Name look-ups in the static binary.
//!
//! glibc has the hosts file and DNS built in. For any other source in `nsswitch.conf` it would load
//! a library from the machine, which can crash unless that has the very same glibc.

use std::ffi::{c_char, c_int};

/// Call it before any thread is started. It does nothing in an ordinary build.
#[allow(unsafe_code)]
pub fn use_only_built_in_sources() {
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, sources: *const c_char) -> c_int;
    }
    if cfg!(all(target_env = "gnu", target_feature = "crt-static")) {
        // SAFETY: both strings end with a zero, and no look-up is running.
        let outcome = unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
        assert_eq!(outcome, 0, "glibc knows these sources");
    }
}
