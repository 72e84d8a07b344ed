# Go and Python clients lost sessions, or were stuck, beside healthy nodes

> Area: clients. Status: current. Result: Left nodes and failed dials count, so clients turn to other endpoints.

**Found by** the tests of the libraries on real processes.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| 0.4/gorust-1, 0.4/gorust-16 | Go did not turn to its remote endpoints | Only demoted nodes counted as failed, and a round of dials kept its first order | Nodes that were left count, as do failed and overdue dials, and each of those picks the next address afresh |
| 0.4/gorust-2 | Go returned to a superseded site | Its health check had no generation | It has |
| 0.4/python-2, 0.4/python-3 | A DNS outage or a busy thread pool cost the session | Each dial looked the name up, in the program's pool | Addresses are kept, and refreshed on a thread of their own |
| 0.4/clients2-1 | With half of 16 replicas dark, some sessions expired | A search knocked only on the next two nodes | It goes on in waves that double, until one answers. Of 90 sessions none was then lost, against 5 |
| 0.4/python-13 | A name with dropped IPv6 was out of reach | Its two addresses were one node | Each is a node |
| 0.4/python-12 | A client stayed where every call timed out | The caller's limit was no failure of the node | It is, if the answer was late |

**What failed.** Counting failures only among a round's untried addresses left 25 of 80 sessions in doubt. Counting all left 1, and lost none.

**A regression (0.4/fix7-4),** found by a test of these fixes. With each address as a node, the two that a search knocked on could both be IPv6 addresses that refuse, and reads timed out. The waves of knocks mend that too.

**Cost.** While no node answers, a Python search knocks on all of them. Python has a thread for each host name, and follows a changed address only once a call fails. A Go client that leaves two local nodes in 10 s for any cause goes remote for about 30 s.

**Tests.** `go/internal/conn/sites_test.go` and `test_recovery.py`.
