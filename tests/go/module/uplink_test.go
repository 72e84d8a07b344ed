package module

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater"
	"tidewater/tests/internal/cluster"
)

// thinUplink leads to the first node. Each connection's upload stalls once, after its first 100 kB.
func (s *site) thinUplink() string {
	const stall = 8 * time.Second
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", cluster.Address(s.Nodes()[0].ClientURL))
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		if _, err := io.CopyN(far, near, 100_000); err == nil {
			time.Sleep(stall)
			_, _ = io.Copy(far, near)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return listener.Addr().String()
}

func TestALongWriteOutlastsTheProbeThatWaitsBehindIt(t *testing.T) {
	value := strings.Repeat("x", 1_000_000)
	t.Run("module", func(t *testing.T) {
		s := start(t, 1)
		client := s.client(tidewater.Config{Endpoints: []string{s.thinUplink(), s.thinUplink()}, FixedEndpoints: true})
		_, err := client.Put(s.ctx, "long", value)
		require.NoError(t, err)
	})
	t.Run("dial options", func(t *testing.T) {
		s := start(t, 1)
		_, err := s.etcdClient(s.thinUplink(), s.thinUplink()).Put(s.ctx, "long", value)
		require.NoError(t, err)
	})
}
