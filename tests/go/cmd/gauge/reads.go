package main

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// pageKeys is what Kubernetes' clients ask for.
const pageKeys = 500

var reads = []scenario{
	{"get", everywhere, func(c *caller) { c.get("Range, one key", 0, false) }},
	{"serializable get", everywhere, func(c *caller) { c.get("Range, one key, serializable", 0, true) }},
	{"old get", everywhere, func(c *caller) { c.get("Range, one key, old revision", c.oldRevision(), false) }},
	{"page", everywhere, func(c *caller) { c.page("Range, one page", 0) }},
	{"old page", everywhere, func(c *caller) { c.page("Range, one page, old revision", c.oldRevision()) }},
	{"count", everywhere, func(c *caller) { c.count("Range, count", 0) }},
	{"old count", alone, func(c *caller) { c.count("Range, count, old revision", c.oldRevision()) }},
	{"list", alone, func(c *caller) { c.list("Range, all", 0, false) }},
	{"list of keys", alone, func(c *caller) { c.list("Range, all, keys only", 0, true) }},
	{"old list", alone, func(c *caller) { c.list("Range, all, old revision", c.oldRevision(), false) }},
	{"old pages", alone, (*caller).paginate},
	{"sort", alone, (*caller).sorted},
	{"filter", alone, (*caller).filtered},
	{"stream", aloneByGRPC, (*caller).streamAll},
	{"gets in a transaction", everywhere, (*caller).getMany},
	{"replay", alone, func(c *caller) { c.replay("Watch, all history", everything(), c.log, false) }},
	{"replay with prev_kv", alone, func(c *caller) { c.replay("Watch, all updates, prev_kv", everything(), c.log[c.keys:], true) }},
	{"short replay", everywhere, func(c *caller) {
		c.replay("Watch, the last 500 revisions", everything(), c.log[len(c.log)-pageKeys:], false)
	}},
	{"replay of a key", alone, func(c *caller) {
		c.replay("Watch, one key's history", &pb.RangeRequest{Key: c.names[0]}, c.versions[0], false)
	}},
}

func everything() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(dataPrefix), RangeEnd: []byte(dataEnd)}
}

// oldRevision differs each time, so that no server can repeat an answer.
func (c *caller) oldRevision() int64 { return c.loaded() + c.random.Int64N(int64(c.history)) }

func (c *caller) get(label string, revision int64, serializable bool) {
	number := c.pick(c.random)
	reply := call[pb.RangeResponse](c, label, &pb.RangeRequest{Key: c.names[number], Revision: revision, Serializable: serializable})
	c.checkRecords(reply.Kvs, number, 1, revision, false)
}

func (c *caller) page(label string, revision int64) {
	c.pageFrom(label, c.random.IntN(c.keys-pageKeys), revision)
}

func (c *caller) pageFrom(label string, first int, revision int64) {
	request := &pb.RangeRequest{Key: c.names[first], RangeEnd: []byte(dataEnd), Limit: pageKeys, Revision: revision}
	reply := call[pb.RangeResponse](c, label, request)
	c.checkRecords(reply.Kvs, first, pageKeys, revision, false)
	want(c, "the count", int(reply.Count), c.keys-first)
}

// paginate lists the first 10,000 keys as Kubernetes does, at one revision.
func (c *caller) paginate() {
	revision := c.oldRevision()
	for page := range 20 {
		c.pageFrom("Range, each of 20 pages, old revision", page*pageKeys, revision)
	}
}

func (c *caller) count(label string, revision int64) {
	request := everything()
	request.Revision, request.CountOnly = revision, true
	want(c, "the count", int(call[pb.RangeResponse](c, label, request).Count), c.keys)
}

func (c *caller) list(label string, revision int64, keysOnly bool) {
	request := everything()
	request.Revision, request.KeysOnly = revision, keysOnly
	c.checkRecords(call[pb.RangeResponse](c, label, request).Kvs, 0, c.keys, revision, keysOnly)
}

// present returns the last write of each key.
func (s *store) present() []write {
	var writes []write
	for _, versions := range s.versions {
		writes = append(writes, versions[len(versions)-1])
	}
	return writes
}

func (c *caller) checkWrites(got []*mvccpb.KeyValue, writes []write) {
	want(c, "the number of records", len(got), len(writes))
	for i := 0; i < len(writes) && c.err == nil; i++ {
		c.checkRecord(got[i], writes[i].number, 0, false)
	}
}

func (c *caller) sorted() {
	request, writes := everything(), c.present()
	request.Limit, request.SortOrder, request.SortTarget = 10, pb.RangeRequest_DESCEND, pb.RangeRequest_MOD
	slices.SortFunc(writes, func(a, b write) int { return cmp.Compare(b.revision, a.revision) })
	c.checkWrites(call[pb.RangeResponse](c, "Range, the 10 last changed", request).Kvs, writes[:request.Limit])

	request.Limit, request.SortOrder, request.SortTarget = pageKeys, pb.RangeRequest_ASCEND, pb.RangeRequest_VALUE
	slices.SortFunc(writes, func(a, b write) int { return bytes.Compare(c.value(a.serial), c.value(b.serial)) })
	c.checkWrites(call[pb.RangeResponse](c, "Range, one page by value", request).Kvs, writes[:request.Limit])
}

func (c *caller) filtered() {
	request := everything()
	request.MinModRevision = c.latest() - pageKeys
	recent := slices.DeleteFunc(c.present(), func(w write) bool { return w.revision < request.MinModRevision })
	c.checkWrites(call[pb.RangeResponse](c, "Range, changed lately", request).Kvs, recent)
}

func (c *caller) streamAll() {
	count := 0
	stream(c, "RangeStream, all", everything(), func(chunk *pb.RangeStreamResponse) bool {
		records := chunk.GetRangeResponse().GetKvs()
		c.checkRecords(records, count, min(len(records), c.keys-count), 0, false)
		count += len(records)
		return count >= c.keys
	})
}

func (c *caller) getMany() {
	request, numbers := &pb.TxnRequest{}, make([]int, txnOps)
	for i := range numbers {
		numbers[i] = c.pick(c.random)
		get := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: c.names[numbers[i]]}}
		request.Success = append(request.Success, &pb.RequestOp{Request: get})
	}
	replies := call[pb.TxnResponse](c, "Txn, 128 gets", request).Responses
	want(c, "the number of replies", len(replies), txnOps)
	for i := 0; i < txnOps && c.err == nil; i++ {
		c.checkRecords(replies[i].GetResponseRange().GetKvs(), numbers[i], 1, 0, false)
	}
}

func watchOf(create *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
}

// replay watches a range from the first of the writes until it has seen them all.
func (c *caller) replay(label string, of *pb.RangeRequest, writes []write, previous bool) {
	create := &pb.WatchCreateRequest{Key: of.Key, RangeEnd: of.RangeEnd, StartRevision: writes[0].revision, PrevKv: previous}
	stream(c, label, watchOf(create), func(reply *pb.WatchResponse) bool {
		want(c, "a surplus of events", len(reply.Events) > len(writes), false)
		for i := 0; i < len(reply.Events) && c.err == nil; i++ {
			c.checkRecord(reply.Events[i].Kv, writes[0].number, writes[0].revision, false)
			if previous {
				c.checkRecord(reply.Events[i].PrevKv, writes[0].number, writes[0].revision-1, false)
			}
			writes = writes[1:]
		}
		return len(writes) == 0
	})
}
