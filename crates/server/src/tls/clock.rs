//! What this node's own certificate shows about its clock.
//!
//! After a power cut a clock may be years behind. One that is known to be cannot say that a
//! certificate is not valid yet, and would otherwise keep the node out until NTP came.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

use rustls::pki_types::{CertificateDer, UnixTime};
use x509_parser::parse_x509_certificate;

use super::read_pem;

/// A file from another machine, or another time zone, may be dated this many seconds ahead.
const STRAY_DATE: i64 = 26 * 3600;

/// In seconds since 1970.
#[derive(Clone, Copy, Debug)]
pub(super) struct OwnDates {
    starts: i64,
    ends: i64,
    written: i64,
}

impl OwnDates {
    pub fn read(file: &Path) -> Option<Self> {
        let chain: Vec<CertificateDer> = read_pem(file, "certificate").ok()?;
        let (_, leaf) = parse_x509_certificate(&chain[0]).ok()?;
        Some(Self {
            starts: leaf.validity().not_before.timestamp(),
            ends: leaf.validity().not_after.timestamp(),
            written: fs::metadata(file).ok()?.mtime(),
        })
    }

    /// How late it may really be when the clock says `now`.
    pub fn latest_true_time(self, now: UnixTime) -> UnixTime {
        let clock = now.as_secs().cast_signed();
        let behind = self.written.saturating_sub(clock);
        let latest = match clock < self.starts || behind > STRAY_DATE {
            // The clock has been reset. Later than this, nobody would accept the node.
            true => self.ends,
            false => clock + 2 * behind.max(0),
        };
        UnixTime::since_unix_epoch(Duration::from_secs(latest.max(clock).cast_unsigned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_is_doubted_only_as_far_as_there_is_reason_to() {
        const HOUR: i64 = 3600;
        let own = OwnDates {
            starts: 1000 * HOUR,
            ends: 9000 * HOUR,
            written: 2000 * HOUR,
        };
        for (clock, latest) in [
            (0, 9000),
            (1500, 9000),
            (1999, 2001),
            (2500, 2500),
            (9999, 9999),
        ] {
            let at = |hours: i64| UnixTime::since_unix_epoch(Duration::from_hours(hours as u64));
            assert_eq!(own.latest_true_time(at(clock)), at(latest), "{clock}");
        }
    }
}
