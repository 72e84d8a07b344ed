//! Reads Linux's `/proc/PID/stat`.

use std::{fs, io, time::Duration};

use rustix::param::{clock_ticks_per_second, page_size};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessStat {
    /// User and system time of all its threads.
    pub cpu: Duration,
    pub resident_bytes: u64,
}

impl ProcessStat {
    pub fn of(pid: u32) -> io::Result<Self> {
        let path = format!("/proc/{pid}/stat");
        Self::parse(&fs::read(&path)?)
            .ok_or_else(|| io::Error::other(format!("cannot understand {path}")))
    }

    fn parse(stat: &[u8]) -> Option<Self> {
        // Field 2 is the program's name in brackets, and may hold any bytes.
        let from_third = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
        let field = |number: usize| from_third.split_whitespace().nth(number - 3);
        let count = |number| field(number)?.parse::<u64>().ok();
        let ticks = count(14)? + count(15)?;
        Some(Self {
            cpu: Duration::from_millis(ticks * 1000 / clock_ticks_per_second()),
            resident_bytes: count(24)? * page_size() as u64,
        })
    }
}

/// The processes that the main thread of `pid` has started and not yet reaped.
pub fn children_of(pid: u32) -> Vec<u32> {
    let list = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    list.split_whitespace().flat_map(str::parse).collect()
}

/// Whether the process is gone, or is a zombie, which holds no descriptors.
pub fn has_exited(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).map_or(true, |it| it.contains("\nState:\tZ"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_may_hold_any_bytes() {
        let stat = b"9 (a) \xff 1 (b) S 7 8 0 0 -1 0 0 0 0 0 100 200 0 0 20 0 1 0 5 4096 3 0";
        let expected = ProcessStat {
            cpu: Duration::from_millis(300_000 / clock_ticks_per_second()),
            resident_bytes: 3 * page_size() as u64,
        };
        assert_eq!(ProcessStat::parse(stat), Some(expected));
        assert_eq!(ProcessStat::parse(b"9 (short) S 7 8"), None);
    }
}
