package check

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	h "tidewater/tests/internal/history"
)

const s = time.Second

// story is a small correct record, with its parts named so that a test can spoil one.
//
//	revision  2      3      4         5, 6       7       8       9       10        11
//	          a=v1   a=v2   delete a  lease 1's  lease 1 lease 2 fenced  lease 1   a=v7
//	                                  two keys   queues  queues  write   expires
type story struct {
	ops    map[string]*h.Op
	log    []h.Reply
	watch  h.Watch
	faults []h.Fault
}

func created(key, value string, revision, lease int64) h.KeyValue {
	return h.KeyValue{Key: key, Value: value, Create: revision, Mod: revision, Version: 1, Lease: lease}
}

func reply(at h.Time, kvs ...h.KeyValue) h.Reply {
	r := h.Reply{At: at}
	for _, kv := range kvs {
		r.Events = append(r.Events, h.Event{KeyValue: kv})
	}
	return r
}

var (
	a   = h.Range{Key: "/a"}
	a1  = created("/a", "v1", 2, 0)
	a2  = h.KeyValue{Key: "/a", Value: "v2", Create: 2, Mod: 3, Version: 2}
	a3  = h.KeyValue{Key: "/a", Mod: 4}
	a11 = created("/a", "v7", 11, 0)
)

func newStory() *story {
	st := &story{
		ops: map[string]*h.Op{
			"put":     {Kind: h.Put, Call: 1 * s, Range: a, Value: "v1", Revision: 2},
			"swap":    {Kind: h.Swap, Call: 3 * s, Range: a, Expect: "v1", Value: "v2", Revision: 3},
			"get":     {Kind: h.Get, Call: 5 * s, Range: a, Revision: 3, KVs: []h.KeyValue{a2}},
			"stale":   {Kind: h.Get, Call: 5 * s, Node: "n1", Range: a, Serializable: true, Revision: 2, KVs: []h.KeyValue{a1}},
			"delete":  {Kind: h.Delete, Call: 7 * s, Range: a, Value: "v3", Revision: 4},
			"grant":   {Kind: h.Grant, Call: 9 * s, Lease: 1, TTL: 10 * s},
			"leased1": {Kind: h.Put, Call: 11 * s, Range: h.Range{Key: "/k1"}, Value: "v4", Lease: 1, Revision: 5},
			"leased2": {Kind: h.Put, Call: 13 * s, Range: h.Range{Key: "/k2"}, Value: "v5", Lease: 1, Revision: 6},
			"win1":    {Kind: h.Acquire, Call: 15 * s, Queue: "/q/", Holder: "/q/1", Lease: 1, Token: 7},
			"renew":   {Kind: h.Renew, Call: 17 * s, Lease: 1, TTL: 10 * s},
			"fenced":  {Kind: h.Fenced, Call: 19 * s, Range: h.Range{Key: "/f"}, Value: "v6", Queue: "/q/", Holder: "/q/1", Token: 7, Revision: 9},
			"win2":    {Kind: h.Acquire, Call: 17 * s, Return: 29 * s, Queue: "/q/", Holder: "/q/2", Lease: 2, Token: 8},
			"gone":    {Kind: h.Inspect, Call: 30 * s, Lease: 1, Outcome: h.NoLease},
			"lost":    {Kind: h.Put, Call: 31 * s, Range: a, Value: "v7", Outcome: h.Unknown},
			"compact": {Kind: h.Compact, Call: 35 * s, At: 4},
			"final":   {Kind: h.Get, Call: 37 * s, Range: a, Revision: 11, KVs: []h.KeyValue{a11}},
		},
		log: []h.Reply{
			reply(2*s, a1), reply(4*s, a2), reply(8*s, a3, created("/d", "v3", 4, 0)),
			reply(12*s, created("/k1", "v4", 5, 1)), reply(14*s, created("/k2", "v5", 6, 1)),
			reply(16*s, created("/q/1", "", 7, 1)), reply(18*s, created("/q/2", "", 8, 2)),
			reply(20*s, created("/f", "v6", 9, 0)),
			reply(28*s, h.KeyValue{Key: "/k1", Mod: 10}, h.KeyValue{Key: "/k2", Mod: 10}, h.KeyValue{Key: "/q/1", Mod: 10}),
			reply(34*s, a11),
		},
		watch: h.Watch{Range: a, Start: 2, Owed: 11, Replies: []h.Reply{
			reply(40*s, a1), reply(41*s, a2, a3), {At: 42 * s, Progress: 10}, reply(43*s, a11),
		}},
	}
	for _, op := range st.ops {
		if op.Return == 0 {
			op.Return = op.Call + s
		}
		if op.Outcome == "" {
			op.Outcome = h.OK
		}
	}
	return st
}

