// Package trial joins a local cluster, its faulty disks and a recorded load into one experiment.
//
// Start it, run workloads, disturb the cluster, then call Finish for the verdict. The deadlines
// here are for telling "slow" from "never", so they are generous.
package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
)

const (
	// Patience is how long a cluster that is able to recover may take.
	Patience = 60 * time.Second
	// RecordFile is the name under which a failed trial saves its record.
	RecordFile = "record.json.gz"
)

// Config describes a trial.
type Config struct {
	// Command is the server. The default is as in package cluster.
	Command []string
	// Dir receives data folders, logs and the record.
	Dir string
	// Voters defaults to five.
	Voters   int
	Replicas int
	Edges    int
	Flags    []string
	// EdgeFlags are for the edges alone.
	EdgeFlags []string
	// BallastMiB is how much unchanging data the store starts with.
	BallastMiB int
	// Direct leaves out the peers' proxies, so no link can be cut. They run in this process, and
	// when its own load starves them they hold up heartbeats: a fault that nobody asked for.
	Direct bool
	// TLS is as in package cluster.
	TLS bool
	// PlainDisks leaves out the faulty disks, whose journal slows large writes.
	PlainDisks bool
	// DialOptions are for the clients that On returns.
	DialOptions []grpc.DialOption
	// Seed fixes the choice of faults and seeds the load. Timing still differs between runs.
	Seed uint64
	// Logf reports each fault as it happens.
	Logf func(format string, args ...any)
}

// Trial is a running experiment. Its methods are for one goroutine, the one that deals the faults.
type Trial struct {
	*cluster.Cluster
	Load   *load.Load
	Random *rand.Rand
	// Voters, Replicas and Edges are the present members.
	Voters, Replicas, Edges []*cluster.Node

	config  Config
	disks   map[*cluster.Node]*disk.Disk
	copies  int
	repairs repairs
}

// Start starts the cluster and the log, but no workload.
func Start(config Config) (*Trial, error) {
	t := &Trial{config: config, Random: rand.New(rand.NewPCG(config.Seed, 0)), disks: map[*cluster.Node]*disk.Disk{}}
	t.repairs.read = map[*cluster.Node]int{}
	library, err := disk.Build(config.Dir)
	if err != nil {
		return nil, err
	}
	t.Cluster, err = cluster.Start(cluster.Config{
		Command: config.Command, Size: cmp.Or(config.Voters, 5), Dir: config.Dir, Flags: config.Flags,
		Direct: config.Direct, TLS: config.TLS,
		Prepare: func(node *cluster.Node) (err error) {
			if t.disks[node], err = disk.New(library, node.DataDir); err == nil && !config.PlainDisks {
				node.Env = t.disks[node].Env()
			}
			return err
		},
	})
	if err != nil {
		return nil, err
	}
	t.Voters = t.Nodes()
	if err := t.startReplicasAndLoad(); err != nil {
		t.Cluster.Close()
		return nil, err
	}
	return t, nil
}

func (t *Trial) startReplicasAndLoad() error {
	for range t.config.Replicas {
		// Later replicas may pull from earlier ones.
		replica, err := t.NewReplica(t.Members())
		if err != nil {
			return err
		}
		t.Replicas = append(t.Replicas, replica)
		if err := replica.Start(); err != nil {
			return err
		}
	}
	for range t.config.Edges {
		edge, err := t.NewEdge(t.Voters)
		if err != nil {
			return err
		}
		t.Edges, edge.Flags = append(t.Edges, edge), append(edge.Flags, t.config.EdgeFlags...)
		if err := edge.Start(); err != nil {
			return err
		}
	}
	if err := t.AwaitHealthy(); err != nil {
		return err
	}
	ctx, cancel := Deadline()
	defer cancel()
	var err error
	if t.Load, err = load.Start(ctx, cluster.Endpoints(t.Members()), t.config.Seed, t.config.DialOptions...); err != nil {
		return err
	}
	if err = t.Load.Ballast(ctx, t.config.BallastMiB); err != nil {
		t.Load.Close()
	}
	return err
}

