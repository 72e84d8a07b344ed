//go:build thirdparty

package beliefs

import (
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// freezer has several ports before a gate. A frozen one accepts connections, and does nothing else.
type freezer struct {
	mu       sync.Mutex
	isFrozen func(port int) bool
	// used is the port that has last carried anything.
	used int
}

func (s *memberSite) freezer(ports int) (f *freezer, endpoints string) {
	f = &freezer{isFrozen: func(int) bool { return false }}
	var urls []string
	for port := range ports {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(s.t, err)
		s.t.Cleanup(func() { listener.Close() })
		urls = append(urls, "http://"+listener.Addr().String())
		carry := func(from, to net.Conn) {
			defer to.Close()
			bytes := make([]byte, 1<<16)
			for {
				n, err := from.Read(bytes)
				for f.holdsBack(port, n) && s.ctx.Err() == nil {
					time.Sleep(poll)
				}
				if _, _ = to.Write(bytes[:n]); err != nil {
					return
				}
			}
		}
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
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
	f.isFrozen = isFrozen
}

func TestRuleOfQuickDials(t *testing.T) {
	t.Parallel()
	scenario(t, "second frozen node after a stall", func(t *testing.T, member client) {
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
