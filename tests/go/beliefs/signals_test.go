//go:build thirdparty

package beliefs

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

// overhear has a port beside a node's, and keeps the latest TLS ClientHello that it has passed on.
func (s *memberSite) overhear(node *cluster.Node) (endpoint string, hello *atomic.Pointer[[]byte]) {
	address, hello := cluster.Address(node.ClientURL), &atomic.Pointer[[]byte]{}
	host, _, _ := net.SplitHostPort(address)
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	serve := func(near net.Conn) {
		defer near.Close()
		header := make([]byte, 5)
		if _, err := io.ReadFull(near, header); err != nil {
			return
		}
		record, _ := io.ReadAll(io.LimitReader(near, int64(binary.BigEndian.Uint16(header[3:]))))
		hello.Store(&record)
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		go func() {
			_, _ = io.Copy(near, far)
			near.Close()
		}()
		_, _ = io.Copy(far, io.MultiReader(bytes.NewReader(slices.Concat(header, record)), near))
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go serve(near)
		}
	}()
	return "https://" + listener.Addr().String(), hello
}

func TestRuleOfSignals(t *testing.T) {
	t.Parallel()
	scenario(t, "only a client that has been served asks to pass the line", func(t *testing.T, member client) {
		if member == "java" {
			t.Skip("it cannot add a protocol")
		}
		s := &memberSite{rig: newRig(t, cluster.Config{Size: 1}, 2*patience), client: member}
		files, folder, node := s.SecureT(t), t.TempDir(), s.Nodes()[0]
		for name, file := range map[string]string{"ca.pem": files.CA, "cert.pem": files.Cert, "key.pem": files.Key} {
			require.NoError(t, os.Symlink(file, filepath.Join(folder, name)))
		}
		endpoint, hello := s.overhear(node)
		nextHello := func() string {
			hello.Store(nil)
			s.until("it dials", func() bool { return hello.Load() != nil })
			return string(*hello.Load())
		}
		node.Kill()
		s.joinAt(endpoint, "TLS="+folder, "KEY=instance", "ELECTION=e")
		require.Equal(t, "loaded", s.member.line())
		s.member.tell("changed")
		first := nextHello()
		require.NotContains(t, first, "tidewater-session")
		if member == "go" {
			require.Contains(t, first, "tidewater-new")
		}

		require.NoError(t, node.Start())
		s.untilLeading(true)
		node.Kill()
		later := nextHello()
		require.Contains(t, later, "tidewater-session")
		require.NotContains(t, later, "tidewater-new")
	})
	// One that took a reset for a sign of life would wait in that line, and knock no more.
	scenario(t, "reset knock sends a client on, within its budget", func(t *testing.T, member client) {
		s := member.site(t)
		doors, endpoints, counts := s.doors(3)
		counts.resetsKnocks.Store(true)
		setFull(true, doors...)
		s.joinAt(endpoints, "KEY=instance")
		s.until("it has knocked on each", func() bool { return counts.knocks.Load() >= 3 })
		time.Sleep(shortage)
		t.Logf("%d dials, %d knocks", counts.dials.Load(), counts.knocks.Load())
		require.LessOrEqual(t, counts.dials.Load()+counts.knocks.Load(), int32(20))
		setFull(false, doors...)
		s.state()
	})
}
