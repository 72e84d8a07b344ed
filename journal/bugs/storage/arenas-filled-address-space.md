# Under `ulimit -v` a node aborted at a third of its quota

> Area: storage. Status: current. Result: Under such a limit, the process keeps glibc to one arena.

**Found by** a tester's script (0.4/apply-1). With eight cores and 4 GiB of address space, an allocation failed at 304 MiB of data.

**Cause.** The data is in jemalloc, but glibc's allocator reserves 64 MiB of address space for each thread that uses it: 3.3 GiB there.

**Fix.** Under such a limit, the process keeps glibc to one arena. The store now fills, and puts are refused.

**Cost.** TLS handshakes then share that arena's lock, which was not measured. So a process with no such limit is left as it was.

**Test.** `a_limit_on_address_space_is_left_for_the_data`.
