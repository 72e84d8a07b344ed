//go:build thirdparty

package beliefs

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// freezer has several ports before a gate. A frozen one accepts connections, and does nothing else.
type freezer struct {
	mu       sync.Mutex
	isFrozen func(port int) bool
	// used is the port that has last carried anything.
	used int
	// reached has the ports that have accepted a connection since the last freeze.
	reached map[int]bool
}

func (s *memberSite) freezer(ports int) (f *freezer, endpoints string) {
	f = &freezer{}
	f.freeze(func(int) bool { return false })
	var urls []string
	for port := range ports {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(s.t, err)
		s.t.Cleanup(func() { listener.Close() })
		urls = append(urls, "http://"+listener.Addr().String())
		carry := func(from, to net.Conn) {
			defer to.Close()
			chunk := make([]byte, 1<<16)
			for {
				n, err := from.Read(chunk)
				for f.holdsBack(port, n) && s.ctx.Err() == nil {
					time.Sleep(poll)
				}
				if _, _ = to.Write(chunk[:n]); err != nil {
					return
				}
			}
		}
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				f.mu.Lock()
				f.reached[port] = true
				f.mu.Unlock()
				if far, err := net.Dial("tcp", s.front.Listener.Addr().String()); err == nil {
					go carry(near, far)
					go carry(far, near)
				}
			}
		}()
	}
	return f, strings.Join(urls, ",")
}

func (f *freezer) holdsBack(port, bytes int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	isFrozen := f.isFrozen(port)
	if !isFrozen && bytes > 0 {
		f.used = port
	}
	return isFrozen
}

func (f *freezer) freeze(isFrozen func(port int) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isFrozen, f.reached = isFrozen, map[int]bool{}
}

func (f *freezer) countReached() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.reached)
}

// balancer has one address before a gate, and answers every knock. After freeze, the connections that
// are open carry nothing, and nor do so many more.
func (s *memberSite) balancer() (endpoint string, freeze func(dials int32)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	var dials, frozenUpTo atomic.Int32
	serve := func(near net.Conn) {
		defer near.Close()
		first := make([]byte, 1)
		if _, err := near.Read(first); err != nil {
			return
		}
		number := dials.Add(1)
		far, err := net.Dial("tcp", s.front.Listener.Addr().String())
		if err != nil {
			return
		}
		carry := func(from io.Reader, to net.Conn) {
			defer to.Close()
			for chunk := make([]byte, 1<<16); ; {
				n, err := from.Read(chunk)
				if number > frozenUpTo.Load() {
					_, _ = to.Write(chunk[:n])
				}
				if err != nil {
					return
				}
			}
		}
		go carry(far, near)
		carry(io.MultiReader(bytes.NewReader(first), near), far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go serve(near)
		}
	}()
	return "http://" + listener.Addr().String(), func(more int32) { frozenUpTo.Store(dials.Load() + more) }
}

func TestRuleOfQuickDials(t *testing.T) {
	t.Parallel()
	scenario(t, "frozen nodes behind a balancer", func(t *testing.T, member client) {
		s := member.site(t)
		s.front.set("attach", passed)
		endpoint, freeze := s.balancer()
		s.joinAt(endpoint, "KEY=instance", "VIEWS=v/")
		s.state()
		lease := s.leaseOf("instance")
		freeze(5)
		s.do(clientv3.OpPut("v/x", "1"))
		// An unrenewed lease ends within its TTL and the grace.
		time.Sleep(2 * ownTTL)
		s.untilKeys(1)
		require.Equal(t, lease, s.leaseOf("instance"))
	})
	scenario(t, "long outage with no closed port", func(t *testing.T, member client) {
		s := member.site(t)
		s.front.set("attach", passed)
		const ports = 4
		f, endpoints := s.freezer(ports)
		s.joinAt(endpoints, "KEY=instance")
		s.state()
		f.freeze(func(int) bool { return true })
		time.Sleep(2 * ownTTL)
		// Whichever node is back now, the lease lasts only a TTL from here.
		f.freeze(func(int) bool { return true })
		began := time.Now()
		s.until("it has tried every node", func() bool { return f.countReached() == ports })
		require.Less(t, time.Since(began), ownTTL)
	})
	scenarioOnBothPaths(t, "second frozen node after a stall", func(t *testing.T, member client) {
		s := member.site(t)
		f, endpoints := s.freezer(3)
		s.joinAt(endpoints, "KEY=instance")
		s.state()
		// This spends the budget and the loan.
		f.freeze(func(int) bool { return true })
		time.Sleep(2 * ownTTL)
		s.until("its lease has ended", func() bool { return s.leaseOf("instance") == 0 })
		f.freeze(func(int) bool { return false })
		s.until("it has registered again", func() bool { return s.leaseOf("instance") != 0 })
		s.untilMore("keepalive", 1)

		// Its own node freezes, and so does the next that it tries.
		tried, times := map[int]bool{}, make(chan time.Time, 2)
		f.freeze(func(port int) bool {
			if _, isKnown := tried[port]; !isKnown {
				if len(tried) == 0 {
					tried[f.used] = true
				}
				if port != f.used {
					tried[port] = len(tried) < 2
					times <- time.Now()
				}
			}
			return tried[port]
		})
		s.until("it has tried both others", func() bool { return len(times) == 2 })
		second, third := <-times, <-times
		require.Less(t, third.Sub(second), ownTTL/4)
	})
}
