//go:build thirdparty

package beliefs

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/belief"
	"tidewater/tests/internal/cluster"
)

var rounds = flag.Int("rounds", 1, "how often the faults strike the believers")

const (
	step = 50 * time.Millisecond
	// faultLasts is long enough for a view that says nothing to be caught.
	faultLasts = 4500 * time.Millisecond
	// longestWait bounds each wait for a successor or for calm.
	longestWait = time.Minute

	instances = "/services/" + service + "/"
)

// trial has every fault strike while a contender of the kind victim leads.
type trial struct {
	*fleet
	victim kind
}

func TestBelieversAreNeverWrongWithoutSayingSo(t *testing.T) {
	t.Parallel()
	victims := []kind{withoutJoin, elect}
	for _, c := range clients {
		victims = append(victims, kind(c))
	}
	for _, victim := range victims {
		t.Run(string(victim), func(t *testing.T) {
			r := newRig(t, cluster.Config{Size: 3, Direct: true}, time.Duration(*rounds)*6*patience)
			tr := trial{r.fleet(victim, withoutJoin, elect, register, discover, observe), victim}
			admin := r.dial(r.Endpoints()...)
			tr.readers.Go(func() { tr.readTheTruth(admin) })
			for range *rounds {
				tr.round()
			}
			for _, p := range tr.places {
				p.kill()
			}
			tr.locked(func() {
				summary, err := tr.record.Check()
				t.Logf("%+v", summary)
				require.NoError(t, err)
			})
		})
	}
}

func (tr trial) round() {
	holder, backup := tr.settle("the start"), filepath.Join(tr.t.TempDir(), "backup")
	tr.run(tidewater("backup", backup))

	holder.signal(syscall.SIGKILL)
	tr.awaitSuccessor()
	tr.pause(tr.settle("a killed holder"))
	tr.cutOff(tr.settle("a paused holder"))
	tr.settle("a cut")

	tr.Nodes()[0].Pause()
	tr.passUntil(belief.Now() + belief.TTL)
	tr.outage(func() { tr.passUntil(belief.Now() + faultLasts) })
	holder = tr.settle("a paused node and an outage")

	if slices.Contains(clients, client(tr.victim)) {
		tr.compactBehind(holder)
		tr.settle("a compaction")
	}
	tr.outage(func() { tr.restore(backup) })
	tr.settle("a restore")
}

// await tends the fleet until holds, which may read the record, returns true.
func (tr trial) await(what string, holds func() bool) {
	for began, isDone := belief.Now(), false; ; time.Sleep(step) {
		for _, p := range tr.places {
			tr.tend(p)
		}
		tr.locked(func() {
			if isDone = holds(); !isDone && belief.Now() > began+longestWait {
				tr.t.Fatalf("waited for %s: %+v %+v %+v", what, last(tr.record.Truths, 1), last(tr.record.Writes, 1), last(tr.record.Showings, 20))
			}
		})
		if isDone {
			return
		}
	}
}

func last[T any](all []T, count int) []T { return all[max(0, len(all)-count):] }

func (tr trial) passUntil(end time.Duration) {
	tr.await("time", func() bool { return belief.Now() > end })
}

// settle waits until a victim leads and writes, and every view is right again. It returns that leader.
func (tr trial) settle(after string) (holder *place) {
	for {
		since := belief.Now()
		tr.await("calm after "+after, func() bool {
			holder = tr.calmHolder(since)
			return holder != nil
		})
		if holder.kind == tr.victim {
			return holder
		}
		// As in a deploy.
		holder.signal(syscall.SIGTERM)
		tr.awaitSuccessor()
	}
}

func (tr trial) calmHolder(since time.Duration) (holder *place) {
	truths := last(tr.record.Truths, 1)
	if len(truths) == 0 || truths[0].Sent <= since {
		return nil
	}
	truth := truths[0].Facts
	for _, p := range tr.places {
		for _, scope := range p.scopes() {
			if shown := tr.latestShowing(p, scope); shown.At <= since || shown.Facts == nil || !maps.Equal(shown.Facts, truth.In(scope)) {
				return nil
			}
		}
		if slices.ContainsFunc(tr.record.Writes, func(w belief.Write) bool {
			return w.Who == p.name && w.Sent > since && w.Revision != 0 && fmt.Sprint(w.Token) == truth[belief.Leader]
		}) {
			holder = p
		}
	}
	return holder
}

