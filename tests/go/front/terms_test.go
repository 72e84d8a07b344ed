package front

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// Patroni refuses every reply with a lower term than it has seen in any header.
func TestHeadersShowNoTermThatHadNoLeader(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 5})
	for {
		r.must(r.WaitReady(r.ctx))
		before, err := r.first.Status(r.ctx)
		r.must(err)
		leader, followers := r.roles()
		rebooted, fenced := followers[0], followers[1]
		r.Partition([]*cluster.Node{leader}, followers[:2])
		rebooted.Kill()
		r.must(rebooted.DeleteRestartNote())
		r.must(rebooted.Start())
		var after *clientv3.StatusResponse
		// Once it is cut off, it greets later than a probe would wait.
		patient := r.client(fenced)
		r.await("a later term", func() bool {
			after, err = patient.Status(r.ctx, fenced.ClientURL)
			return err == nil && after.RaftTerm > before.RaftTerm
		})
		majority, err := r.client(followers[2:]...).Get(r.ctx, "key")
		r.must(err)
		if after.RaftTerm > majority.Header.RaftTerm {
			require.LessOrEqual(t, after.Header.RaftTerm, majority.Header.RaftTerm)
			return
		}
		t.Log("an election came before the survey could put one node ahead")
		r.Heal()
	}
}
