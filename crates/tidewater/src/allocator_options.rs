//! How jemalloc is set up, here and in the benchmark of one shard.

/// Gigabytes of keys and thousands of connections are touched at random, so with small pages
/// nearly every access also misses the TLB. Being cache-oblivious would add a page to each of a
/// connection's buffers. Freed pages are kept for up to two minutes, since a fleet that has just
/// died is about to need them again, and one huge-page fault can take 8 ms in a virtual machine.
///
/// Records are freed in no order, and each slab that is refilled costs cache misses, so slabs are as
/// large as they can be, up to 16 pages. They may be cut from a free block 4,096 times as large, which
/// lets apply use the blocks that its helpers have prefaulted.
#[allow(unsafe_code, reason = "jemalloc finds its options by this name")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 122] =
    b"thp:always,metadata_thp:auto,cache_oblivious:false,dirty_decay_ms:120000,\
    slab_sizes:1-1024:16,lg_extent_max_active_fit:12\0";
