//! The number that tells a file from an earlier one with the same inode.

use std::{ffi::c_long, os::fd::AsFd};

use rustix::ioctl::{Updater, ioctl, opcode};

/// The generation of the file's inode, on Linux's local file systems.
#[allow(unsafe_code, reason = "no library wraps FS_IOC_GETVERSION")]
pub fn inode_generation(file: impl AsFd) -> Option<u32> {
    const GET_VERSION: rustix::ioctl::Opcode = opcode::read::<c_long>(b'v', 1);
    // The request is declared for a long, and drivers write an int.
    let mut answer = [0u32; 2];
    // SAFETY: the kernel writes at most a long, and any bytes are valid for `answer`.
    unsafe { ioctl(file, Updater::<GET_VERSION, _>::new(&mut answer)) }.ok()?;
    Some(answer[0])
}
