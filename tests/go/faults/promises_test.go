package faults

import (
	"fmt"
	"testing"
	"time"

	"tidewater/tests/internal/load"
	"tidewater/tests/internal/nemesis"
	"tidewater/tests/internal/trial"
)

// The short run: every workload under every fault once. Two clusters share the catalogue, since
// most of a round is waiting.
func TestPromisesHoldUnderEveryFault(t *testing.T) {
	const clusters = 2
	for part := range clusters {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			s := start(t, trial.Config{Replicas: 1, Flags: frequentCheckpoints})
			s.Load.Mix(sized(2*pause, pause/5), sized(20, 300))
			for i := part; i < len(nemesis.Catalogue); i += clusters {
				s.deal(1, nemesis.Catalogue[i].Name)
			}
		})
	}
}

// P8: whole fleets die and start together, and nothing else happens.
func TestStormCostsNoElectionAndNoSession(t *testing.T) {
	const wave = 10 * time.Second
	s := start(t, trial.Config{Replicas: 1, PlainDisks: true})
	s.undisturbed(func() {
		s.Load.Fleet(load.Fleet{Instances: sized(200, 2000), TTL: sessionTTL, Wave: wave})
		time.Sleep(2*wave + wave/2)
	})
}
