# The Java recipe kept its first certificates, and gave up a late answer (core-62, clients-67, clients-68)

> Area: clients. Status: current. Result: A connection stays open for a second after a timeout, for the late answer.

**Found by** the checks of the core and of the clients.

**core-62, clients-67.** A Java service stopped for good when a certificate that had been renewed in place expired, or after a change of authority. `Store.withTls` read the files once, and since `5bd4815` a node closes a connection whose certificate has ended. It now reads them every second, and keeps the last good ones. That costs a thread. Python reads them for each connection.

**libs-5**, found by the test of that fix (`5d9a5c6`). A file with both certificate and key was refused, and an emptied file, or a certificate renewed before its key, replaced good credentials, so no new connection worked. gRPC's reader takes every block for a certificate, accepts a file with none, and does not compare the key. Netty's reader is now used again, and a pair is taken only if the certificate verifies the key's signature. That costs one signature a second.

**clients-68.** Every Java holder stopped for some seconds when its round trip rose to 1.2 s. A call that timed out closed its connection, so the late answer was lost, and a new connection takes two round trips. The connection now stays open for a second more, and that answer counts. So other calls on a silent node learn of the move a second later.

**Tests.** `testJavaCertificates` and "late renewal is heard out" in `tests/go/compat/member_test.go`.
