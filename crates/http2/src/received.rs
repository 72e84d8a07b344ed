//! Where the bytes of a request wait for their call.
//!
//! Short ones lie side by side in a block that the thread's connections share, so that they need no
//! allocation, and their fields can be cut out without one. A block is used again once all in it are dropped.

use std::cell::RefCell;

use bytes::BytesMut;

/// A request that lives long keeps this much alive, which is less than its call takes anyway.
const BLOCK_BYTES: usize = 2 << 10;
const SHORT_BYTES: usize = BLOCK_BYTES / 4;

thread_local! {
    static BLOCK: RefCell<BytesMut> = RefCell::default();
}

pub(crate) fn append(received: &mut BytesMut, data: &[u8]) {
    match data.len() {
        0 => {}
        _ if !received.is_empty() => received.extend_from_slice(data),
        1..=SHORT_BYTES => *received = BLOCK.with_borrow_mut(|block| place(block, data)),
        _ => *received = data.into(),
    }
}

fn place(block: &mut BytesMut, data: &[u8]) -> BytesMut {
    if !block.try_reclaim(data.len()) {
        *block = BytesMut::with_capacity(BLOCK_BYTES);
    }
    block.extend_from_slice(data);
    block.split()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_that_share_a_block_and_then_grow_keep_their_own_bytes() {
        let mut requests = vec![BytesMut::new(); 200];
        for _ in 0..3 {
            for (number, request) in requests.iter_mut().enumerate() {
                append(request, &vec![number as u8; 3 * number]);
            }
        }
        for (number, request) in requests.iter().enumerate() {
            assert_eq!(request[..], vec![number as u8; 9 * number]);
        }
    }

    #[test]
    fn requests_that_come_one_at_a_time_stay_in_one_block() {
        let block = &mut BytesMut::new();
        let start = place(block, &[0; 100]).as_ptr().addr();
        for _ in 0..100 {
            let request = place(block, &[1; 100]).freeze();
            assert!((start..start + BLOCK_BYTES).contains(&request.as_ptr().addr()));
        }
    }
}
