# Libraries passed stale data for fresh, or misread an answer

> Area: clients. Status: current. Result: A view lists again if the cluster's id differs, among other fixes.

**Found by** the tests of the libraries on real processes.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 0.4/gorust-4 | Behind a proxy, a Rust view of a former cluster said that it was fresh | A confirmation compared only revisions | It lists again if the cluster's id differs | `new cluster beside the former` |
| 0.4/gorust-9 | Serializable reads went back to a superseded cluster | Their connections sent no generation | They share the client's | `restored_clients.rs` |
| 0.4/gorust-10 | A view file was never saved again | Saving ended at the first refusal of the watches | It goes on | `view_file.rs` |
| 0.4/python-1 | Callbacks stopped with the main thread | CPython then closes every thread pool | Threads of the client's own | `test_recovery.py` |
| 0.4/clients2-2 | Java and Python gave a plain key as the leader | They ignored its lease | They give none | `test_recovery.py`, `ViewTest` |
| 0.4/clients2-7 | Python called a refused write's outcome unknown | A starting node's text was not among the refusals | It is | `test_recovery.py` |

`Client::ask` still sends no generation, since its caller names the node. By reading, a plain Rust `Watch` stays with a former cluster for as long as a proxy keeps its stream there; it makes no claim to be fresh. The fixes have no known cost.

**A regression (0.4/fix7-5),** found by a test of these fixes. Python's exit cut off a running callback, since nobody joined the new daemon thread. The exit now waits for a callback that has begun. The test is in `test_recovery.py`.
