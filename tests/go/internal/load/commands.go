package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/history"
)

const (
	exitNotApplied = 1
	// stubbornJob shows its token as often as its argument says, and only SIGKILL stops it.
	stubbornJob = `trap "" TERM; for _ in $(seq "$0"); do echo "$TIDEWATER_TOKEN"; sleep 0.1; done`
	// The longest job outlasts its lock's TTL, so that it would meet its successor.
	jobTTL, longestJob = "3s", 60
)

var compactedMessage = regexp.MustCompile(`has been compacted\D*(\d+)`)

// commands runs Tidewater's own commands, and so its Rust client, as a script would.
type commands struct {
	*Load
	binary, dir string
}

// Commands records the put, backup, watch and lock commands of a binary, with their files in dir.
// The store must have been empty when the load began, since a backup counts every key.
func (l *Load) Commands(binary, dir string) {
	c := commands{l, binary, dir}
	c.every(100*time.Millisecond, c.put)
	c.every(2*time.Second, c.backUp)
	c.every(retryPause, c.watch)
	l.Go(func(ctx context.Context) { l.fail(c.locks(ctx)) })
}

func (c commands) every(pause time.Duration, step func(context.Context)) {
	c.Go(func(ctx context.Context) {
		for c.dawdle(ctx, pause) {
			step(ctx)
		}
	})
}

// command gets SIGTERM when ctx ends.
func (c commands) command(ctx context.Context, endpoints []string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.binary, args...)
	cmd.Env = append(os.Environ(), "TIDEWATER_ENDPOINTS="+strings.Join(endpoints, ","))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// ask runs a command to its end and decodes what it prints.
func (c commands) ask(ctx context.Context, into any, args ...string) error {
	output, err := c.command(ctx, c.Endpoints(), append(args, "--json")...).Output()
	if exit, exited := errors.AsType[*exec.ExitError](err); exited {
		return fmt.Errorf("%w: %s", err, exit.Stderr)
	} else if err != nil {
		return err
	}
	return json.Unmarshal(output, into)
}

func (c commands) put(ctx context.Context) {
	op := history.Op{Kind: history.Put, Range: history.Range{Key: c.register()}, Value: newValue(0), Call: c.Now(), Outcome: history.OK}
	var reply struct{ Revision int64 }
	if err := c.ask(ctx, &reply, "put", op.Key, op.Value, "--timeout="+CallTimeout.String()); err != nil {
		op.Outcome, op.Error = history.Unknown, err.Error()
		if exit, exited := errors.AsType[*exec.ExitError](err); exited && exit.ExitCode() == exitNotApplied {
			op.Outcome = history.Refused
		}
	}
	op.Return, op.Revision = c.Now(), reply.Revision
	c.Add(op)
}

// backUp records a backup as a linearizable count of all keys.
func (c commands) backUp(ctx context.Context) {
	file := filepath.Join(c.dir, "backup")
	op := history.Op{Kind: history.Get, Range: history.Everything, Shape: &history.Shape{CountOnly: true}, Call: c.Now(), Outcome: history.OK}
	var holds struct{ Revision, Keys int64 }
	if c.ask(ctx, &holds, "backup", file, "--overwrite") != nil { // Its node may have failed.
		return
	}
	op.Return = c.Now()
	if err := c.ask(context.Background(), &holds, "backup", "verify", file); err != nil {
		c.fail(fmt.Errorf("P1: a finished backup cannot be read: %w", err))
		return
	}
	op.Revision, op.Count = holds.Revision, holds.Keys
	c.Add(op)
}

// watch follows the registers until it is compacted, through many runs that share a position file.
func (c commands) watch(ctx context.Context) {
	follower := NewFollower(history.Watch{Name: "command", Range: history.Prefixed(c.Key("registers/")), Start: c.Log.Next()})
	position, err := os.MkdirTemp(c.dir, "watch-")
	if err != nil {
		c.fail(err)
		return
	}
	c.Watch(follower, func(ctx context.Context) {
		for follower.Compacted() == 0 && ctx.Err() == nil {
			stint, cancel := context.WithTimeout(ctx, c.upTo(8*time.Second))
			c.fail(c.watchOnce(stint, follower, filepath.Join(position, "position")))
			cancel()
		}
	})
	Until(ctx, func() bool { return follower.Compacted() != 0 })
}

func (c commands) watchOnce(ctx context.Context, follower *Follower, position string) error {
	watch := follower.Watch()
	cmd := c.command(ctx, c.Endpoints(), "watch", watch.Key, "--prefix", "--json", fmt.Sprint("--rev=", watch.Start), "--position-file", position)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	ended := cmd.Run()
	reply, response := history.Reply{At: c.Now()}, &clientv3.WatchResponse{}
	for line := range bytes.Lines(stdout.Bytes()) {
		var printed struct {
			Key, Value string
			Create     int64 `json:"create_revision"`
			Mod        int64 `json:"mod_revision"`
			Version    int64
		}
		if err := json.Unmarshal(line, &printed); err != nil {
			return fmt.Errorf("P5: watch printed %q: %w", line, err)
		}
		response.Events = append(response.Events, &clientv3.Event{Kv: &mvccpb.KeyValue{
			Key: []byte(printed.Key), Value: []byte(printed.Value), CreateRevision: printed.Create, ModRevision: printed.Mod, Version: printed.Version,
		}})
	}
	if len(response.Events) > 0 {
		follower.note(reply, response)
	}
	if match := compactedMessage.FindStringSubmatch(stderr.String()); match != nil {
		oldest, err := strconv.ParseInt(match[1], 10, 64)
		follower.note(reply, &clientv3.WatchResponse{CompactRevision: oldest})
		return err
	}
	if ctx.Err() == nil {
		return fmt.Errorf("P5: watch ended unasked (%v): %s", ended, &stderr)
	}
	return nil
}

// locks has a contender on each node that knows no other, so a holder whose node fails must stop
// its job while the rest go on. Some holders are killed.
func (c commands) locks(ctx context.Context) error {
	signs, shared, err := os.Pipe()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _, _ = signs.Close(), shared.Close() })
	name := c.Key("jobs")
	for position := range c.Endpoints() {
		c.every(retryPause, func(ctx context.Context) {
			life, cancel := context.WithTimeout(ctx, c.upTo(40*time.Second))
			defer cancel()
			cmd := c.command(life, []string{c.slot(position).node}, "lock", name, "--ttl", jobTTL, "--", "sh", "-c", stubbornJob, fmt.Sprint(1+c.random.IntN(longestJob)))
			cmd.Stdout, cmd.Cancel = shared, func() error { return cmd.Process.Kill() }
			_ = cmd.Run() // A lost lock is no fault; a job that outlives it is.
		})
	}
	for lines := bufio.NewScanner(signs); lines.Scan(); {
		token, err := strconv.ParseInt(lines.Text(), 10, 64)
		if err != nil {
			return fmt.Errorf("P6: a job got no token: %w", err)
		}
		now := c.Now()
		c.Add(history.Op{Kind: history.Work, Call: now, Return: now, Queue: name + "/", Token: token, Outcome: history.OK})
	}
	return nil
}