func (st *story) record() *h.Record {
	record := &h.Record{
		Prefix:  "/",
		Log:     &h.Watch{Range: h.Everything, Start: 2, Replies: st.log},
		Watches: []*h.Watch{&st.watch},
		Faults:  st.faults,
	}
	for _, op := range st.ops {
		record.Ops = append(record.Ops, *op)
	}
	slices.SortFunc(record.Ops, func(a, b h.Op) int { return cmp.Compare(a.Return, b.Return) })
	return record
}

func (st *story) move(name string, call h.Time) {
	st.ops[name].Call, st.ops[name].Return = call, call+s
}

// page adds a read of one of the four keys that are left at the end.
func (st *story) page(shape h.Shape, kv h.KeyValue) *h.Op {
	op := *st.ops["final"]
	op.Range, op.Shape, op.KVs, op.Count, op.More = h.Everything, &shape, []h.KeyValue{kv}, 4, true
	st.ops["page"] = &op
	return &op
}

// tell adds a successful call after all the others.
func (st *story) tell(op h.Op) {
	op.Call, op.Outcome = h.Time(30+len(st.ops))*2*s, h.OK
	op.Return = op.Call + s
	st.ops[op.Call.String()] = &op
}

func (st *story) views(views ...h.View) {
	for _, view := range views {
		st.tell(h.Op{Kind: h.Status, View: &view})
	}
}

func (st *story) jobs(tokens ...int64) {
	for _, token := range tokens {
		st.tell(h.Op{Kind: h.Work, Queue: "/q/", Token: token})
	}
}

// believe adds what a client believed at a time.
func (st *story) believe(at h.Time, op h.Op) {
	op.Call, op.Return, op.Outcome = at, at, h.OK
	st.ops["belief"] = &op
}

func (st *story) look(at h.Time, revision int64, kv h.KeyValue) {
	st.believe(at, h.Op{Kind: h.Look, Range: a, Revision: revision, KVs: []h.KeyValue{kv}})
}

func (st *story) hold(at h.Time, holder string, token int64) {
	st.believe(at, h.Op{Kind: h.Hold, Queue: "/q/", Holder: holder, Token: token})
}

// limit bounds the two leased keys, which take 69 bytes each, and has a third refused beside them.
func (st *story) limit(most h.Use) {
	tenant := h.Prefixed("/k")
	st.ops["limit"] = &h.Op{Kind: h.Limit, Range: tenant, Use: &most, Revision: 1, Outcome: h.OK}
	st.ops["usage"] = &h.Op{Kind: h.Usage, Call: 14 * s, Return: 15 * s, Range: tenant, Use: &h.Use{Bytes: 138, Leases: 1}, Revision: 6, Outcome: h.OK}
	st.ops["excess"] = &h.Op{Kind: h.Put, Call: 17 * s, Return: 18 * s, Range: h.Range{Key: "/k3"}, Value: "v8", Outcome: h.OverLimit}
}

func (st *story) date(revision int64, seconds uint64, cause h.Cause) {
	st.tell(h.Op{Kind: h.Date, At: revision, Seconds: seconds, Cause: cause})
}

