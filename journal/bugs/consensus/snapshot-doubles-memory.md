# Resident memory doubled on a snapshot

> Area: consensus. Status: current. Result: Every arena is purged once the old state is dropped.

**Find:** storage-8, by the tester of storage.

**How it showed.** A follower with 600 MB installed a snapshot, and went from 681 to 1,287 MiB for two minutes.

**Cause.** The old state was freed in time, but jemalloc keeps freed pages for two minutes, in the arena that they came from. The
loader takes the new values from another.

**Fix.** Every arena is purged once the old state is dropped.

**Cost.** The pages are faulted in again.

**Test.** `freed_values_leave_resident_memory`, in `crates/tidewater/src/freed_memory.rs`.
