//go:build thirdparty

package beliefs

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
)

// isLongPoll tells whether a request for a turn lets the node put off its answer.
func isLongPoll(call *http.Request) bool {
	body, _ := io.ReadAll(call.Body)
	call.Body = io.NopCloser(bytes.NewReader(body))
	if call.ProtoMajor == 1 {
		return !bytes.Contains(body, []byte(`"wait_ms": 0`))
	}
	const prefixBytes, waitField = 5, 2
	for fields := body[min(prefixBytes, len(body)):]; len(fields) > 0; {
		number, _, length := protowire.ConsumeField(fields)
		if number == waitField || length < 0 {
			// The value follows a tag of one byte.
			return length > 0 && fields[1] != 0
		}
		fields = fields[length:]
	}
	return false
}

func TestRuleOfWaiters(t *testing.T) {
	t.Parallel()
	scenario(t, "crowd of waiters leaves room for renewals", func(t *testing.T, member client) {
		if member == "rust" || member == "go" {
			t.Skip("it keeps a stream for its renewals")
		}
		const names, usualStreams = 150, 100
		s := member.site(t)
		var reads []string
		for n := range names {
			reads = append(reads, fmt.Sprint("r/", n))
		}
		var asking atomic.Int64
		s.front.set("turn", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			asking.Add(1)
			unanswered(w, r, forward)
		})
		s.join("KEY=instance", "READS="+strings.Join(reads, " "))
		s.until("it asks for turns", func() bool { return asking.Load() > 0 })
		s.untilMore("keepalive", 2)
		require.Less(t, asking.Load(), int64(usualStreams))
	})
	scenarioOnBothPaths(t, "readers of many names", func(t *testing.T, member client) {
		// A client that moves may repeat each of its 64 polls once.
		const names, mostPolls = 150, 128
		s := member.site(t)
		writer, err := s.admin.Grant(s.ctx, 600)
		require.NoError(t, err)
		var reads []string
		for n := range names {
			reads = append(reads, fmt.Sprint("r/", n))
			s.do(clientv3.OpPut(reads[n]+"/writer", "", clientv3.WithLease(writer.ID)))
		}
		var mu sync.Mutex
		var polls, most int
		count := func(change int) int {
			mu.Lock()
			defer mu.Unlock()
			polls += change
			most = max(most, polls)
			return most
		}
		s.front.set("turn", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			if isLongPoll(r) {
				count(1)
				defer count(-1)
			}
			forward.ServeHTTP(w, r)
		})
		s.join("KEY=instance", "READS="+strings.Join(reads, " "))
		s.until("all have queued", func() bool { return s.keysUnder("r/") == 2*names })
		s.untilMore("turn", 2*names)
		require.LessOrEqual(t, count(0), mostPolls)

		_, err = s.admin.Revoke(s.ctx, writer.ID)
		require.NoError(t, err)
		s.until("all have had their turn", func() bool { return s.keysUnder("r/") == 0 })
	})
}
