//! What the kernel knows of a client's connection.

use std::{ops::Range, os::fd::RawFd, time::Duration};

use tidewater_flow::starts::Packets;
use tidewater_host::tcp_info;

/// The ping goes out after 3 to 4 s of silence, so this has passed when 20 s are over.
const UNACKNOWLEDGED_MS: u32 = 15_000;
const IGNORED_MS: u32 = 1000;
/// Linux may put an acknowledgement off for 40 ms.
const OVERDUE_MS: u32 = 50;
const ESTABLISHED: u8 = 1;

/// Whether the other machine has long ignored the packets that this one keeps repeating. The kernel
/// of a frozen process still acknowledges them.
pub(super) fn is_host_dead(socket: RawFd) -> bool {
    is_ignored_for(socket, UNACKNOWLEDGED_MS)
}

/// The same for a shorter time, which is no proof.
pub(super) fn is_ignored(socket: RawFd) -> bool {
    is_ignored_for(socket, IGNORED_MS)
}

/// Whether a packet has timed out, and has yet to arrive.
pub(super) fn is_repeating(socket: RawFd) -> bool {
    tcp_info(socket).is_some_and(|info| info.tcpi_retransmits > 0)
}

fn is_ignored_for(socket: RawFd, millis: u32) -> bool {
    tcp_info(socket).is_none_or(|info| {
        // A full receive window is probed ever more rarely, and the latest probe may be on its way.
        let is_repeating = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
        is_repeating && info.tcpi_last_ack_recv >= millis
    })
}

/// Whether the client has closed or reset the connection.
pub(super) fn has_ended(socket: RawFd) -> bool {
    tcp_info(socket).is_some_and(|info| info.tcpi_state != ESTABLISHED)
}

pub(super) fn has_undelivered(socket: RawFd) -> bool {
    tcp_info(socket).is_some_and(|info| info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0)
}

pub(super) fn has_unsent(socket: RawFd) -> bool {
    tcp_info(socket).is_some_and(|info| info.tcpi_notsent_bytes > 0)
}

pub(super) fn age_of_input(socket: RawFd) -> Duration {
    Duration::from_millis(tcp_info(socket).map_or(0, |info| info.tcpi_last_data_recv.into()))
}

/// The kernel's smoothed figure, so it includes the time in queues.
pub(super) fn round_trip(socket: RawFd) -> Option<Duration> {
    tcp_info(socket).map(|info| Duration::from_micros(info.tcpi_rtt.into()))
}

/// All that the connection has been sent.
pub(super) fn packets(socket: RawFd) -> Option<Packets> {
    tcp_info(socket).map(|info| Packets {
        sent: info.tcpi_data_segs_out,
        resent: info.tcpi_total_retrans,
        are_overdue: info.tcpi_retrans > 0
            || (info.tcpi_unacked > 0 && info.tcpi_last_data_sent > OVERDUE_MS),
    })
}

/// The places in the stream of the bytes that the kernel has yet to deliver, or of a few more. `None` if
/// no packet is on its way, as when the client has everything or has stopped reading.
pub(super) fn in_flight(socket: RawFd) -> Option<Range<u64>> {
    let info = tcp_info(socket).filter(|info| info.tcpi_unacked > 0)?;
    let sent = u64::from(info.tcpi_unacked) * u64::from(info.tcpi_snd_mss);
    Some(info.tcpi_bytes_acked..info.tcpi_bytes_acked + sent + u64::from(info.tcpi_notsent_bytes))
}
