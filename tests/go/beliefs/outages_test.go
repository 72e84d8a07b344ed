//go:build thirdparty

package beliefs

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// frozenNodes take connections as a frozen process's kernel does, and count those that send something.
func (s *memberSite) frozenNodes(count int) (endpoints []string, dials *atomic.Int32) {
	dials = &atomic.Int32{}
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(s.t, err)
		s.t.Cleanup(func() { listener.Close() })
		go func() {
			for held, err := listener.Accept(); err == nil; held, err = listener.Accept() {
				defer held.Close()
				go func() {
					if _, err := held.Read(make([]byte, 1)); err == nil {
						dials.Add(1)
					}
				}()
			}
		}()
		endpoints = append(endpoints, "http://"+listener.Addr().String())
	}
	return endpoints, dials
}

func TestRuleOfOutages(t *testing.T) {
	t.Parallel()
	scenario(t, "frozen nodes do not outlast a lease after an outage", func(t *testing.T, member client) {
		s := member.site(t)
		node := s.Nodes()[0]
		frozen, dials := s.frozenNodes(2)
		closed := []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}
		s.joinAt(strings.Join(append(append(frozen, closed...), node.ClientURL), ","), "KEY=instance")
		s.state()
		lease := s.leaseOf("instance")
		dials.Store(0)
		node.Kill()
		// This uses up the client's patience and its loan.
		time.Sleep(15 * time.Second)
		// The node returns just as the client turns to the first frozen one.
		first := (dials.Load() + 1) | 1
		s.until("it dials a frozen node", func() bool { return dials.Load() >= first })
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitReady(s.ctx))
		// An unrenewed lease ends within its TTL and the grace.
		time.Sleep(12 * time.Second)
		require.Equal(t, lease, s.leaseOf("instance"))
	})
}
