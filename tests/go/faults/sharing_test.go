package faults

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewater/tests/internal/holds"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
	"tidewater/tidewatertest"
)

const (
	sharerTTLSeconds = 3
	sharedLimit      = 2
	sharedPartitions = 16
	// Each half of the sharers has one of every library.
	sharerCount = 6
)

// Programs share a semaphore, a read-write lock and partitions while they and the nodes fail. They use
// the Go module, and the commands in JAVA_SHARER and PYTHON_SHARER if those are set.
func TestSharedNamesKeepTheirLimitsUnderFaults(t *testing.T) {
	s := start(t, trial.Config{Voters: 3})
	crowd := newSharers(s)
	struck, spared := crowd.all[:sharerCount/2], crowd.all[sharerCount/2:]
	crowd.awaitSharing("at first", crowd.all)
	for range sized(1, 5) {
		for _, fault := range []struct {
			name       string
			deal, mend func(*sharer)
		}{
			{"a pause", func(p *sharer) { p.signal(syscall.SIGSTOP) }, func(p *sharer) { p.signal(syscall.SIGCONT) }},
			{"a cut", func(p *sharer) { p.path.Cut() }, func(p *sharer) { p.path.Heal() }},
			{"a crash", (*sharer).kill, (*sharer).start},
		} {
			for _, p := range struck {
				fault.deal(p)
			}
			crowd.awaitSharing("during "+fault.name, spared)
			for _, p := range struck {
				fault.mend(p)
			}
			crowd.awaitSharing("after "+fault.name, crowd.all)
		}
		crowd.whileRestarting(struck, func() {
			s.deal(1, "pause", "depose", "blackout")
			s.deal(sized(0, 1), "kill", "isolate", "no-majority", "flaky-links", "roll-back", "wipe", "clock-steps", "rolling-restart")
		})
		crowd.awaitSharing("after the nodes' faults", crowd.all)
	}
}

// sharers are the programs of one test, whose record is checked when it ends.
type sharers struct {
	scene
	all    []*sharer
	dir    string
	record holds.Record
}

func newSharers(s scene) *sharers {
	crowd := &sharers{scene: s, dir: keptDir(s.t)}
	built := filepath.Join(crowd.dir, "sharer")
	output, err := exec.Command("go", "build", "-o", built, "tidewater/tests/cmd/sharer").CombinedOutput()
	require.NoError(s.t, err, "%s", output)
	s.t.Cleanup(crowd.judge)
	for i := range sharerCount {
		library := []string{"go", "java", "python"}[i%3]
		command := os.Getenv(strings.ToUpper(library) + "_SHARER")
		if command == "" {
			library, command = "go", "'"+built+"'"
		}
		p := &sharer{crowd: crowd, name: fmt.Sprint(library, i), command: command, path: tidewatertest.NewPath(s.t, s.Endpoints())}
		p.start()
		s.t.Cleanup(p.kill)
		crowd.all = append(crowd.all, p)
	}
	return crowd
}

func (c *sharers) judge() {
	held, wrote := map[holds.Kind]int{}, map[holds.Kind]int{}
	for _, hold := range c.record.Holds() {
		if held[hold.Kind]++; hold.Revisions.First > 0 {
			wrote[hold.Kind]++
		}
	}
	c.t.Log("grants:", held, "of which wrote:", wrote)
	assert.NoError(c.t, holds.Check(c.record.Holds(), sharedLimit))
}

func (c *sharers) now() int64 {
	var now unix.Timespec
	c.must(unix.ClockGettime(unix.CLOCK_MONOTONIC, &now))
	return now.Nano()
}

// awaitSharing waits until each of the programs has had every kind of lock anew, and they work on all
// the partitions, spread within one of even.
func (c *sharers) awaitSharing(when string, among []*sharer) {
	c.t.Helper()
	since := c.now()
	c.await(trial.Patience, "all to be shared "+when, func() bool {
		// The key's partition and token are left out.
		counts, owners := map[holds.Grant]int{}, map[int]holds.Hold{}
		for _, hold := range c.record.Holds() {
			if hold.Kind != holds.Partition && hold.Time.First > since {
				counts[holds.Grant{Who: hold.Who, Kind: hold.Kind}]++
			} else if hold.Kind == holds.Partition && hold.Time.Last > max(since, owners[hold.Partition].Time.Last) {
				owners[hold.Partition] = hold
			}
		}
		for _, owner := range owners {
			counts[holds.Grant{Who: owner.Who, Kind: owner.Kind}]++
		}
		owned, even := 0, sharedPartitions/len(among)
		return !slices.ContainsFunc(among, func(p *sharer) bool {
			had := func(kind holds.Kind) int { return counts[holds.Grant{Who: p.who(), Kind: kind}] }
			share := had(holds.Partition)
			owned += share
			return min(had(holds.Permit), had(holds.Reader), had(holds.Writer)) == 0 || share < even || share > even+1
		}) && owned == sharedPartitions
	})
	c.Note("all is shared %s", when)
}

// whileRestarting has the programs leave and come back in turn, so that partitions keep moving.
func (c *sharers) whileRestarting(programs []*sharer, work func()) {
	var restarting sync.WaitGroup
	defer restarting.Wait()
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	restarting.Go(func() {
		for turn := 0; load.Sleep(ctx, 2*time.Second); turn++ {
			p := programs[turn%len(programs)]
			assert.NoError(c.t, p.input.Close())
			assert.NoError(c.t, p.wait(), "%s did not leave cleanly", p.who())
			p.start()
		}
	})
	work()
}

// sharer is a program that package holds describes, with a path of its own to the nodes.
type sharer struct {
	crowd         *sharers
	name, command string
	path          *tidewatertest.Path

	starts  int
	process *os.Process
	input   io.Closer
	wait    func() error
}

func (p *sharer) who() string { return fmt.Sprint(p.name, ".", p.starts) }

func (p *sharer) start() {
	c := p.crowd
	p.starts++
	endpoints, who := strings.Join(p.path.Config().Endpoints, ","), p.who()
	script := fmt.Sprintln("exec", p.command, endpoints, sharerTTLSeconds, sharedLimit, sharedPartitions, `2>"$0"`)
	cmd := exec.CommandContext(c.ctx, "sh", "-c", script, filepath.Join(c.dir, who+".log"))
	input, err := cmd.StdinPipe()
	c.must(err)
	output, err := cmd.StdoutPipe()
	c.must(err)
	c.must(cmd.Start())
	exited := make(chan error, 1)
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			assert.NoError(c.t, c.record.Add(who, lines.Text()))
		}
		exited <- cmd.Wait()
	}()
	p.process, p.input, p.wait = cmd.Process, input, sync.OnceValue(func() error { return <-exited })
}

func (p *sharer) signal(signal os.Signal) { p.crowd.must(p.process.Signal(signal)) }

func (p *sharer) kill() {
	// This fails only for one that has exited, which the wait shows.
	_ = p.process.Kill()
	assert.EqualError(p.crowd.t, p.wait(), "signal: killed", "%s ended by itself", p.who())
}
