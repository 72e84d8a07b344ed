// Package differential sends the same seeded random calls to etcd and to the server under test,
// and requires the same answers and errors.
//
// etcd runs in one process built from its Go module. The server under test runs as three nodes,
// and each call goes to a random one. The places where the two differ on purpose are kept out of
// the random sequences and pinned in deliberate_test.go.
//
//	go test ./differential -seeds 200 -first-seed 1000
package differential

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

var (
	seeds     = flag.Uint64("seeds", 4, "how many random sequences to run")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first sequence")
	steps     = flag.Int("steps", 600, "steps in each half of a sequence")

	etcdBinary string
)

func TestMain(m *testing.M) {
	if err := runWithEtcd(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runWithEtcd(m *testing.M) error {
	dir, err := os.MkdirTemp("", "differential")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	etcdBinary = filepath.Join(dir, "etcd")
	if output, err := exec.Command("go", "build", "-o", etcdBinary, "../cmd/etcd").CombinedOutput(); err != nil {
		return fmt.Errorf("build etcd: %w\n%s", err, output)
	}
	m.Run()
	return nil
}

func TestRandomCallsGetEtcdsAnswers(t *testing.T) { compareRandomCalls(t, *seeds, 0) }

func TestRandomCallsThroughEdgesGetEtcdsAnswers(t *testing.T) { compareRandomCalls(t, (*seeds+1)/2, 2) }

func TestAnEdgeJudgesAStreamsRequestBeforeItsToken(t *testing.T) {
	t.Parallel()
	p := newPair(t, 0, 1)
	p.addUsers()
	for _, s := range p.sides() {
		s.tokens[root] = "no token"
	}
	p.streamRange(&pb.RangeRequest{Key: []byte("a"), MinModRevision: 1})
}

func compareRandomCalls(t *testing.T, seeds uint64, edges int) {
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			p := newPair(t, seed, edges)

			watches := newWatches(p)
			for range *steps {
				switch n := p.IntN(100); {
				case n < 4:
					watches.create()
				case n < 5:
					watches.cancel()
				case n < 6:
					// etcd looks prev_kv up as it sends, so a compaction would race with it.
					watches.settle()
					p.compact()
				default:
					p.dataCall()
				}
			}
			p.expireLease()
			watches.settle()
			watches.close()

			p.addUsers()
			for range *steps {
				p.user = pick(p, "", root, root, "ann", "ann", "ann", "bob")
				switch n := p.IntN(100); {
				case n < 25:
					p.authCall()
				case n < 40:
					p.login(pick(p, users...))
				case n < 43:
					p.tryWatch()
				case n < 44:
					p.compact()
				default:
					p.dataCall()
				}
			}
			t.Logf("outcomes: %v", p.outcomes)
		})
	}
}
