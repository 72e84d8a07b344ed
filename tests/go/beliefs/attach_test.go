//go:build thirdparty

package beliefs

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// firstReply breaks a call off when the node has something to say.
type firstReply struct{ http.ResponseWriter }

func (firstReply) Write([]byte) (int, error) { panic(http.ErrAbortHandler) }

// Java and Python stay on etcd's API.
func TestRuleOfOneStream(t *testing.T) {
	t.Parallel()
	attached := func(name string, play func(s *memberSite)) {
		for _, member := range []client{"rust", "go"} {
			t.Run(string(member)+"/"+name, func(t *testing.T) {
				s := member.site(t)
				s.front.set("attach", passed)
				play(s)
			})
		}
	}
	plan := []string{"VIEWS=v/", "KEY=instance", "ELECTION=e"}

	attached("it joins, renews, follows and learns that it is deposed", func(s *memberSite) {
		s.join(plan...)
		s.untilLeading(true)
		token := s.state().token
		s.do(clientv3.OpPut("v/x", "1"))
		s.untilKeys(1)
		for _, kind := range []string{"grant", "keepalive", "watch"} {
			require.Zero(s.t, s.front.count(kind), kind)
		}
		s.do(clientv3.OpDelete("e/", clientv3.WithPrefix()))
		s.until("it leads anew", func() bool { return s.state().token > token })
	})

	attached("a join whose answer is lost leaves nothing under its lease", func(s *memberSite) {
		s.front.set("attach", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			s.front.set("attach", passed)
			// The proxy would wait for the end of the requests.
			prefix := make([]byte, 5)
			_, _ = io.ReadFull(r.Body, prefix)
			join, _ := io.ReadAll(io.LimitReader(r.Body, int64(binary.BigEndian.Uint32(prefix[1:]))))
			r.Body = io.NopCloser(bytes.NewReader(append(prefix, join...)))
			forward.ServeHTTP(firstReply{w}, r)
		})
		s.join(plan...)
		s.untilLeading(true)
		queue := s.do(clientv3.OpGet("e/", clientv3.WithPrefix())).Get().Kvs
		key := s.do(clientv3.OpGet("instance")).Get().Kvs[0]
		require.Len(s.t, queue, 1)
		require.Equal(s.t, queue[0].Lease, key.Lease)
		require.Greater(s.t, key.Version, int64(1), "the first join was made")
	})

	attached("a view that outgrows the stream is watched", func(s *memberSite) {
		s.join(plan...)
		s.untilLeading(true)
		for _, key := range []string{"v/a", "v/b"} {
			s.do(clientv3.OpPut(key, strings.Repeat("v", 600_000)))
		}
		s.do(clientv3.OpPut("v/x", "1"))
		s.untilKeys(3)
		require.NotZero(s.t, s.front.count("watch"))
	})
}
