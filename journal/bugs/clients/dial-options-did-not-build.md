# A new program with etcd's client 3.6 or 3.7 and the dial options did not build

> Area: clients. Status: current. Result: The options no longer require the module that conflicted.

**Found by** following the page in an empty module (0.4/gorust-15).

**Cause.** `go/failover/go.mod` required the undivided `genproto` of 2021. It has the same packages as the divided modules that newer clients use.

**Fix.** It no longer requires it, since etcd's client brings the right one. Requiring a newer one would have upgraded the programs that use client 3.5.0.

**What failed.** Without that line, the module did not build by itself. A `go.work` now takes the versions from the test of client 3.5.0.

**Cost.** `go mod tidy` must not be run in that folder.

**Test.** `go_dial_options`, in `.ci/run libraries:go`.