func (tr trial) latestShowing(p *place, scope string) belief.Showing {
	for _, showing := range slices.Backward(tr.record.Showings) {
		if showing.Who == p.name && showing.Scope == scope {
			return showing
		}
	}
	return belief.Showing{}
}

func (tr trial) awaitSuccessor() {
	newest := func() (token int64) {
		for _, act := range tr.record.Acts {
			token = max(token, act.Token)
		}
		return token
	}
	var former int64
	tr.locked(func() { former = newest() })
	tr.await("a successor", func() bool { return newest() > former })
}

// pause gives a command no excuse for working late, since its job's supervisor still runs.
func (tr trial) pause(holder *place) {
	holder.signal(syscall.SIGSTOP)
	tr.awaitSuccessor()
	if tr.victim != elect {
		tr.locked(func() {
			tr.record.Resumed = append(tr.record.Resumed, belief.Resumption{Who: holder.name, At: belief.Now()})
		})
	}
	holder.signal(syscall.SIGCONT)
}

// cutOff cuts off the holder and every command that shows something, and changes what they show.
func (tr trial) cutOff(holder *place) {
	for _, p := range tr.places {
		if p == holder || !p.kind.isContender() {
			p.relay.cut()
			defer p.relay.heal()
		}
	}
	tr.change(instances + "newcomer")
	changed := belief.Now()
	tr.awaitSuccessor()
	tr.passUntil(changed + faultLasts)
}

// compactBehind breaks the holder's connection, and compacts away a change before it can resume.
func (tr trial) compactBehind(holder *place) {
	holder.relay.cut()
	defer holder.relay.heal()
	tr.outage(func() {})
	tr.change(instances + "missed")
	_, err := tr.dial(tr.Endpoints()...).Compact(tr.ctx, tr.change("later"), clientv3.WithCompactPhysical())
	require.NoError(tr.t, err)
}

func (tr trial) change(key string) (revision int64) {
	reply, err := tr.dial(tr.Endpoints()...).Put(tr.ctx, key, belief.Now().String())
	require.NoError(tr.t, err)
	return reply.Header.Revision
}

func (tr trial) restore(backup string) {
	command := tidewater("restore", backup, "--no-rehearsal", "--json", fmt.Sprint("--epoch=", time.Now().Unix()), fmt.Sprint("--hold-grants=", belief.TTL.Seconds()))
	var reports []string
	for _, node := range tr.Nodes() {
		require.NoError(tr.t, node.Wipe())
		reports = append(reports, tr.run(slices.Concat(command, node.Flags)))
	}
	require.Len(tr.t, slices.Compact(reports), 1, "every node restores the same cluster")
}

func (tr trial) readTheTruth(admin *clientv3.Client) {
	for ; tr.ctx.Err() == nil; time.Sleep(step) {
		truth := belief.Truth{Sent: belief.Now(), Facts: belief.Facts{}}
		// The reads must resume as soon as the nodes do.
		admin.ActiveConnection().ResetConnectBackoff()
		ctx, cancel := context.WithTimeout(tr.ctx, time.Second)
		reply, err := admin.Txn(ctx).Then(
			clientv3.OpGet(election+"/", clientv3.WithFirstCreate()...), clientv3.OpGet(instances, clientv3.WithPrefix())).Commit()
		if cancel(); err != nil {
			continue
		}
		for _, kv := range reply.Responses[0].GetResponseRange().Kvs {
			truth.Facts[belief.Leader] = fmt.Sprint(kv.CreateRevision)
		}
		for _, kv := range reply.Responses[1].GetResponseRange().Kvs {
			truth.Facts[string(kv.Key[len(instances):])] = string(kv.Value)
		}
		truth.Answered = belief.Now()
		tr.locked(func() { tr.record.Truths = append(tr.record.Truths, truth) })
	}
}
