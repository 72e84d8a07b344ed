//go:build thirdparty

package beliefs

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/belief"
)

// The believers have the same names.
const election, service = "settlement", "workers"

// kind is a client, for its believer, or one of the following.
type kind string

const (
	// withoutJoin is the Rust believer on separate sessions and views.
	withoutJoin kind = "rust-without-join"
	// elect is `tidewater elect`, around a shell, around a job that never asks whether it may work.
	elect kind = "elect"
	// These commands only show something.
	register kind = "register"
	discover kind = "discover"
	observe  kind = "observe"
)

func (k kind) isContender() bool { return k != register && k != discover && k != observe }

func (k kind) command(name string) []string {
	ttl, staleAfter := fmt.Sprint("--ttl=", belief.TTL.Seconds()), fmt.Sprint("--stale-after=", belief.TTL.Seconds())
	switch k {
	case withoutJoin:
		return client("rust").playing("without-join", name)
	case elect:
		// `timeout` gives the job a process group of its own.
		shell := tidewater("elect", election, name, ttl, "--", "sh", "-c", `timeout 1h "$0" "$1"; true`)
		return append(shell, client("rust").playing("job")...)
	case register:
		return tidewater("register", service, name, ttl)
	case discover:
		return tidewater("discover", service, "--watch", staleAfter)
	case observe:
		return tidewater("elect", election, "--observe", staleAfter)
	}
	return client(k).playing("believer", name)
}

// fleet is some processes, each on a path of its own to the cluster, and the record of their beliefs.
type fleet struct {
	*rig
	places  []*place
	readers sync.WaitGroup

	// mu guards the record and the places' displays.
	mu     sync.Mutex
	record belief.Record
}

// place is one process's. A contender is started again when it exits, as a supervisor would do.
type place struct {
	*process
	kind    kind
	name    string
	relay   *relay
	display display
}

func (p *place) scopes() []string {
	switch p.kind {
	case elect:
		return nil
	case register:
		return []string{p.name}
	case discover:
		return []string{belief.Instances}
	case observe:
		return []string{belief.Leader}
	}
	return []string{belief.Leader, belief.Instances, p.name}
}

func (r *rig) fleet(kinds ...kind) *fleet {
	f := &fleet{rig: r}
	r.t.Cleanup(f.readers.Wait)
	for i, k := range kinds {
		p := &place{kind: k, name: fmt.Sprintf("%s-%d", k, i), relay: r.relay(), display: display{facts: belief.Facts{}}}
		f.places = append(f.places, p)
		f.fill(p)
	}
	return f
}

func (f *fleet) fill(p *place) {
	p.process = f.start(p.kind.command(p.name), "TIDEWATER_ENDPOINTS="+strings.Join(p.relay.endpoints, ","))
	lines := p.lines
	f.readers.Go(func() {
		for lines.Scan() {
			f.locked(func() {
				if p.kind.isContender() {
					assert.NoError(f.t, f.record.Add(p.name, lines.Bytes()))
				} else {
					assert.NoError(f.t, p.display.read(p.name, lines.Text()))
				}
			})
		}
	})
}

func (f *fleet) locked(work func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	work()
}

// tend restarts a contender that has exited, and records what any other command now shows.
func (f *fleet) tend(p *place) {
	const killed, lostLock = -1, 6
	if p.hasExited() {
		isExpected := slices.Contains([]int{0, killed, lostLock}, p.ProcessState.ExitCode())
		require.True(f.t, isExpected && p.kind.isContender(), "%s ended with %v", p.name, p.ProcessState)
		f.fill(p)
	}
	if !p.kind.isContender() {
		showing := belief.Showing{Who: p.name, Scope: p.scopes()[0], At: belief.Now()}
		f.locked(func() {
			if p.display.isSure && !p.display.isStale {
				showing.Facts = maps.Clone(p.display.facts)
			}
			f.record.Showings = append(f.record.Showings, showing)
		})
	}
}

// display is what a command that shows something has printed so far.
type display struct {
	facts           belief.Facts
	isSure, isStale bool
}

func (d *display) read(name, line string) error {
	fields := strings.Split(line, "\t")
	is := func(length int, words ...string) bool {
		return len(fields) == length && slices.Contains(words, fields[0])
	}
	switch d.isSure = true; {
	case is(2, "stale"):
		d.isStale = true
	case is(1, "current"):
		d.isStale = false
	case is(3, "up"):
		d.facts[fields[1]] = fields[2]
	case is(3, "down"):
		delete(d.facts, fields[1])
	case is(2, "registered"):
		d.facts[name] = name
	case is(2, "in-doubt", "lost", "replaced"):
		d.isSure = false
	case is(1, "no leader"):
		clear(d.facts)
	case len(fields) == 2:
		d.facts[belief.Leader] = fields[0]
	default:
		return fmt.Errorf("%s printed %q", name, line)
	}
	return nil
}
