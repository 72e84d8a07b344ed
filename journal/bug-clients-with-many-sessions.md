# Two open faults in the clients (pace-1, pace-3)

**Found by** a test of `0c87205` on real processes. No fix has been tried, and none has a script in `tests/known-bugs` yet.

**pace-1.** Behind the shipped nginx file, one paused follower stopped 25 to 35 of one Rust client's 200 holders, and 3 to 9 of a Go client's. Before `0c87205` it was 192 and 22.
One late renewal makes the client leave the whole connection (`renewOnce` in `go/renew.go`, `Lease::renew_on`). By reading, each grant must then read its key again, and that
read is not hurried as doubt nears. Proposed: keep a proxied connection that answers other streams, and pace that read like a renewal.

**pace-3.** An outage of 3 s stopped nearly every holder of a Go client with 1,000 sessions, or a Rust one with 6,000; none with 500 and 4,000. `0c87205` made it worse. Each failed
call scans all sessions for the time until doubt (`sessions.timeLeft`, `Dialler::time_left`). Proposed: keep that time for 10 to 50 ms.