// Deadline returns a context that ends when Patience does.
func Deadline() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), Patience)
}

// Members returns the voters, then the replicas, then the edges.
func (t *Trial) Members() []*cluster.Node { return slices.Concat(t.Voters, t.Replicas, t.Edges) }

// On returns the recording client of one node.
func (t *Trial) On(node *cluster.Node) *load.Client { return t.Load.On(node.ClientURL) }

// Note records and reports a fault.
func (t *Trial) Note(format string, args ...any) { t.noteStop(nil, format, args...) }

// noteStop notes a fault that left nodes dead, which must catch up before they answer again.
func (t *Trial) noteStop(nodes []*cluster.Node, format string, args ...any) {
	what := fmt.Sprintf(format, args...)
	t.Load.AddFault(history.Fault{What: what, Stopped: cluster.Endpoints(nodes)})
	t.config.Logf("%7.2fs %s  %s", t.Load.Now().Seconds(), time.Now().UTC().Format("15:04:05.000"), what)
}

// Kill kills the nodes together.
func (t *Trial) Kill(nodes ...*cluster.Node) {
	cluster.Kill(nodes...)
	t.noteStop(nodes, "kill %v", nodes)
}

// Roles returns the leader and, in random order, the other voters.
func (t *Trial) Roles() (leader *cluster.Node, followers []*cluster.Node, err error) {
	ctx, cancel := Deadline()
	defer cancel()
	if leader, err = t.Leader(ctx); err != nil {
		return nil, nil, fmt.Errorf("P8: %w", err)
	}
	followers = cluster.Except(t.Voters, leader)
	t.Random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	return leader, followers, nil
}

// Term returns the highest term that a voter reports.
func (t *Trial) Term() uint64 {
	var term uint64
	for _, node := range t.Voters {
		if status, err := node.Status(context.Background()); err == nil {
			term = max(term, status.RaftTerm)
		}
	}
	return term
}

// AwaitHealthy waits until every member serves.
func (t *Trial) AwaitHealthy() error {
	ctx, cancel := Deadline()
	defer cancel()
	for _, node := range t.Members() {
		if err := node.WaitReady(ctx); err != nil {
			return fmt.Errorf("no recovery: %w", errors.Join(err, t.crashes(node)))
		}
	}
	return nil
}

// AwaitCommit waits until a write succeeds through any one of the nodes.
func (t *Trial) AwaitCommit(nodes ...*cluster.Node) error {
	ctx, cancel := Deadline()
	defer cancel()
	_, err := load.Insist(ctx, func() history.Op {
		return t.Load.AnyOf(cluster.Endpoints(nodes)).Put(ctx, t.Load.Key("probe"), 0, 0)
	})
	if err != nil {
		return fmt.Errorf("P8: a majority is up and connected, but %v cannot commit: %w", nodes, err)
	}
	return nil
}

// crashes reports the members, but for those given, that exited unasked.
func (t *Trial) crashes(except ...*cluster.Node) error {
	var errs []error
	for _, node := range cluster.Except(t.Members(), except...) {
		errs = append(errs, node.Crashed())
	}
	return errors.Join(errs...)
}

// Mend ends every fault and waits for recovery. It fails if a member has exited unasked, or has
// found damage that the test did not cause.
func (t *Trial) Mend() error {
	t.Heal()
	errs := []error{t.crashes()}
	for _, node := range t.Members() {
		node.Resume()
		errs = append(errs, t.SetDisk(disk.State{}, node), node.Start())
	}
	return errors.Join(append(errs, t.AwaitHealthy(), t.repairs.unprovoked(t.Members()))...)
}

