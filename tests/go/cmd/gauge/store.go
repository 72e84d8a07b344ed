package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/cluster"
)

const (
	historyWriters = 256
	// idleLeases is how many leases there are for each thousand keys.
	idleLeases = 50
	noiseBytes = 1 << 21
)

// A shape is what a store holds and how many call it at once.
type shape struct {
	name                       string
	keys, keyBytes, valueBytes int
	// history is the number of single puts that follow the load.
	history int
	// skewed sends half of all puts and gets to one key, and most of the rest to a few.
	skewed  bool
	callers int
	// basis names the shape that this one has ten times of something of.
	basis string
}

var shapes = []shape{
	{"usual", 20_000, 40, 256, 10_000, false, 1, ""},
	{"keys x10", 200_000, 40, 256, 10_000, false, 1, "usual"},
	{"history x10", 20_000, 40, 256, 100_000, false, 1, "usual"},
	{"values x10", 20_000, 40, 2560, 10_000, false, 1, "usual"},
	{"key length x10", 20_000, 400, 256, 10_000, false, 1, "usual"},
	{"skewed", 20_000, 40, 256, 10_000, true, 1, ""},
	{"skewed history x10", 20_000, 40, 256, 100_000, true, 1, "skewed"},
	{"30 callers", 20_000, 40, 256, 10_000, true, 30, ""},
	{"300 callers", 20_000, 40, 256, 10_000, true, 300, "30 callers"},
}

// noise is what values are cut from, so that they neither compress nor come sorted.
var noise = func() []byte {
	random := make([]byte, noiseBytes)
	rand.NewChaCha8([32]byte{}).Read(random)
	return random
}()

func (s shape) key(prefix string, number int) []byte {
	return []byte(key(prefix+strings.Repeat("k", s.keyBytes-len(key(prefix, 0))), number))
}

func (s shape) value(serial int) []byte {
	return noise[serial%(noiseBytes-s.valueBytes):][:s.valueBytes]
}

func (s shape) pick(random *rand.Rand) int {
	if s.skewed {
		return int(1/(1-random.Float64())-1) % s.keys
	}
	return random.IntN(s.keys)
}

// A write is one put under dataPrefix.
type write struct {
	revision       int64
	number, serial int
}

// A store is a node that holds a shape, and the model that its answers are checked against. Nothing
// writes under dataPrefix once it is filled.
type store struct {
	shape
	node *cluster.Node
	// spareURLs are peer URLs at which no member runs.
	spareURLs []string
	clients   []*caller
	names     [][]byte
	// log is every write in order, and versions the same by key.
	log      []write
	versions [][]write
	// holders counts the callers that think they hold the lock.
	holders atomic.Int64
}

func newStore(s shape, c *cluster.Cluster) (*store, error) {
	made := &store{shape: s, node: c.Nodes()[0], versions: make([][]write, s.keys)}
	for range 2 {
		spare, err := c.NewMember(nil)
		if err != nil {
			return nil, err
		}
		made.spareURLs = append(made.spareURLs, spare.PeerURL)
	}
	for number := range s.callers {
		client, err := made.node.Client()
		if err != nil {
			return nil, err
		}
		made.clients = append(made.clients, &caller{
			store: made, client: client, web: &http.Client{Transport: &http.Transport{}},
			number: number, random: rand.New(rand.NewPCG(uint64(number), 0)),
		})
		if _, err := client.Get(context.Background(), "connect"); err != nil {
			return nil, err
		}
	}
	return made, made.fill(made.clients[0].client)
}

func (s *store) fill(client *clientv3.Client) error {
	random := rand.New(rand.NewPCG(0, 1))
	for serial := range s.keys {
		s.names = append(s.names, s.key(dataPrefix, serial))
		s.log = append(s.log, write{number: serial, serial: serial})
	}
	for serial := range s.history {
		s.log = append(s.log, write{number: s.pick(random), serial: s.keys + serial})
	}
	if err := s.commit(client, s.log[:s.keys], txnOps, loaders); err != nil {
		return err
	}
	if err := s.commit(client, s.log[s.keys:], 1, historyWriters); err != nil {
		return err
	}
	slices.SortStableFunc(s.log, func(a, b write) int { return cmp.Compare(a.revision, b.revision) })
	for _, w := range s.log {
		s.versions[w.number] = append(s.versions[w.number], w)
	}
	var grants errgroup.Group
	grants.SetLimit(historyWriters)
	for range s.leases() {
		grants.Go(func() error { return errorOf(client.Grant(context.Background(), longTTL)) })
	}
	return grants.Wait()
}

// commit makes the writes, some to a transaction, and notes their revisions.
func (s *store) commit(client *clientv3.Client, writes []write, each, writers int) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(writers)
	for batch := range slices.Chunk(writes, each) {
		group.Go(func() error {
			var puts []clientv3.Op
			for _, w := range batch {
				puts = append(puts, clientv3.OpPut(string(s.names[w.number]), string(s.value(w.serial))))
			}
			reply, err := client.Txn(ctx).Then(puts...).Commit()
			if err != nil {
				return err
			}
			for i := range batch {
				batch[i].revision = reply.Header.Revision
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *store) leases() int { return s.keys / 1000 * idleLeases }

// loaded is the first revision that has every key, and latest that of the last write.
func (s *store) loaded() int64 { return s.log[s.keys-1].revision }
func (s *store) latest() int64 { return s.log[len(s.log)-1].revision }

// at returns a key's version at a revision, where 0 is the present, and the write that made it.
func (s *store) at(number int, revision int64) (int64, write) {
	versions := s.versions[number]
	count := sort.Search(len(versions), func(i int) bool { return revision != 0 && versions[i].revision > revision })
	return int64(count), versions[count-1]
}

// checkRecord requires that a record is that of a key at a revision.
func (c *caller) checkRecord(got *mvccpb.KeyValue, number int, revision int64, keysOnly bool) {
	version, last := c.at(number, revision)
	value := c.value(last.serial)
	if keysOnly {
		value = nil
	}
	if !bytes.Equal(got.GetKey(), c.names[number]) || !bytes.Equal(got.GetValue(), value) || got.GetVersion() != version ||
		got.GetModRevision() != last.revision || got.GetCreateRevision() != c.versions[number][0].revision {
		c.must(fmt.Errorf("key %d at revision %d should be version %d, from revision %d, but is %.200s", number, revision, version, last.revision, got))
	}
}

// checkRecords requires count records of consecutive keys.
func (c *caller) checkRecords(got []*mvccpb.KeyValue, first, count int, revision int64, keysOnly bool) {
	want(c, "the number of records", len(got), count)
	for i := 0; i < count && c.err == nil; i++ {
		c.checkRecord(got[i], first+i, revision, keysOnly)
	}
}