func TestCorrectRecordsPass(t *testing.T) {
	for name, vary := range map[string]func(*story){
		"as told":                  func(*story) {},
		"a lost write not applied": func(st *story) { st.ops["x"] = &h.Op{Kind: h.Put, Range: a, Value: "x", Outcome: h.Unknown} },
		"a true compacted error":   func(st *story) { st.watch.Replies[1] = h.Reply{At: 41 * s, Compacted: 4} },
		"a filtered watch":         func(st *story) { st.watch.NoDeletes, st.watch.Replies[1] = true, reply(41*s, a2) },
		"a range is deleted":       func(st *story) { st.ops["delete"].Range = h.Range{Key: "/", End: "/b"} },
		"the last page":            func(st *story) { st.page(h.Shape{Descending: true, Limit: 1}, created("/q/2", "", 8, 2)) },
		"a page of new keys":       func(st *story) { st.page(h.Shape{KeysOnly: true, MinMod: 8, Limit: 1}, created("/a", "", 11, 0)) },
		"a view says it is old":    func(st *story) { st.look(3*s, 2, a1) },
		"a holder acts in time":    func(st *story) { st.hold(27*s, "/q/1", 7) },
		"a read says it is old":    func(st *story) { st.ops["stale"].Age = 2 * s },
		"a tenant is at its limit": func(st *story) { st.limit(h.Use{Bytes: 138, Leases: 1}) },
		"revisions are dated":      func(st *story) { st.date(4, 8, h.Deleted); st.date(10, 28, h.Expired); st.date(10, 0, h.UnknownCause) },
		"jobs take turns":          func(st *story) { st.jobs(7, 7, 8) },
		"a lock is released":       func(st *story) { st.tell(h.Op{Kind: h.Release, Holder: "/q/1", Revision: 11}) },
		"leaders take turns":       func(st *story) { st.views(h.View{Term: 1, Leader: 1}, h.View{Term: 2}, h.View{Term: 2, Leader: 2}) },
		"a revoked lease ends early": func(st *story) {
			st.move("renew", 25*s)
			st.ops["x"] = &h.Op{Kind: h.Revoke, Call: 27 * s, Lease: 1, Outcome: h.Unknown}
		},
	} {
		st := newStory()
		vary(st)
		require.Empty(t, Safety(st.record()), name)
	}
}

