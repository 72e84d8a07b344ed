package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// addVoter adds a voter and waits until it serves.
func (s scene) addVoter() {
	node, err := s.NewMember(s.Voters)
	s.must(err)
	s.await(trial.Patience, "a voter to be added", func() bool {
		_, err := s.On(s.Voters[0]).Etcd.MemberAdd(s.ctx, []string{node.PeerURL})
		return err == nil
	})
	s.Voters = append(s.Voters, node)
	s.must(s.Mend())
	s.must(s.Load.SetEndpoints(cluster.Endpoints(s.Members())))
}

// The flags of a grown cluster's first node ask for a new cluster of one. Once wiped, it has only
// the members' calls to go by, however slowly they arrive and whether or not it can call back.
func TestWipedFirstNodeFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]struct {
		in, out cluster.Link
		lasts   time.Duration
	}{
		"slow calls":       {in: cluster.Link{Delay: time.Second}, lasts: 6 * time.Second},
		"late call back":   {out: cluster.Link{Cut: true}, lasts: 6 * time.Second},
		"never calls back": {out: cluster.Link{Cut: true}, lasts: 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, trial.Config{Voters: 1})
			s.addVoter()
			s.addVoter()
			s.Load.Registers(pause)
			first, others := s.Voters[0], s.Voters[1:]
			s.must(s.Wipe(first))
			s.must(s.AwaitCommit(others...))
			s.SetLinks(others, s.Voters[:1], trouble.in)
			s.SetLinks(s.Voters[:1], others, trouble.out)
			s.must(first.Start())
			time.Sleep(trouble.lasts)
			if trouble.lasts > 20*time.Second {
				require.ErrorContains(t, first.Crashed(), "dials this node but does not answer")
				s.Heal()
				s.must(first.Start())
			}
			s.must(s.Mend())

			own, err := first.Status(s.ctx)
			s.must(err)
			theirs, err := others[0].Status(s.ctx)
			s.must(err)
			require.Equal(t, theirs.Header.ClusterId, own.Header.ClusterId, "it founded a second cluster")
			s.Kill(others[0])
			s.must(s.AwaitCommit(first))
		})
	}
}
