package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"tidewater"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
)

const (
	meanJoinedLife = 10 * time.Second
	// Views are confirmed several times in this, so that their ages make a strong claim.
	staleAfter = time.Second
	meanLook   = 300 * time.Millisecond
	meanStep   = 50 * time.Millisecond
)

// Joined runs instances of the Go module, which live through faults and then leave or crash. It
// records what they believe: what each view shows and how old it says that is, and who leads.
func (l *Load) Joined(instances int) {
	for range instances {
		l.Go(func(ctx context.Context) {
			for l.dawdle(ctx, 5*retryPause) {
				life, cancel := context.WithTimeout(ctx, l.upTo(2*meanJoinedLife))
				l.runJoined(life, l.random.IntN(max(1, instances/instancesPerService)))
				cancel()
			}
		})
	}
}

func (l *Load) runJoined(life context.Context, service int) {
	endpoints := l.Endpoints()
	// One that cannot move loses its session when its node fails, and must stop leading in time.
	isPinned := l.chance(2)
	if isPinned {
		endpoints = []string{l.Any().node}
	}
	client, err := tidewater.New(tidewater.Config{
		Endpoints: endpoints, FixedEndpoints: isPinned, TLS: cluster.TLS(endpoints[0]),
		StaleAfter: staleAfter, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		l.fail(err)
		return
	}
	defer client.Close()
	peers, election := l.Key("joined/%d/", service), l.Key("led/%d", service)
	plan := tidewater.Plan{
		TTL:       shortTTL,
		Keys:      map[string]string{fmt.Sprintf("%s%x", peers, l.random.Uint64()): ""},
		Elections: map[string]string{election: ""},
		Follow: []tidewater.Range{
			tidewater.Prefix(peers), tidewater.Election(election), tidewater.Range(l.someRange()), tidewater.Range(l.subtree(1, 2)),
		},
	}
	instance, err := client.Join(life, plan)
	if err != nil {
		if life.Err() == nil {
			l.fail(fmt.Errorf("P8: Join gave up before its context ended: %w", err))
		}
		return
	}
	var leading sync.WaitGroup
	defer leading.Wait()
	lead, crash := context.WithCancel(context.Background())
	defer crash()
	leading.Go(func() {
		for work := l.leaderOf(election); instance.Candidacy(election).Lead(lead, work) == nil; {
		}
	})
	for l.dawdle(life, meanLook) {
		l.look(instance.View(plan.Follow[l.random.IntN(len(plan.Follow))]))
	}
	if l.chance(2) {
		leaving, cancel := context.WithTimeout(context.Background(), CallTimeout)
		defer cancel()
		_ = instance.Leave(leaving, nil) // What it cannot undo expires.
	}
	_ = client.Close() // It only reports that calls were cut off.
}

func (l *Load) look(view *tidewater.View) {
	asked := l.Now()
	shown := view.Snapshot()
	op := history.Op{
		Kind: history.Look, Call: asked - shown.Age, Return: l.Now(), Outcome: history.OK,
		Range: history.Range(view.Range()), Revision: shown.Revision,
	}
	for _, kv := range shown.KVs {
		op.KVs = append(op.KVs, keyValue(kv))
	}
	l.Add(op)
}

// leaderOf returns work that asks whether it still leads, and writes, until it is told no or resigns.
func (l *Load) leaderOf(election string) func(context.Context, *tidewater.Grant) error {
	return func(ctx context.Context, grant *tidewater.Grant) error {
		var writes sync.WaitGroup
		defer writes.Wait()
		tenure := history.Op{Queue: election + "/", Holder: grant.Fence().Key, Token: grant.Token()}
		for !l.chance(100) {
			hold := tenure
			hold.Kind, hold.Call, hold.Outcome = history.Hold, l.Now(), history.OK
			if grant.Err() != nil {
				break
			}
			hold.Return = l.Now()
			l.Add(hold)
			if l.chance(4) {
				// Beside the asking, which must go on while a write hangs.
				writes.Go(func() { l.writeUnder(ctx, grant, tenure) })
			}
			time.Sleep(l.upTo(2 * meanStep))
		}
		return nil
	}
}

func (l *Load) writeUnder(ctx context.Context, grant *tidewater.Grant, op history.Op) {
	op.Kind, op.Key, op.Value, op.Call = history.Fenced, l.Key("guarded%s", op.Queue), newValue(0), l.Now()
	reply, err := grant.Put(ctx, op.Key, op.Value)
	switch op.Return = l.Now(); {
	case err == nil:
		op.Outcome, op.Revision = history.OK, reply.Header.Revision
	case errors.Is(err, tidewater.ErrUnavailable), errors.Is(err, tidewater.ErrFenced):
		op.Outcome, op.Error = history.Refused, err.Error()
	default:
		op.Outcome, op.Error = history.Unknown, err.Error()
	}
	l.Add(op)
}
