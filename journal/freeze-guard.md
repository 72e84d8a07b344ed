# Helping unchanged clients off a frozen node

> Area: consensus. Status: current. Result: A second process resets the client connections of a frozen node.

## The problem

With 10,000 of etcd's Go clients, a node that got SIGSTOP for 11 s cost 458 (the leader), 877 (a follower) or 1,489 (two followers) sessions at `d0e4c37`.
The node's kernel acknowledges the renewals, and the client leaves a stream only when it breaks. So something outside the frozen process has to break it.

## How a second process reaches the sockets

Only the last of these was built.

| Option | Verdict |
|---|---|
| Pass each socket to the guard (`SCM_RIGHTS`) | Two messages for each connection, and a close takes effect only once the guard has followed it |
| `pidfd_getfd` at the time of the freeze | Needs the right to trace the node, which Yama and the usual seccomp filters deny |
| `SOCK_DESTROY`, or a firewall rule | Needs `CAP_NET_ADMIN` |
| A proxy in front of the node | Doubles the socket work, and can freeze too |
| **Fork with `CLONE_FILES`** | No privilege, and no work for a connection. The child cannot `exec`, so it must not allocate |

The guard has 0.65 MiB of private memory and uses 0.1% of a core. With 15,000 idle connections, the first reset came 0.31 s after SIGSTOP and the last at 0.64 s.
That run was a debug build, as an unprivileged user without capabilities, with the node as process 1 of its namespace. The system calls were checked
against systemd's `@system-service`. It has not been run under systemd, Docker or Kubernetes themselves.

**A wrong guess:** that the guard, being small, would always be dead before its node was reaped. After 29 of 150 kills, the port or the folder's lock was still
held, for 0.5 to 4.2 ms. With 18,000 connections it happened in 1 of 12, for 383 ms, because the last process to exit closes them all. No way was found to make the node's exit
wait for another process. So a start retries a held port or lock for 2 s. The price is that a real conflict is reported 2 s later.

## Telling a freeze from load

A heartbeat would also stop in a node that is merely starved. The guard instead requires that the node's CPU clock stands still and that the kernel shows the main
thread as stopped or blocked. An ordinary sleep does not count, since the timers of a stolen virtual CPU do not fire. A node at idle priority beside eight busy loops on its core
set nothing off in 8 s. Nor did the healthy nodes in six runs with 10,000 clients, two of them with 8 and 21% of steal. The blocked state has only a unit test.

## What it does to the sockets

These were decided by reasoning, not by trials.

- **A reset, not `shutdown`.** After `shutdown` the thawed node would still read old requests and execute them.
- **The listeners stay open.** Shutting one down gives a true refusal, but leaves state to restore if the guard dies. The guard accepts and resets instead.
- **New connections are rejected for only 0.7 s.** Go's client does not use a connection that has not greeted it, so one that waits is harmless. Endless refusals would
  send a client with one endpoint into a backoff of 1, 1.6 and 2.6 s, and a freeze of 3 s could then cost a session that it does not cost without a guard.
- **Peer links are left alone.** Followers replace a silent leader in 0.33 to 0.43 s anyway. A stuttering voter that a bare majority needs might never finish reconnecting.

## Results

`scripts/bench-fault.py`, `0c917ec` without LTO, 32 vCPUs, one run each. This build has none of the quicker elections or the shorter grace, so the gain is the guard's alone.
The rows without a guard are earlier runs of `d0e4c37` on the same workload.

| Silent | How | Ready p99 | Slowest | Lag | Sessions lost | Steal |
|---|---|---|---|---|---|---|
| The leader | Frozen, no guard | 1.1 s | | 9.4 s | 458 | |
| | Frozen, guard | 1.80 s | 2.0 s | 2.2 s | 0 | 8% |
| | Packets dropped | 3.03 s | 17.6 s | 16.1 s | 572 | 21% |
| A follower | Frozen, no guard | | 12 s | | 877 | |
| | Frozen, guard | 0.21 s | 0.63 s | 1.3 s | 0 | 0.1% |
| | Packets dropped | 2.83 s | 13.5 s | 13.7 s | 876 | 0.1% |
| Two followers | Frozen, no guard | | | | 1,489 | |
| | Frozen, guard | 0.39 s | 1.9 s | 3.3 s | 0 | 0.1% |
| | Packets dropped | 0.88 s | 16.6 s | 15.6 s | 1,174 | 0.1% |

In the runs with packets dropped, the script still gave the whole fleet one source address. That probably ran short of ports, which slows `connect`, so their times may be too high.

Two tails were not traced. With the leader frozen, the p99 stayed at 1.2 to 1.9 s until the ramp ended. With two frozen, the slowest starts were those of the ramp's last second.

With the quicker elections, 300 instances on three shared cores had a lag of 0.56 s with the leader frozen and 0.20 s with two followers. With the guards
frozen too, it was 5.7 and 9.4 s, and 15 and 53 sessions were lost.

**The cost** falls on clients with one endpoint. With 200 of them, the slowest start took 1.6 s against 1.2 s after a freeze of 1 s, and 3.7 against 3.1 s after one of 3.5 s. Neither lost a session.

## When packets are dropped

The cluster can do nothing by itself. The client's other connections carry no signal that moves its renewal stream. Reporting a longer TTL than was granted would
make the client wait, but also let a holder outlive its lease. A reset forged by another node would need raw sockets and the connection's sequence numbers.

An operator can help. Both of these were tried with 200 instances and two followers silent:

| Remedy | Slowest start | Lag | Sessions lost |
|---|---|---|---|
| None | 13.5 s | 9.2 s | 30 |
| Another host takes over the addresses after 1 s, and its kernel resets what arrives | 1.8 s | 16 s | 0 |
| HAProxy with a port for each node, TCP checks and `on-marked-down shutdown-sessions` | 2.0 s | 0.22 s | 0 |

The takeover's lag probably comes from connections that only carry watches: they send nothing, so nothing resets them. The manual describes the proxy.

## No node can keep such a session (tails-1, 0.4/load-7)

**Tried.** A node can choose only when a stream of renewals ends. So it ended each just after an answer, so that a client would spend less time on any one node. With one machine of five silent, all 200 sessions were then given up, against 35 as shipped. Round robin soon took every client to the silent node, and nothing took it away again.

**Why nothing else can work.** The unchanged client has one stream of renewals, and opens another 0.5 s after it ends. Whatever the nodes do, that stream is at times open on some node, or about to be, and that machine may go silent just then. From there:

1. The stream ends only if its own connection brings a frame, a reset or a time-out. The machine sends nothing, the client sends no pings by default, and TCP gives up after many minutes.
2. The client reads renewals from that stream alone, so nothing that another node sends on another connection counts as one.
3. It closes the session by itself once the TTL in its last reply has passed. So keeping the lease on the server does not keep the session.

That leaves a longer TTL in the reply than the lease has, which lets a holder outlive its lease. Or the lease could really last for those minutes, so that no dead holder's lock passes on. The cure must be on the client's side or on its path, as the dial options and the proxy are.