// SetDisk sets the state of the nodes' disks.
func (t *Trial) SetDisk(state disk.State, nodes ...*cluster.Node) error {
	var errs []error
	for _, node := range nodes {
		errs = append(errs, t.disks[node].Set(state))
	}
	return errors.Join(errs...)
}

// CutPower kills the nodes together, drops or tears what they had not synced, and deletes their
// restart notes.
func (t *Trial) CutPower(nodes ...*cluster.Node) error {
	cluster.Kill(nodes...)
	torn, atRisk := t.Random.IntN(2) == 0, 0
	// Its own generator, since how many numbers it draws depends on timing.
	sectors := rand.New(rand.NewPCG(t.Random.Uint64(), 0))
	for _, node := range nodes {
		writes, err := t.disks[node].CutPower(sectors, torn)
		if err = errors.Join(err, node.DeleteRestartNote()); err != nil {
			return err
		}
		atRisk += writes
	}
	t.noteStop(nodes, "cut the power of %v with %d writes unsynced (torn: %v)", nodes, atRisk, torn)
	return t.SetDisk(disk.State{}, nodes...)
}

// Damage kills the node and spoils one of its files.
func (t *Trial) Damage(node *cluster.Node) error { return t.DamageKind(node, "") }

// DamageKind is like Damage, but prefers a file whose name ends in the suffix.
func (t *Trial) DamageKind(node *cluster.Node, suffix string) error {
	node.Kill()
	t.repairs.provoked = append(t.repairs.provoked, node)
	how, err := t.disks[node].Damage(rand.New(rand.NewPCG(t.Random.Uint64(), 0)), suffix)
	t.noteStop([]*cluster.Node{node}, "damage %v: %s", node, how)
	return err
}

// Wipe kills the node and empties its disk.
func (t *Trial) Wipe(node *cluster.Node) error {
	err := errors.Join(node.Wipe(), t.disks[node].Settle())
	t.noteStop([]*cluster.Node{node}, "wipe %v", node)
	return err
}

// Image copies the node's disk, and returns a function that kills the node and silently puts the
// copy back, as a block snapshot would.
func (t *Trial) Image(node *cluster.Node) (rollBack func() error, err error) {
	return t.save(node, node.RollBackInPlace, "in place")
}

// Copy is like Image, but the folder comes back as new files, which the node can notice.
func (t *Trial) Copy(node *cluster.Node) (putBack func() error, err error) {
	return t.save(node, node.RollBack, "as a copy")
}

func (t *Trial) save(node *cluster.Node, putBack func(from string) error, how string) (func() error, error) {
	t.copies++
	image, taken := fmt.Sprintf("%s.image%d", node.DataDir, t.copies), t.Load.Now()
	return func() error {
		err := errors.Join(putBack(image), t.disks[node].Settle(), os.RemoveAll(image))
		t.noteStop([]*cluster.Node{node}, "roll %v back to %.2fs %s", node, taken.Seconds(), how)
		return err
	}, node.SaveData(image)
}

// Finish mends the cluster, ends the load, stops the nodes and checks the record.
func (t *Trial) Finish() (*history.Record, error) {
	defer t.Cluster.Close()
	mended := t.Mend()
	record, verdict := Judge(t.Load, t.config.Dir)
	return record, errors.Join(mended, t.crashes(), verdict)
}

// Judge ends a load on a healthy cluster, checks its record, and saves that in dir if it fails.
func Judge(l *load.Load, dir string) (*history.Record, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*Patience)
	defer cancel()
	record, err := l.Finish(ctx)
	if err = errors.Join(err, Verdict(record)); err != nil {
		err = errors.Join(err, record.Save(filepath.Join(dir, RecordFile)))
	}
	return record, err
}

// Verdict returns the record's violations as one error.
func Verdict(record *history.Record) error {
	var errs []error
	for _, violation := range check.Safety(record) {
		errs = append(errs, violation)
	}
	return errors.Join(errs...)
}
