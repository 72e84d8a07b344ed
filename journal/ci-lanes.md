# CI as a graph of steps with their own cores

> Area: testing. Status: current. Result: Each step starts when its builds have passed, pinned to cores of its own.

## The problem

A run took 35 minutes on 32 cores. Every build finished before any test began, twelve test steps ran in turn, and about 30 fault tests that are sized for two cores ran one at a time. Two changes had also been refused because a test failed by chance.

## Step times

Seconds, from fresh clones on a 32-core machine that was busy with other work. Cargo's downloads and Go's build cache were warm.

- **A:** one or two steps at a time, on eight reserved cores.
- **B:** a whole run on all 32 cores, at a load average of about 110. **It took 819 s.**
- **C:** each test step on two cores.

| Step | Cores | A | B | C |
|---|---|---|---|---|
| `test_build` | 12 (8 in A) | 292 | 361 | |
| `server_build` | 8 | 119 | 253 | |
| `release_build` | 4 | 354 | 553 | |
| `old_release_build` | 4 | 98 | 182 | |
| `rust_lints` | 4 | 282 | 229 | |
| `rust_tests` | 8 | 235 | 341 | 832 |
| `shipped_binary` | 4 | 153 | 159 | |
| `front_tests` | 4 | 238 | 257 | 376 |
| `drill_tests` | 4 | 183 | 186 | 184 |
| `quick_clients`, Java and Python | 4 | 310 together | 269, 140 | 311, 182 |
| `go_module` | 4 | 138 | 149 | 225 |
| `fault_tests`, each of eight | 4 | 64–160 | 89–195 | 109–188 |
| `planted_bugs` | 4 | 317 with its build | 10 | 7 |
| `go_tests` | 4 | 74 | 77 | 94 |
| `beliefs`, `go_beliefs` | 4, 2 | 71 together | 37, 38 | 67, 37 |
| `witnesses` | 4 | 59 | 58 | 105 |
| `client_on_etcd` | 4 | 53 | 56 | 104 |
| Each other step | 1–6 | up to 31 | up to 22 | |

The longest chain is `release_build` and then `shipped_binary`. B and C failed the same four steps, for the same faults in the commit under test. Nothing failed by chance in A, B or C.

## Five runs in a row

The five whole runs that followed B all passed. Each was of a fresh clone of the newest commit, on 32 cores shared with other work, at load averages of 40 to 110. Times are in seconds.

| Step | `d46e2bd` | `b0ce957` | `d8e5a6b` | `11e6408` | `627b96d` |
|---|---|---|---|---|---|
| **The whole run** | 782 | 686 | 763 | 639 | 664 |
| `test_build` | 384 | 317 | 374 | 244 | 275 |
| `server_build` | 261 | 196 | 243 | 154 | 176 |
| `release_build` | 606 | 509 | 565 | 447 | 464 |
| `go_build` | 14 | 8 | 5 | 3 | 4 |
| `install_tools` | 65 | 45 | 48 | 34 | 42 |
| `old_release_build` | 183 | 152 | 195 | 137 | 145 |
| `rust_tests` | 309 | 328 | 341 | 383 | 378 |
| `shipped_binary` | 155 | 158 | 155 | 158 | 154 |
| `front_tests` | 269 | 284 | 274 | 285 | 280 |
| `drill_tests` | 185 | 189 | 185 | 187 | 184 |
| `quick_clients:java` | 273 | 177 | 194 | 198 | 192 |
| `go_module` | 140 | 138 | 139 | 143 | 144 |
| `fault_tests:1/8` | 109 | 112 | 108 | 147 | 144 |
| `fault_tests:2/8` | 118 | 115 | 108 | 112 | 119 |
| `fault_tests:3/8` | 176 | 160 | 137 | 134 | 137 |
| `fault_tests:4/8` | 124 | 125 | 113 | 116 | 118 |
| `fault_tests:5/8` | 67 | 66 | 69 | 67 | 76 |
| `fault_tests:6/8` | 103 | 100 | 106 | 135 | 104 |
| `fault_tests:7/8` | 72 | 72 | 76 | 78 | 77 |
| `fault_tests:8/8` | 106 | 113 | 115 | 108 | 116 |
| `rust_lints` | 259 | 181 | 260 | 156 | 178 |
| `quick_clients:python` | 129 | 147 | 128 | 126 | 137 |
| `planted_bugs` | 11 | 6 | 17 | 13 | 9 |
| `go_tests` | 76 | 80 | 80 | 81 | 81 |
| `beliefs` | 33 | 36 | 38 | 35 | 36 |
| `witnesses` | 58 | 58 | 60 | 59 | 61 |
| `client_on_etcd` | 56 | 53 | 55 | 56 | 55 |
| `go_beliefs` | 35 | 36 | 36 | 37 | 37 |
| `quick_clients:go35` | 4 | 4 | 5 | 5 | 5 |
| `quick_clients:node` | 13 | 13 | 14 | 15 | 14 |
| `disk_tests` | 1 | 1 | 1 | 1 | 1 |
| `http2_conformance` | 0 | 0 | 0 | 0 | 0 |
| `go_lints` | 13 | 2 | 2 | 2 | 3 |
| `python_lints` | 2 | 2 | 2 | 2 | 3 |
| `javascript_lints` | 0 | 0 | 0 | 0 | 0 |
| `c_and_java_lints` | 3 | 2 | 3 | 3 | 5 |
| `shell_lints` | 1 | 1 | 1 | 1 | 1 |
| `alert_rules` | 3 | 2 | 3 | 2 | 2 |

