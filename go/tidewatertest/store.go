// Package tidewatertest runs a real store for a service's tests, and lets them cut the service off
// from it.
//
// It needs the tidewater command, on the PATH or named by TIDEWATER_BIN.
package tidewatertest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tidewater"
)

// Store is one node, with its data in a temporary folder.
type Store struct {
	Endpoints []string

	cmd *exec.Cmd
}

// Start returns a store that serves, and that ends with the test.
func Start(t testing.TB) *Store {
	t.Helper()
	s, err := Launch()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Stop)
	return s
}

// Launch is [Start] for TestMain. Call [Store.Stop] afterwards.
func Launch() (*Store, error) {
	s := &Store{cmd: exec.Command(cmp.Or(os.Getenv("TIDEWATER_BIN"), "tidewater"), "dev", "--nodes=1", "--port=0", "--json")}
	var complaints bytes.Buffer
	s.cmd.Stderr = &complaints
	endWithParent(s.cmd)
	output, err := s.cmd.StdoutPipe()
	if err == nil {
		err = s.cmd.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("put tidewater on the PATH, or set TIDEWATER_BIN: %w", err)
	}
	if err := json.NewDecoder(output).Decode(s); err != nil {
		s.Stop()
		return nil, fmt.Errorf("%s did not start: %w: %s", s.cmd, err, &complaints)
	}
	return s, nil
}

// Stop ends the store, and deletes its data.
func (s *Store) Stop() {
	// Either fails only if the store has ended already.
	_ = s.cmd.Process.Signal(syscall.SIGTERM)
	_ = s.cmd.Wait()
}

// Client returns a client that ends with the test.
func (s *Store) Client(t testing.TB) *tidewater.Client {
	t.Helper()
	return NewClient(t, tidewater.Config{Endpoints: s.Endpoints})
}

// NewClient returns a client that ends with the test, and is silent unless it is given a logger.
func NewClient(t testing.TB, config tidewater.Config) *tidewater.Client {
	t.Helper()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	client, err := tidewater.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// Expire ends a session in the store, as if its TTL had run out. Its holder finds out by itself.
func Expire(ctx context.Context, through *tidewater.Client, session *tidewater.Session) error {
	_, err := pb.NewLeaseClient(through.Conn()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(session.Lease())})
	return err
}
