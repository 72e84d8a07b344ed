package move

import (
	"context"
	"flag"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

var (
	scaleKeys     = flag.Int("keys", 0, "run TestThePauseOfALargeMove with this many keys of 1 KiB")
	scaleSessions = flag.Int("sessions", 10_000, "its sessions, each with a key")
	scaleClients  = flag.Int("clients", 500, "the stock clients that share those sessions")
	scaleMembers  = flag.Int("members", 3, "the members of each side")
)

func withoutProgress(output string) string {
	return regexp.MustCompile(`comparing: .*\n`).ReplaceAllString(output, "")
}

// A benchmark: it logs the pause, and fails only if something is lost. $TMPDIR needs 20 times the data.
func TestThePauseOfALargeMove(t *testing.T) {
	if *scaleKeys == 0 {
		t.Skip("give -keys")
	}
	const keysPerTxn = 100
	m := startEtcd(t, *scaleMembers, true, "--quota-backend-bytes=8000000000")
	root, tasks := m.dial(m.etcd.login), new(sync.WaitGroup)
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	timed := func(step string, work func()) {
		began := time.Now()
		work()
		t.Logf("%s took %.1f s", step, time.Since(began).Seconds())
	}
	share := func(count int, work func(int)) {
		workers, next := new(sync.WaitGroup), new(atomic.Int64)
		for range 8 {
			workers.Go(func() {
				for number := int(next.Add(1)) - 1; number < count; number = int(next.Add(1)) - 1 {
					work(number)
				}
			})
		}
		workers.Wait()
	}
	timed("filling etcd", func() {
		value := strings.Repeat("v", 1024)
		share(*scaleKeys/keysPerTxn, func(batch int) {
			var puts []clientv3.Op
			for number := range keysPerTxn {
				puts = append(puts, clientv3.OpPut(fmt.Sprintf("/data/%07d/%02d", batch, number), value))
			}
			eventually(t, "etcd takes the keys", func() bool {
				_, err := root.Txn(ctx).Then(puts...).Commit()
				return err == nil
			})
		})
	})
	var it begun
	timed("the snapshot", func() { it = m.snapshot() })
	timed("the imports and the start", func() { m.found(it) })
	follower := m.follow()

	sessions := make([]*concurrency.Session, *scaleSessions)
	timed("starting the sessions", func() {
		share(*scaleClients, func(first int) {
			client := m.dial("")
			for number := first; number < len(sessions); number += *scaleClients {
				sessions[number] = must(concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds), concurrency.WithContext(ctx)))
				must(client.Put(ctx, fmt.Sprint("/app/instances/", number), "", clientv3.WithLease(sessions[number].Lease())))
			}
		})
	})
	requireSessions := func(when string) {
		lost := 0
		for _, session := range sessions {
			if session.Ctx().Err() != nil {
				lost++
			}
		}
		require.Zero(t, lost, "sessions were lost %s", when)
	}
	requireSessions("as they started")
	r, client, first := newRecord(t), m.dial(""), must(root.Put(ctx, "/start", "")).Header.Revision
	writeCtx, stopWriting := context.WithCancel(ctx)
	defer stopWriting()
	writers := new(sync.WaitGroup)
	tasks.Go(func() { r.watch(ctx, root, first) })
	writers.Go(func() { r.write(writeCtx, client, "one") })
	writers.Go(func() { r.contend(writeCtx, sessions[0]) })
	writers.Go(func() { passLeases(writeCtx, client) })
	copied := m.tidewater.dial(m.etcd.login)
	m.awaitCopy(root, copied)

	began := time.Now()
	command, finish := m.cutOverUntilSwitch()
	t.Logf("the checks took %.1f s", time.Since(began).Seconds())
	t.Logf("until the switch, the longest pause of writes was %v", r.takePause())
	requireSessions("on etcd")
	m.switchClients()
	finish()
	require.NoError(t, command.wait(t))
	require.NoError(t, follower.wait(t))
	r.awaitMore()
	t.Logf("clients' writes paused for %v. The command said:\n%s", r.takePause(), withoutProgress(command.output()))
	time.Sleep(2 * ttlSeconds * time.Second)
	requireSessions("on Tidewater")
	require.EqualValues(t, len(sessions), must(root.Get(ctx, "/app/instances/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count)
	stopWriting()
	writers.Wait()
	r.check(ctx, root, first)
}
