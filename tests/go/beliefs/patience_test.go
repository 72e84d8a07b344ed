//go:build thirdparty

package beliefs

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shortage is how long each scenario's overload lasts.
const shortage = 10 * time.Second

// door stands before a gate as a running node's port does, and counts what comes. While it is full
// it answers knocks, and greets nobody.
type door struct {
	endpoint string
	isFull   atomic.Bool
	// own counts the dials at this door.
	own atomic.Int32
	*doorCounts
}

// doorCounts is shared by all of a member's doors.
type doorCounts struct {
	dials, knocks, waiting atomic.Int32
	resetsKnocks           atomic.Bool
}

func (s *memberSite) doors(count int) (doors []*door, endpoints string, counts *doorCounts) {
	var urls []string
	counts = &doorCounts{}
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(s.t, err)
		s.t.Cleanup(func() { listener.Close() })
		d := &door{endpoint: "http://" + listener.Addr().String(), doorCounts: counts}
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				go d.serve(near, s.front.Listener.Addr().String())
			}
		}()
		doors, urls = append(doors, d), append(urls, d.endpoint)
	}
	return doors, strings.Join(urls, ","), counts
}

func (d *door) serve(near net.Conn, gate string) {
	defer near.Close()
	sent := make([]byte, 1)
	if _, err := near.Read(sent); err != nil {
		if d.knocks.Add(1); d.resetsKnocks.Load() {
			_ = near.(*net.TCPConn).SetLinger(0)
		}
		return
	}
	d.own.Add(1)
	d.dials.Add(1)
	d.waiting.Add(1)
	hasHungUp := false
	for d.isFull.Load() && !hasHungUp {
		_ = near.SetReadDeadline(time.Now().Add(poll))
		more, err := io.ReadAll(near)
		sent, hasHungUp = append(sent, more...), !errors.Is(err, os.ErrDeadlineExceeded)
	}
	if d.waiting.Add(-1); hasHungUp {
		return
	}
	far, err := net.Dial("tcp", gate)
	if err != nil {
		return
	}
	defer far.Close()
	_ = near.SetReadDeadline(time.Time{})
	_, _ = far.Write(sent)
	go func() {
		_, _ = io.Copy(near, far)
		near.Close()
	}()
	_, _ = io.Copy(far, near)
}

func setFull(isFull bool, doors ...*door) {
	for _, d := range doors {
		d.isFull.Store(isFull)
	}
}

// A stall of the machine rightly brings a step more. The limits allow for all that a full budget pays for.
func TestRuleOfPatience(t *testing.T) {
	t.Parallel()
	budgeted := func(name string, play func(s *memberSite)) {
		scenario(t, name, func(t *testing.T, member client) { play(member.site(t)) })
	}
	budgeted("waiting client holds one connection", func(s *memberSite) {
		doors, endpoints, counts := s.doors(3)
		setFull(true, doors...)
		s.joinAt(endpoints, "KEY=instance", "VIEWS=v/")
		s.until("it dials", func() bool { return counts.dials.Load() > 0 })
		var samples, held int32
		for began := time.Now(); time.Since(began) < shortage; time.Sleep(poll) {
			samples, held = samples+1, held+counts.waiting.Load()
		}
		dials, knocks := counts.dials.Load(), counts.knocks.Load()
		s.t.Logf("%d dials, %d knocks, %.2f connections on average", dials, knocks, float64(held)/float64(samples))
		require.Less(s.t, float64(held)/float64(samples), 1.7)
		require.LessOrEqual(s.t, dials+knocks, int32(10))
		setFull(false, doors...)
		s.state()
	})
	budgeted("waiting client finds room elsewhere", func(s *memberSite) {
		doors, endpoints, counts := s.doors(2)
		setFull(true, doors...)
		s.joinAt(endpoints, "KEY=instance")
		s.until("it has knocked", func() bool { return counts.knocks.Load() > 0 || counts.dials.Load() > 1 })
		slices.SortFunc(doors, func(a, b *door) int { return int(a.own.Load() - b.own.Load()) })
		setFull(false, doors[0])
		s.state()
	})
	budgeted("call in a long line is waited for in silence", func(s *memberSite) {
		_, endpoints, counts := s.doors(3)
		s.front.set("grant", answeredAfter(shortage/2))
		s.front.set("txn", answeredAfter(shortage/2))
		s.joinAt(endpoints, "KEY=instance")
		s.until("it asks for its keys", func() bool { return s.front.count("txn") > 0 })
		time.Sleep(shortage / 2)
		probes := int32(s.front.count("health")) + counts.knocks.Load()
		s.t.Logf("%d dials, %d probes", counts.dials.Load(), probes)
		require.LessOrEqual(s.t, probes, int32(6))
	})
	budgeted("late renewals bring few probes", func(s *memberSite) {
		_, endpoints, counts := s.doors(3)
		s.joinAt(endpoints, "KEY=instance")
		s.state()
		lease, before := s.leaseOf("instance"), int32(s.front.count("health"))+counts.knocks.Load()
		s.front.set("keepalive", answeredAfter(500*time.Millisecond))
		began := time.Now()
		s.untilMore("keepalive", 12)
		probes := int32(s.front.count("health")) + counts.knocks.Load() - before
		s.t.Logf("%d dials, %d probes", counts.dials.Load(), probes)
		// A full budget pays for five, and an answer a second for one more in 6.6 s.
		require.LessOrEqual(s.t, probes, 5+int32(time.Since(began)/(6600*time.Millisecond)))
		require.Equal(s.t, lease, s.leaseOf("instance"))
	})
	budgeted("calls that break everywhere bring few dials", func(s *memberSite) {
		_, endpoints, counts := s.doors(3)
		s.front.set(anyKind, badGateway)
		s.joinAt(endpoints, "VIEWS=v/")
		s.until("it dials", func() bool { return counts.dials.Load() > 0 })
		time.Sleep(shortage)
		s.t.Logf("%d dials", counts.dials.Load())
		require.LessOrEqual(s.t, counts.dials.Load(), int32(8))
		s.front.set(anyKind, nil)
		s.state()
	})
}
