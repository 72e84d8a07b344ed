package faults

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	library "tidewater"
	"tidewater/tests/internal/cluster"
)

const (
	watchedKey = "/watched"
	// watchEnded stands for an error that tells the watcher to list again.
	watchEnded = "ended"
)

// watchInGo passes on the values that the Go module's watch gives.
func (s *site) watchInGo() <-chan string {
	client, err := library.New(library.Config{Endpoints: s.Endpoints(), Logger: slog.New(slog.DiscardHandler)})
	s.must(err)
	s.t.Cleanup(func() { client.Close() })
	values := make(chan string, 10)
	go func() {
		defer close(values)
		for changes, err := range client.Watch(s.ctx, library.Prefix(watchedKey), 1) {
			for _, event := range changes.Events {
				values <- string(event.Kv.Value)
			}
			if errors.Is(err, library.ErrCompacted) || errors.Is(err, library.ErrReplaced) {
				values <- watchEnded
			}
		}
	}()
	return values
}

// watchByCommand does the same for `tidewater watch`, and so for the Rust client.
func (s *site) watchByCommand(flags ...string) <-chan string {
	arguments := []string{"watch", watchedKey, "--rev=2", "--wait=5m", "--endpoints=" + strings.Join(s.Endpoints(), ",")}
	command := exec.CommandContext(s.ctx, os.Getenv(cluster.BinaryEnv), append(arguments, flags...)...)
	output, err := command.StdoutPipe()
	s.must(errors.Join(err, command.Start()))
	s.t.Cleanup(func() { _ = command.Process.Kill() })
	values := make(chan string, 10)
	go func() {
		defer close(values)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			values <- lines.Text()[strings.LastIndex(lines.Text(), "\t")+1:]
		}
		if _ = command.Wait(); command.ProcessState.ExitCode() == 5 {
			values <- watchEnded
		}
	}()
	return values
}

func TestOwnWatchesOutlastATakeoverUnlessTheySawALostRevision(t *testing.T) {
	for _, sawLost := range []bool{false, true} {
		t.Run(fmt.Sprint("saw a lost revision: ", sawLost), func(t *testing.T) {
			s := openSite(t, 3)
			survivor, position := s.nodes[2], filepath.Join(s.dir, "position")
			watches := []<-chan string{s.watchInGo(), s.watchByCommand("--position-file=" + position)}
			expect := func(expected string) {
				for _, values := range watches {
					require.Equal(t, expected, <-values)
				}
			}
			// A put may be repeated, but takes effect once.
			put := func(via *cluster.Node, value string) {
				s.insist(via, func(ctx context.Context, client *clientv3.Client) error {
					lease := clientv3.NoLease
					if value == "kept" {
						granted, err := client.Grant(ctx, 600)
						if err != nil {
							return err
						}
						lease = granted.ID
					}
					isDone := clientv3.Compare(clientv3.Value(watchedKey), "=", value)
					_, err := client.Txn(ctx).If(isDone).Else(clientv3.OpPut(watchedKey, value, clientv3.WithLease(lease))).Commit()
					return err
				})
				expect(value)
			}
			put(survivor, "kept")
			if sawLost {
				survivor.Kill()
				put(s.nodes[0], "lost")
			}
			cluster.Kill(s.nodes[:2]...)
			if sawLost {
				s.start(survivor)
			}
			result, err := s.takeOver(s.nodes[2:])
			s.must(err)
			if sawLost {
				expect(watchEnded)
				return
			}
			// The takeover has put the key under another lease.
			expect("kept")
			put(survivor, "later")
			// The position is saved before the next change is printed.
			saved, err := os.ReadFile(position)
			s.must(err)
			require.Contains(t, string(saved), strings.TrimLeft(result.Cluster, "0"))
		})
	}
}
