# The Go module's views skipped changes, or its watches stalled

> Area: clients. Status: current. Result: Progress requests and notices are counted.

**Found by** testers' scripts (go-1, go-2, go-7), and by reading (K12). The tests are in `tests/go/module` unless a file is named.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a break, a view jumped over its changes and said that it was fresh, or a waiter missed a release | With several requests for progress in flight, a notice was taken to cover a watch that the node had not seen when it wrote it | Requests and notices are counted. The nth notice covers only watches that came before the nth request, which holds however many a node drops or merges | `TestANoticeDoesNotSpeakForAWatchThatCameAfterIt` |
| With thousands of watches, the stream stopped for good as it resumed | One goroutine sent every request before it read a reply, and the node stops reading when its replies are not read | Requests are queued, and sent by another goroutine | `TestThousandsOfWatchesResumeWithMuchToCatchUpOn` |
| A loop over `Updates` of a large view held up every watch | Each snapshot was sorted under the lock that the feed needs | It is copied under the lock, and sorted outside | `go/view_test.go` |
| Behind a proxy, reads of a rebuilt cluster confirmed a stream to the old one | The cluster was checked only when a stream was opened | Each confirmation checks the id and that the revision has not fallen, and each new watch checks the id | `TestAViewIsNotConfirmedByAnotherCluster` |

**Left of K12.** etcd gives a rebuilt cluster its old id. If that cluster also has the same newest keys at the same revisions, nothing in the API tells the two apart. Tidewater draws a new id.

**Cost.** A new watch may need one more round trip for each request that its stream's node has dropped.
