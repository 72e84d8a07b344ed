# On a thin uplink, Go ended a long write to a healthy node

> Area: clients. Status: current. Result: A write of over 64 KiB gets, on top of that, the time that it takes at 16 kB/s.

**Found by** a test that put 1 MB over 1 Mbit/s (0.4/gorust-13).

**Cause.** The probe waited behind the upload, while another node answered. The module then closed the connection after 5 s, and the dial options ended the call after 0.6 s.

**Fix.** A write of over 64 KiB gets, on top of that, the time that it takes at 16 kB/s. Reads and renewals still move, which takes them from behind it. Watching the socket's progress was weighed: the dial options have no socket.

At first that time went to every write on the connection. The check of that change found puts of 10 bytes that waited 32 s and 99 s on a silent node (0.4/fix13-5). Now they end as before, after 1.0 s and 5.3 s, and only the long ones wait.

**Cost.** Such a write to a node that is silent indeed waits that much longer for its unknown outcome, or for its context. An uplink of under 128 kbit/s, or one that is filled by many shorter writes, can still have them ended. So can a short write that waits behind a long one.

**Tests.** `TestALongWriteOutlastsTheProbeThatWaitsBehindIt` and `TestAShortWriteOnASilentNodeDoesNotWaitForALongOne`.
