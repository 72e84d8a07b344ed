package module

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater"
	"tidewater/tests/internal/cluster"
)

// uplink leads to the first node, and lets a test carry each connection's upload.
func (s *site) uplink(upload func(far io.Writer, near io.Reader), opens <-chan struct{}) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		if opens != nil {
			<-opens
		}
		far, err := net.Dial("tcp", cluster.Address(s.Nodes()[0].ClientURL))
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		upload(far, near)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return listener.Addr().String()
}

// thinUplink stalls each connection's upload once, after its first 100 kB.
func (s *site) thinUplink() string {
	const stall = 8 * time.Second
	return s.uplink(func(far io.Writer, near io.Reader) {
		if _, err := io.CopyN(far, near, 100_000); err == nil {
			time.Sleep(stall)
			_, _ = io.Copy(far, near)
		}
	}, nil)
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

// swallower passes an upload on until it has the key "short", and then tells of that and of a long value.
type swallower struct {
	far      io.Writer
	seen     []byte
	arrivals chan<- string
}

func (w *swallower) Write(data []byte) (int, error) {
	before := w.seen
	w.seen = append(w.seen, data...)
	for _, mark := range []string{"short", "xxxxxxxx"} {
		if bytes.Contains(w.seen, []byte(mark)) && !bytes.Contains(before, []byte(mark)) {
			w.arrivals <- mark
		}
	}
	if bytes.Contains(w.seen, []byte("short")) {
		return len(data), nil
	}
	return w.far.Write(data)
}

func TestAShortWriteOnASilentNodeDoesNotWaitForALongOne(t *testing.T) {
	play := func(s *site, connect func(endpoints ...string) (put func(key, value string) error)) error {
		arrivals, opens := make(chan string, 100), make(chan struct{})
		var isSilent atomic.Bool
		put := connect(
			s.uplink(func(far io.Writer, near io.Reader) {
				if isSilent.Load() {
					<-opens
				}
				_, _ = io.Copy(&swallower{far: far, arrivals: arrivals}, near)
			}, nil),
			s.uplink(func(far io.Writer, near io.Reader) { _, _ = io.Copy(far, near) }, opens),
		)
		short, long := make(chan error, 1), make(chan error, 1)
		go func() { short <- put("short", "") }()
		receive(s, arrivals)
		isSilent.Store(true)
		// This one gets longer than the test may take.
		go func() { long <- put("long", strings.Repeat("x", 2_000_000)) }()
		receive(s, arrivals)
		// Only now is there another node to go to.
		close(opens)
		err := receive(s, short)
		require.Empty(s, long)
		return err
	}
	t.Run("module", func(t *testing.T) {
		s := start(t, 1)
		err := play(s, func(endpoints ...string) func(key, value string) error {
			client := s.client(tidewater.Config{Endpoints: endpoints, FixedEndpoints: true})
			return func(key, value string) error {
				_, err := client.Put(s.ctx, key, value)
				return err
			}
		})
		require.ErrorIs(t, err, tidewater.ErrOutcomeUnknown)
	})
	t.Run("dial options", func(t *testing.T) {
		s := start(t, 1)
		err := play(s, func(endpoints ...string) func(key, value string) error {
			client := s.etcdClient(endpoints...)
			return func(key, value string) error {
				_, err := client.Put(s.ctx, key, value)
				return err
			}
		})
		require.ErrorContains(t, err, "the node stopped answering")
	})
}
