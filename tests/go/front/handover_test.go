package front

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"

	"tidewater"
	"tidewater/tests/internal/cluster"
)

// unlock ends a tenure by the Unlock call, which hails the next waiter. A revocation never does.
func (r *rig) unlock(node *cluster.Node, lease int64) {
	request := &v3lockpb.UnlockRequest{Key: fmt.Appendf(nil, "line/%x", lease)}
	_, err := v3lockpb.NewLockClient(r.connect(node)).Unlock(r.ctx, request)
	r.must(err)
}

func TestUnlockClaimsNoKeyForAWaiterThatCannotBeGranted(t *testing.T) {
	for _, fault := range []string{"its node has crashed", "it reads nothing"} {
		t.Run(fault, func(t *testing.T) {
			r := newRig(t, cluster.Config{Size: 3})
			leader, followers := r.roles()
			r.first = followers[0]
			client := r.client(leader)
			holder := r.grant(client)
			r.must(<-r.lockAs(r.ctx, leader, holder))
			if fault == "it reads nothing" {
				r.lockWithoutWindow(r.grant(client))
			} else {
				r.lockAs(r.ctx, r.first, r.grant(client))
			}
			r.awaitLine(client, 2)
			last := r.lockAs(r.ctx, leader, r.grant(client))
			r.awaitLine(client, 3)
			if fault == "its node has crashed" {
				r.first.Kill()
			}
			r.unlock(leader, holder)
			r.await("the last waiter's grant", func() bool { return len(last) > 0 })
			r.must(<-last)
		})
	}
}

// A turn takes the lock, calls hold with its token, and releases it.
type turn func(ctx context.Context, hold func(token int64)) error

// lockCallTurn repeats a failed call on the next node, as the manual says.
func (r *rig) lockCallTurn(number int) turn {
	var nodes []v3lockpb.LockClient
	for _, node := range r.Nodes() {
		nodes = append(nodes, v3lockpb.NewLockClient(r.connect(node)))
	}
	request := &v3lockpb.LockRequest{Name: []byte("line"), Lease: r.grant(r.client(r.first))}
	insist := func(ctx context.Context, call func(v3lockpb.LockClient) error) error {
		for call(nodes[number%len(nodes)]) != nil && ctx.Err() == nil {
			number++
			time.Sleep(poll)
		}
		return ctx.Err()
	}
	return func(ctx context.Context, hold func(int64)) error {
		var grant *v3lockpb.LockResponse
		var lease, token int64
		if err := insist(ctx, func(node v3lockpb.LockClient) (err error) {
			grant, err = node.Lock(ctx, request)
			return err
		}); err != nil {
			return err
		}
		_, err := fmt.Sscanf(string(grant.Key), "line/%x.%d", &lease, &token)
		hold(token)
		return errors.Join(err, insist(ctx, func(node v3lockpb.LockClient) error {
			_, err := node.Unlock(ctx, &v3lockpb.UnlockRequest{Key: grant.Key})
			return err
		}))
	}
}

// moduleTurn repeats nothing itself.
func (r *rig) moduleTurn(number int) turn {
	client, err := tidewater.New(tidewater.Config{Endpoints: cluster.Endpoints(r.Nodes()[number%len(r.Nodes()):][:1])})
	r.must(err)
	r.t.Cleanup(func() { client.Close() })
	session, err := client.NewSession(r.ctx, longTTL*time.Second)
	r.must(err)
	return func(ctx context.Context, hold func(int64)) error {
		grant, err := session.Lock(ctx, "line")
		if err != nil {
			return err
		}
		hold(grant.Token())
		return grant.Release(ctx)
	}
}

// The sessions outlast the test, so a key that a crash left behind would stop the lock for good.
func TestBusyLockGoesOnThroughACrash(t *testing.T) {
	const clients, turnsEach = 9, 10
	for name, newTurn := range map[string]func(*rig, int) turn{"Lock call": (*rig).lockCallTurn, "module": (*rig).moduleTurn} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(name+", "+role, func(t *testing.T) {
				r := newRig(t, cluster.Config{Size: 3})
				leader, followers := r.roles()
				ctx, stop := context.WithCancel(r.ctx)
				defer stop()
				var contenders errgroup.Group
				var holders, lastToken atomic.Int64
				var turns [clients]atomic.Int64
				for number := range clients {
					takeTurn := newTurn(r, number)
					contenders.Go(func() error {
						for {
							err := takeTurn(ctx, func(token int64) {
								defer holders.Add(-1)
								if holders.Add(1) != 1 || lastToken.Swap(token) >= token {
									t.Errorf("the tenure %d overlapped another", token)
								}
								turns[number].Add(1)
							})
							if ctx.Err() != nil {
								return nil
							} else if err != nil {
								return err
							}
						}
					})
				}
				awaitTurns := func() {
					for number := range turns {
						turns[number].Store(0)
					}
					for number := range turns {
						r.await("every client's turns", func() bool { return turns[number].Load() >= turnsEach })
					}
				}
				awaitTurns()
				map[string]*cluster.Node{"leader": leader, "follower": followers[0]}[role].Kill()
				awaitTurns()
				stop()
				require.NoError(t, contenders.Wait())
			})
		}
	}
}
