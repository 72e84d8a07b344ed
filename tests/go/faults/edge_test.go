package faults

import (
	"slices"
	"testing"
	"time"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

// Two followers feed eight replicas, and those the rest. Each round takes the leader and a fifth of
// the replicas, so that others are left without a source and move while they serve.
func TestReplicasKeepThePromisesWhileTheirTiersChange(t *testing.T) {
	s := start(t, trial.Config{Voters: 3, Replicas: sized(10, 30), PlainDisks: true})
	s.Load.Mix(2*pause, sized(10, 100))
	for round := range sized(1, 10) {
		time.Sleep(3 * time.Second)
		leader, _ := s.roles()
		dead := []*cluster.Node{leader}
		for i := round % 5; i < len(s.Replicas); i += 5 {
			dead = append(dead, s.Replicas[i])
		}
		s.Kill(dead...)
		for _, replica := range s.Replicas {
			if !slices.Contains(dead, replica) {
				s.must(s.AwaitCommit(replica))
			}
		}
		time.Sleep(3 * time.Second)
		s.must(s.Mend())
	}
}
