//! What the connections that a generator has open have carried, as its kernel counted it.

use std::fs;
use std::os::fd::RawFd;

use tidewater_host::tcp_info;

use crate::evidence::Traffic;

/// The connection to the coordinator is left out.
pub fn of_open_connections(coordinator: RawFd) -> Traffic {
    let descriptors = fs::read_dir("/proc/self/fd")
        .into_iter()
        .flatten()
        .flatten();
    let numbers = descriptors.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let mut traffic = Traffic::default();
    for info in numbers.filter(|&it| it != coordinator).filter_map(tcp_info) {
        traffic.packets += u64::from(info.tcpi_segs_in) + u64::from(info.tcpi_segs_out);
        traffic.data_packets_in += u64::from(info.tcpi_data_segs_in);
        traffic.bytes_in += info.tcpi_bytes_received;
    }
    traffic
}