func TestEachCheckerCatchesItsFault(t *testing.T) {
	for _, c := range []struct {
		name  string
		check func(*model, reporter)
		spoil func(*story)
	}{
		{"an acknowledged write is lost", acknowledgedWritesSurvive, func(st *story) { st.ops["put"].Value = "x" }},
		{"a write moves to another revision", acknowledgedWritesSurvive, func(st *story) { st.ops["put"].Revision = 3 }},
		{"a delete leaves its key", acknowledgedWritesSurvive, func(st *story) { st.log[2].Events = st.log[2].Events[1:] }},
		{"a delete leaves part of its range", acknowledgedWritesSurvive, func(st *story) { st.ops["delete"].Range = h.Everything }},

		{"a revision is skipped", revisionsFormOneSequence, func(st *story) { st.log = slices.Delete(st.log, 7, 8) }},
		{"a revision is repeated", revisionsFormOneSequence, func(st *story) { st.log = append(st.log, reply(50*s, created("/z", "", 11, 0))) }},
		{"two writes share a revision", revisionsFormOneSequence, func(st *story) { st.ops["swap"].Revision = 2 }},
		{"a version is skipped", revisionsFormOneSequence, func(st *story) { st.log[1].Events[0].Version = 3 }},
		{"a second cluster", oneClusterHasOneLeaderInATerm, func(st *story) { st.views(h.View{Cluster: 1}, h.View{Cluster: 2}) }},
		{"a second leader", oneClusterHasOneLeaderInATerm, func(st *story) { st.views(h.View{Leader: 1}, h.View{Leader: 2}) }},

		{"a refused write is applied", onlyCommittedWritesShow, func(st *story) { st.ops["lost"].Outcome = h.Refused }},
		{"a failed swap is applied", onlyCommittedWritesShow, func(st *story) { st.ops["swap"].Failed = true }},
		{"a write is applied twice", onlyCommittedWritesShow, func(st *story) { st.log[9].Events[0].Value = "v1" }},
		{"a value comes from nowhere", onlyCommittedWritesShow, func(st *story) { delete(st.ops, "lost") }},
		{"a key vanishes", onlyCommittedWritesShow, func(st *story) { st.log = append(st.log, reply(50*s, h.KeyValue{Key: "/f", Mod: 12})) }},
		{"a delete passes its range", onlyCommittedWritesShow, func(st *story) { st.ops["delete"].Range = h.Range{Key: "/", End: "/a"} }},

		{"a count is stale", readsMatchTheirRevision, func(st *story) { st.page(h.Shape{Limit: 1}, a11).Count = 3 }},
		{"a page passes for the last", readsMatchTheirRevision, func(st *story) { st.page(h.Shape{Limit: 1}, a11).More = false }},
		{"a list has another's shape", readsMatchTheirRevision, func(st *story) { st.page(h.Shape{Limit: 1, KeysOnly: true}, a11) }},
		{"a read shows an uncommitted value", readsMatchTheirRevision, func(st *story) { st.ops["stale"].KVs[0].Value = "x" }},
		{"a read misses a key", readsMatchTheirRevision, func(st *story) { st.ops["final"].KVs = nil }},
		{"a read of the past shows the present", readsMatchTheirRevision, func(st *story) { st.ops["get"].At = 2 }},
		{"a reply names an uncommitted revision", readsMatchTheirRevision, func(st *story) { st.ops["final"].Revision = 12 }},
		{"a read is falsely compacted", readsMatchTheirRevision, func(st *story) { st.ops["final"].At, st.ops["final"].Outcome = 4, h.Compacted }},

		{"a read is stale", revisionsFollowRealTime, func(st *story) { st.ops["stale"].Serializable = false }},
		{"a read misses what a watch showed", revisionsFollowRealTime, func(st *story) { st.ops["final"].Revision = 10 }},
		{"a past revision is called future", revisionsFollowRealTime, func(st *story) { st.ops["get"].At, st.ops["get"].Outcome = 3, h.FutureRevision }},
		{"a value is stale", registersAreLinearizable, func(st *story) { st.ops["get"].KVs[0] = a1 }},
		{"a swap ignores its condition", registersAreLinearizable, func(st *story) { st.ops["swap"].Expect = "x" }},

		{"a view differs from its revision", viewsAreAsFreshAsTheySay, func(st *story) { st.look(5*s, 2, a2) }},
		{"a view is older than it says", viewsAreAsFreshAsTheySay, func(st *story) { st.look(5*s, 2, a1) }},
		{"a holder acts after its key went", holdersStopInTime, func(st *story) { st.hold(29*s, "/q/1", 7) }},
		{"a waiter acts", holdersStopInTime, func(st *story) { st.hold(18*s, "/q/2", 8) }},

		{"an event is dropped", watchesAreComplete, func(st *story) { st.watch.Replies[1] = reply(41*s, a3) }},
		{"a filter is ignored", watchesAreComplete, func(st *story) { st.watch.NoDeletes = true }},
		{"an event is repeated", watchesAreComplete, func(st *story) { st.watch.Replies[1] = reply(41*s, a1, a2, a3) }},
		{"events are reordered", watchesAreComplete, func(st *story) { st.watch.Replies[1] = reply(41*s, a3, a2) }},
		{"progress overtakes an event", watchesAreComplete, func(st *story) { st.watch.Replies[2].Progress = 11 }},
		{"a watch goes quiet", watchesAreComplete, func(st *story) { st.watch.Replies = st.watch.Replies[:3] }},
		{"a revision is split", watchesAreComplete, func(st *story) {
			st.watch = h.Watch{Range: h.Everything, Start: 4, Replies: []h.Reply{reply(40*s, a3)}}
		}},
		{"a compaction is invented", watchesAreComplete, func(st *story) { st.watch.Replies[1] = h.Reply{At: 41 * s, Compacted: 9} }},
		{"a current watch is compacted", watchesAreComplete, func(st *story) { st.watch.Replies[2] = h.Reply{At: 42 * s, Compacted: 4} }},
		{"the previous version is missing", watchesAreComplete, func(st *story) { st.watch.PrevKV = true; delete(st.ops, "compact") }},

		{"a second holder", grantsGoToTheOldest, func(st *story) { st.ops["win2"].Return = 18 * s }},
		{"a wrong token", grantsGoToTheOldest, func(st *story) { st.ops["win2"].Token = 10 }},
		{"a lapsed candidate wins", grantsGoToTheOldest, func(st *story) { st.log[7] = reply(20*s, h.KeyValue{Key: "/q/2", Mod: 9}) }},
		{"a waiter passes the fence", fencesHold, func(st *story) { st.ops["fenced"].Holder, st.ops["fenced"].Token = "/q/2", 8 }},
		{"a former holder passes the fence", fencesHold, func(st *story) { st.ops["fenced"].Value = "v7" }},
		{"the holder is fenced off", fencesHold, func(st *story) { st.ops["fenced"].Failed = true }},
		{"a release leaves its key", releasesTakeEffect, func(st *story) { st.tell(h.Op{Kind: h.Release, Holder: "/q/2", Revision: 11}) }},
		{"a job outlives its lock", jobsNeverOverlap, func(st *story) { st.jobs(7, 8, 7) }},
		{"a job has a false token", jobsNeverOverlap, func(st *story) { st.jobs(9) }},

		{"a lease expires early", leasesLastTheirTTL, func(st *story) { st.move("renew", 19*s) }},
		{"a lease gets no slack", leasesLastTheirTTL, func(st *story) { st.move("renew", 18*s) }},
		{"a dead lease is renewed", leasesLastTheirTTL, func(st *story) { st.move("renew", 40*s) }},
		{"a live lease is reported gone", leasesLastTheirTTL, func(st *story) { st.move("gone", 20*s) }},
		{"a lease leaves a key behind", leasesEndAtOnce, func(st *story) { st.log[8].Events = st.log[8].Events[1:] }},
		{"an uncommitted expiry is reported", leasesEndAtOnce, func(st *story) { st.log = st.log[:8] }},
		{"a revocation leaves the keys", leasesEndAtOnce, func(st *story) { st.move("gone", 12*s); st.ops["gone"].Kind, st.ops["gone"].Outcome = h.Revoke, h.OK }},
		{"a dead lease is reported alive", endedLeasesStayEnded, func(st *story) { st.tell(h.Op{Kind: h.Inspect, Lease: 1}) }},
		{"a lease id is used again", endedLeasesStayEnded, func(st *story) { st.ops["x"] = new(*st.ops["grant"]) }},

		{"a read is older than it says", staleReadsAreAsFreshAsTheySay, func(st *story) { st.ops["stale"].Age = s / 2 }},
		{"an old read states no age", staleReadsAreAsFreshAsTheySay, func(st *story) { st.limit(h.Use{}); st.move("stale", 8*s) }},
		{"a revision has two times", revisionsHaveOneDate, func(st *story) { st.date(5, 12, 0); st.date(5, 13, 0) }},
		{"a time is forgotten", revisionsHaveOneDate, func(st *story) { st.limit(h.Use{}); st.date(5, 0, 0) }},
		{"a deletion is called an expiry", causesAreTrue, func(st *story) { st.date(4, 8, h.Expired) }},
		{"an expiry is called a revocation", causesAreTrue, func(st *story) { st.date(10, 28, h.Revoked) }},
		{"a cause is forgotten", causesAreTrue, func(st *story) { st.limit(h.Use{}); st.date(10, 28, h.UnknownCause) }},
		{"a tenant passes its bytes", limitsAreExact, func(st *story) { st.limit(h.Use{Bytes: 137, Leases: 1}) }},
		{"a tenant passes its leases", limitsAreExact, func(st *story) { st.limit(h.Use{Bytes: 138}) }},
		{"a tenant with room is refused", limitsAreExact, func(st *story) { st.limit(h.Use{Bytes: 207, Leases: 1}) }},
		{"a tenant's use is miscounted", limitsAreExact, func(st *story) { st.limit(h.Use{Bytes: 138, Leases: 1}); st.ops["usage"].Revision = 5 }},

		{"a node goes back unnoted", nodesNeverGoBack, func(st *story) { st.ops["swap"].Node = "n1" }},
		{"a rolled-back node answers", amnesiacsCatchUpFirst, func(st *story) { st.faults = []h.Fault{{At: 4*s + 1, Stopped: []string{"n1"}}} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			st := newStory()
			c.spoil(st)
			caught := false
			c.check(newModel(st.record()), func(string, ...any) { caught = true })
			require.True(t, caught)
			require.NotEmpty(t, Safety(st.record()))
		})
	}
}

func TestStormCheckers(t *testing.T) {
	st := newStory()
	require.Empty(t, SessionsSurvive(st.record()))
	require.Equal(t, 20*s, LongestStall(st.record().Ops, 0, 40*s))
	require.Equal(t, 8*s, LongestSilence(st.record().Log, 0, 40*s))
	require.Equal(t, 38*s, LongestDelay(st.record().Ops, st.record().Watches))
	st.ops["x"] = &h.Op{Kind: h.Lose, Lease: 1}
	require.NotEmpty(t, SessionsSurvive(st.record()))
}
