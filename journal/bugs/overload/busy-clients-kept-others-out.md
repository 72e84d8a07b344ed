# Clients that never pause kept others out

> Area: overload. Status: current. Result: All of 500 such clients are served within 15 s on a shared core, where about 100 were not.

**How it showed.** A node shares its core with three busy programs. 500 of etcd's clients connect, and each keeps swapping one key. After 15 s, 86 to 122 had no answer, in five runs of five. etcd 3.7 answered all.

**Cause.** Not the window, which [had been mended](../../one-window.md) and stood half empty: 29 of 58 slots were in use while 269 clients waited. A later rule admits one client in a pass of over 40 ms, so that passes stay short. But these clients keep the passes long after their starts have ended, so the pace stayed at 15 a second.

**Fix.** Each client that is still busy when its 2 s run out earns the queue one more admission, up to the usual three in a pass. None is used while deliveries are overdue.

| Option | All 500 served | A running client's longest wait in `TestStormIsServedAFewAtATime`, in answers to others. Its limit is 8,000 |
|---|---|---|
| Before | 0 runs of 5 | Median 1,100, in 20 runs. The worst was 7,922, on a very busy host |
| Admit three unless deliveries are overdue | 4 of 4 | Median 3,400, in 6 runs. One failed, at 9,989 |
| **One more for each that outstays its slot** | 6 of 6 | Median 1,100, in 20 runs. The worst was 2,516 |

**What is left.** A newcomer that arrives after 8 s waits 2.3 to 3.8 s for its first answer, and 0.3 to 0.5 s on etcd. A shard whose deliveries are always overdue still admits one client in a pass.

**Test:** `a_long_pass_admits_one_unless_clients_never_pause_and_deliveries_keep_up`.
