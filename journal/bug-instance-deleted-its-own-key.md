# A Rust instance deleted its own key every 4 s

**Found by** the check of the clients and connectors (clients-48).

**How it showed.** An instance lost the reply to its join's write, and then its link for longer than the TTL. It joined, and for the life of its session left discovery and came back every 4 s.

**Cause.** A dropped registration has its key swept from the latest session, since an unanswered put may land later. The attempt that failed dropped its registrations after one of them had opened the next session. The next attempt put the key under that session, and nothing called the sweep off.

**Fix.** A join's write, and `Session::put`, take their keys off the session's list of strays. The sweep looks at the list again before each deletion. Go keeps no such list. It costs nothing.

**Test.** `a_key_that_is_put_on_purpose_is_no_longer_swept_away`.
