//go:build thirdparty

package beliefs

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/proxies"
	"tidewater/tests/internal/witness"
)

// The clients write, view, watch and take a lock while nodes are killed and paused. Once they have
// begun, nothing that they fail to get done is a fault: only a wrong answer is.
func TestWitnessesAreToldNothingWrong(t *testing.T) {
	t.Parallel()
	t.Run("direct", func(t *testing.T) {
		r := newRig(t, cluster.Config{Size: 3}, 6*patience)
		files := r.SecureT(t)
		r.hearWitnesses(strings.Join(r.Endpoints(), ","), files)
	})
	for name, command := range proxies.Commands() {
		t.Run(name, func(t *testing.T) {
			if _, err := os.Stat(command[0]); err != nil {
				t.Skip("it is not installed")
			}
			r := newRig(t, cluster.Config{Size: 3}, 6*patience)
			files := r.SecureT(t)
			r.hearWitnesses("https://"+proxies.Start(t, command, r.Nodes(), files), files)
		})
	}
}

// hearing gathers the reports of all witnesses.
type hearing struct {
	mu      sync.Mutex
	reports []witness.Report
	// holder is the last that said that it held the lock.
	holder atomic.Pointer[process]
}

func (h *hearing) listen(t *testing.T, name string, p *process) {
	for p.lines.Scan() {
		report := witness.Report{Who: name}
		if err := json.Unmarshal(p.lines.Bytes(), &report); err != nil {
			t.Error(name, err)
		}
		if report.Kind == "held" {
			h.holder.Store(p)
		}
		h.mu.Lock()
		h.reports = append(h.reports, report)
		h.mu.Unlock()
	}
}

// tally counts the reports by witness and kind, apart from those of failed writes and stale views.
func (h *hearing) tally() (successes map[string]int, troubles int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	successes = map[string]int{}
	for _, report := range h.reports {
		if report.Revision <= 0 || report.Kind == "showed" && !report.IsFresh {
			troubles++
		} else {
			successes[report.Who+" "+report.Kind]++
		}
	}
	return successes, troubles
}

func (h *hearing) pauseHolder(span time.Duration) {
	holder := h.holder.Load().Process
	// One that has exited shows later.
	_ = holder.Signal(syscall.SIGSTOP)
	time.Sleep(span)
	_ = holder.Signal(syscall.SIGCONT)
}

func (r *rig) hearWitnesses(endpoints string, files cluster.Credentials) {
	// Java and Python have no watch of single changes, so each makes one kind of report fewer.
	const kinds, lacking, warmUp = 4, 2, 15 * time.Second
	var (
		h         hearing
		witnesses []*process
		names     []string
		listeners sync.WaitGroup
	)
	for i, language := range append([]client{"go", "rust"}, clients...) {
		name := fmt.Sprint(language, i)
		p := r.start(language.playing("witness", name, endpoints, files.CA, files.Cert, files.Key))
		witnesses, names = append(witnesses, p), append(names, name)
		listeners.Go(func() { h.listen(r.t, name, p) })
	}
	// On a crowded machine some may be slow to begin, so after a while one holder is enough.
	began := time.Now()
	r.until("they have begun", func() bool {
		successes, _ := h.tally()
		return len(successes) == kinds*len(witnesses)-lacking || time.Since(began) > warmUp && h.holder.Load() != nil
	})
	r.strike(&h)
	r.until("each has written and viewed", func() bool {
		successes, _ := h.tally()
		return !slices.ContainsFunc(names, func(name string) bool { return successes[name+" wrote"] == 0 || successes[name+" showed"] == 0 })
	})
	for _, p := range witnesses {
		p.kill()
		require.Equal(r.t, "signal: killed", p.ProcessState.String(), "a witness ended by itself")
	}
	listeners.Wait()
	successes, troubles := h.tally()
	r.t.Log(successes, "and", troubles, "failed writes or stale showings")
	require.NoError(r.t, witness.Check(h.reports, r.history()))
}

// strike makes each fault outlast the TTL, or else leaves it no time to be noticed.
func (r *rig) strike(h *hearing) {
	const fault, rest = witness.TTL * 3 / 2, time.Second
	for _, node := range r.Nodes() {
		require.NoError(r.t, node.Restart())
		time.Sleep(2 * rest)
		node.Pause()
		time.Sleep(fault)
		// What it was sent meanwhile dies with it, or is carried out late.
		if node == r.Nodes()[0] {
			require.NoError(r.t, node.Restart())
		} else {
			node.Resume()
		}
		time.Sleep(rest)
	}
	for range 2 {
		h.pauseHolder(fault)
		time.Sleep(rest)
	}
	r.outage(func() { time.Sleep(fault) })
	time.Sleep(fault)
}

// history reads every put so far through etcd's own client.
func (r *rig) history() (history [witness.Ranges][]witness.Put) {
	const last = "data/last"
	client := r.dial(r.Endpoints()...)
	r.until("the end is marked", func() bool {
		_, err := client.Put(r.ctx, last, "")
		return err == nil
	})
	for batch := range client.Watch(r.ctx, "data/", clientv3.WithPrefix(), clientv3.WithRev(1)) {
		require.NoError(r.t, batch.Err())
		for _, event := range batch.Events {
			put := witness.Put{Key: string(event.Kv.Key), Value: string(event.Kv.Value), Revision: event.Kv.ModRevision}
			if put.Key == last {
				return history
			}
			for index := range history {
				if strings.HasPrefix(put.Key, witness.Prefix(index)) {
					history[index] = append(history[index], put)
				}
			}
		}
	}
	r.t.Fatal("the history did not come")
	return history
}
