//! Makes jemalloc give up freed pages.

use std::{ffi::CStr, ptr::null_mut};

/// At once, where it would keep them for two minutes.
pub fn return_to_system() {
    // 4096 stands for every arena.
    control(c"arena.4096.purge");
}

/// Those that have had their time. An arena looks only while its threads allocate, so a quiet node
/// would keep them for good.
pub fn return_old() {
    control(c"arena.4096.decay");
}

#[allow(unsafe_code, reason = "jemalloc has only this C interface for it")]
fn control(name: &CStr) {
    // SAFETY: the name is a C string, and no value is read or written.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

#[cfg(test)]
mod tests {
    fn resident_pages() -> usize {
        let figures = std::fs::read_to_string("/proc/self/statm").unwrap();
        figures.split(' ').nth(1).unwrap().parse().unwrap()
    }

    #[test]
    fn freed_values_leave_resident_memory() {
        let before = resident_pages();
        let values = std::hint::black_box(vec![vec![1_u8; 10_000]; 20_000]);
        let grown = resident_pages();
        drop(values);
        super::return_to_system();
        assert!(resident_pages() < before.midpoint(grown));
    }
}
