package front

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tidewater/tests/internal/cluster"
)

// A shard mutes a socket on which it expects a renewal. These clients never repeat a renewal, so one
// that stayed unread would wait until the node pinged its client, 3 s or more after the last.
func TestPeriodicRenewalsAreAnsweredWithoutARepeat(t *testing.T) {
	const sessions, interval = 50, 1300 * time.Millisecond
	for name, useTLS := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			r := newSerialRig(t, cluster.Config{Size: 1, TLS: useTLS, Prepare: (*cluster.Node).Confine})
			streams, leases := make([]pb.Lease_LeaseKeepAliveClient, sessions), make([]int64, sessions)
			for i := range sessions {
				client := r.client(r.first)
				stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(r.ctx)
				r.must(err)
				streams[i], leases[i] = stream, r.grant(client)
			}
			start := time.Now()
			atOnce(sessions, func(i int) {
				for round := range 4 {
					time.Sleep(time.Until(start.Add(time.Duration(round) * interval)))
					sent := time.Now()
					assert.NoError(t, streams[i].Send(&pb.LeaseKeepAliveRequest{ID: leases[i]}))
					reply, err := streams[i].Recv()
					assert.NoError(t, err)
					assert.EqualValues(t, longTTL, reply.GetTTL())
					assert.Less(t, time.Since(sent), interval)
				}
			})()
		})
	}
}
