//! The number that tells a Btrfs subvolume from its snapshots, whose inodes are the same.

use std::os::fd::AsFd;

use rustix::ioctl::{Updater, ioctl, opcode};

/// The words of a `btrfs_ioctl_get_subvol_info_args`, and where its `treeid` and `uuid` are.
type Info = [u64; 63];
const TREE_AT: usize = 0;
const UUID_AT: usize = 37;

/// Names the subvolume that holds the file, for good. `None` except on Btrfs, from Linux 4.18 on.
#[allow(unsafe_code, reason = "no library wraps BTRFS_IOC_GET_SUBVOL_INFO")]
pub fn btrfs_subvolume(file: impl AsFd) -> Option<u64> {
    const GET_INFO: rustix::ioctl::Opcode = opcode::read::<Info>(0x94, 60);
    let mut info: Info = [0; _];
    // SAFETY: the request states the size of `info`, for which any bytes are valid.
    unsafe { ioctl(file, Updater::<GET_INFO, _>::new(&mut info)) }.ok()?;
    // Old tools gave the top subvolume no UUID.
    Some(info[TREE_AT] ^ info[UUID_AT])
}
