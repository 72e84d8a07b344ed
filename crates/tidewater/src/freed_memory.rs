//! Makes jemalloc give up the freed pages that it would keep for two minutes.

use std::ptr::null_mut;

#[allow(unsafe_code, reason = "jemalloc has only this C interface for it")]
pub fn return_to_system() {
    // 4096 stands for every arena.
    let name = c"arena.4096.purge".as_ptr();
    // SAFETY: the name is a C string, and this control neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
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
