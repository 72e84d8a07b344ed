//! Spaces out the writes whose comparisons scan many keys.
//!
//! Every node's one apply thread makes such a scan, and all other writes, reads and renewals wait
//! meanwhile. One scan of 2,000,000 keys takes under 100 ms. Sent back to back they would take all
//! of apply's time, so each is followed by a pause in which the node starts no other.

use std::{sync::Arc, time::Duration};

use tidewater_wire::{Status, errors};
use tokio::{
    sync::{Mutex, Semaphore},
    time::{sleep, timeout},
};

/// About a millisecond of apply. The fair queue of writes deals with anything shorter.
const UNPACED_KEYS: usize = 32_768;
/// About eight times what comparing a key takes, so that scans sent to all of five nodes still
/// leave apply some time.
const PAUSE_PER_KEY: Duration = Duration::from_nanos(300);
/// As for any queued write.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// Whose turn it is to scan, on one node.
#[derive(Default)]
pub(crate) struct Scans(Arc<Mutex<()>>);

impl Scans {
    /// Waits until a write that compares so many `keys` may be proposed. It holds one of its
    /// client's `places` in the line, so that one client cannot fill that.
    pub async fn turn(&self, keys: usize, places: &Semaphore) -> Result<(), Status> {
        if keys <= UNPACED_KEYS {
            return Ok(());
        }
        let waiting = timeout(MAX_WAIT, async {
            let _place = places.acquire().await;
            Arc::clone(&self.0).lock_owned().await
        });
        let turn = Box::pin(waiting).await.map_err(|_| errors::REFUSED)?;
        // A task of its own, since the scan happens even if its client hangs up.
        tokio::spawn(async move {
            sleep(PAUSE_PER_KEY.mul_f64(keys as f64)).await;
            drop(turn);
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_scan_delays_or_refuses_the_next_but_not_a_short_one() {
        let (scans, places) = (Scans::default(), Semaphore::new(1));
        let started = Instant::now();
        scans.turn(2_000_000, &places).await.unwrap();
        scans.turn(UNPACED_KEYS, &places).await.unwrap();
        assert_eq!(started.elapsed(), Duration::ZERO);
        scans.turn(20_000_000, &places).await.unwrap();
        assert!(started.elapsed() >= PAUSE_PER_KEY * 2_000_000);
        assert_eq!(scans.turn(2_000_000, &places).await, Err(errors::REFUSED));
    }
}
