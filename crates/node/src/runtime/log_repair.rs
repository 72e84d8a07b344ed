//! Log repair on the network: a node with a damaged log asks its peers, and answers them.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_wire::Url;

use super::discovery::{listen, parse_urls};
use crate::{
    NodeConfig, StartError,
    machine::{Call, LogRepair, RepairProgress},
    peer::{Caller, Credentials, Lobby, SLOWEST_REDIAL},
};

/// How often a node that is waiting says what for.
const REMINDER: Duration = Duration::from_secs(10);

/// Returns once the log is whole. It must not be called inside a tokio runtime.
pub fn repair_log(
    repair: Arc<LogRepair>,
    config: &NodeConfig,
    credentials: Credentials,
) -> Result<(), StartError> {
    if let RepairProgress::Done = repair.step(&mut [])? {
        return Ok(());
    }
    let contacts = parse_urls(&repair.contacts())?;
    let listeners = listen(config, &credentials)?;
    let _lobby = Lobby::open(listeners, credentials.clone(), repair.lineage(), {
        let repair = repair.clone();
        move |request| repair.answer(request)
    })?;
    let (caller, mut next_reminder) = (Caller::new(credentials), Instant::now());
    let mut peers = open_all(&caller, &contacts);
    loop {
        match repair.step(&mut peers)? {
            RepairProgress::Done => return Ok(()),
            RepairProgress::Busy => {}
            RepairProgress::Waiting(reason) => {
                if Instant::now() >= next_reminder {
                    next_reminder = Instant::now() + REMINDER;
                    tracing::warn!(reached = peers.len(), "{reason}");
                }
                peers.clear();
                std::thread::sleep(SLOWEST_REDIAL);
                peers = open_all(&caller, &contacts);
            }
        }
    }
}

/// All at once, so that dead peers cost one timeout between them.
fn open_all(caller: &Caller, urls: &[Url]) -> Vec<Box<dyn Call>> {
    std::thread::scope(|scope| {
        let open = |url| scope.spawn(move || caller.open_url(url, None));
        let opening: Vec<_> = urls.iter().map(open).collect();
        (opening.into_iter())
            .flat_map(|thread| thread.join().expect("dialling does not panic"))
            .collect()
    })
}