Two tests each failed once outside the gate, on cores that were far more crowded than a step's. Neither failure is traced. `a_watcher_that_stops_reading_shows_in_status_and_in_the_metrics` timed out, and then passed 60 runs at idle priority. `restarting_every_node_in_turn…` lost 5 of 20 sessions, with 24 tests at once on two cores.

## Choices

| Choice | Why |
|---|---|
| A pool of cores, not fixed lanes | Builds want 8 to 12 cores and tests 4, and the same table must work on any machine. |
| Fault tests dealt round-robin from `go test -list` | A list of names would balance better, but a new test could be left out. The slowest share is far shorter than the longest chain. |
| `cargo test`, not nextest | The Rust tests take 235 s, off the longest chain. nextest would be one more tool to install. It was not tried. |
| The old release reuses the dependencies of `server_build` | 360 s of CPU, against 920 s for a release build from nothing. |
| Planted bugs built with `--workspace`, in the tests' folder | 190 s of CPU. With `-p tidewater-sim` the dependencies get other features, and it takes 460 s. A folder of its own took 234 s on four cores. |
| Clippy with unoptimised dependencies | 420 s of CPU with the docs. Before, it took 282 s on four cores. |
| Tests that limit time or memory run alone | `front_tests` went from 173 s to 238 s. |
| Data in memory | An fsync would otherwise wait behind a build's output. A temporary folder of mode 700 at first broke a test that changes user. |

The cost is that most tests no longer meet a real file system or the optimised binary. `shipped_binary` runs every kind of fault on both, and `disk_tests` repeats the storage tests on a disk.

## Two cores

The test steps add up to about 65 minutes, and the builds, going by their CPU time, to about 45. The tests mostly wait, so on fewer than four cores three builds run behind them at idle priority. Two shares of the fault tests passed beside such a build, in 118 s and 191 s. The estimate is then about 90 minutes. A whole run on two cores has not been timed.

## Timing rules in simulated time

Most rules already had a simulated test; `docs/testing.md` lists them. Two kinds lacked one.

- **Late expiry under the faults of `expiry_test.go`.** Beside nodes that pause in turn, an 8 s lease lasts 13.09 s against a bound of 13.25 s. A budget of 4 s instead of 3 s gives 14.07 s and fails the story, but is within the real test's 16.2 s. It was a wrong guess that the bound holds from the moment when a starved voter is removed: the lease lasted 14.09 s, because that voter counts as silent for 1.3 s more.
- **A storm is served a few at a time.** The median instance is ready at 68% of the p99, and at 95% without admission control. A first limit of 60% overlooked that all handshakes come first. The limit is 75%.

The fault tests' load drew from Go's unseeded generator whatever `-seed` said, and so did the lossy link. The drills in the gate drew a fresh seed. All are now seeded. Addresses, key prefixes, and the drill's and clients' jitter are still random. Three sleeps became conditions. The others give a fault its length, or wait to see that nothing happens.

## Advisories

Both tools were run on copies of their databases, from 2027-01-01 for Rust and 2026-12-16 for Go.

| Finding | Bearing |
|---|---|
| RUSTSEC-2024-0437, recursion in protobuf 2.28 | It comes with raft 0.7. Peers' messages are parsed by prost, not by it. |
| RUSTSEC-2026-0459, the bundled SQLite | Only an example and a test use it. rusqlite 0.41 has the fix. |
| RUSTSEC-2026-0542, humantime is unmaintained | It names no vulnerability. |
| 11 in `go/` and 18 in `tests/go` | All are in the standard library of the Go 1.26.8 toolchain. |
