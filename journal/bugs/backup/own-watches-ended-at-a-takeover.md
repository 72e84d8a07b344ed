# Tidewater's own watches ended at a takeover

> Area: backup. Status: current. Result: A watch resumes in a later generation of the same cluster.

**Found by** the tests of takeovers and of the Go module: 0.4/takeover-13 and 0.4/gorust-17.

**How it showed.** `tidewater watch`, and a watch in Rust or Go, had seen only kept revisions. It ended with "replaced", though the new cluster had the history.

**Cause.** A watch resumed only in a cluster with the same id, and a takeover changes the id.

**Fix.** It also resumes if the client has meanwhile met a later generation of the same line, and its last change reads back the same. The node refuses it if it saw a lost revision. A Rust watch on a shared stream starts one revision early, which by reading could hide the first lost revision from the node. It no longer does so if its last revision cannot be read. Views still list afresh. Java and Python have only views.

**Left.** A position file has only the cluster's id. So a `watch` that was stopped before the takeover refuses its file, with exit code 5, unless that names the first cluster of the line. The generation is the newest that the client has seen. If a successor and then an unrelated cluster take the endpoints within one break, only the reading back tells them apart.

**Cost.** None is known.

**Test.** `TestOwnWatchesOutlastATakeoverUnlessTheySawALostRevision`.
