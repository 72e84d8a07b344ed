//go:build thirdparty

package beliefs

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
)

// firstReply breaks a call off when the node has something to say.
type firstReply struct{ http.ResponseWriter }

func (firstReply) Write([]byte) (int, error) { panic(http.ErrAbortHandler) }

// The fields of attach.proto that gates read or change. An answer has its TTL where a renewal's does.
const idField, openField, leaseField, joinField, answersField, joinedField = 1, 2, 3, 1, 2, 4

// fieldOf returns a field's value as it is encoded, or nil.
func fieldOf(message []byte, wanted protowire.Number) []byte {
	for len(message) > 0 {
		number, kind, length := protowire.ConsumeField(message)
		if number == wanted {
			value := message[protowire.SizeTag(number):length]
			if kind == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			return value
		}
		message = message[length:]
	}
	return nil
}

// eachMessage changes the messages of a gRPC stream as they come, and drops those that become nil.
func eachMessage(stream io.ReadCloser, change func(message []byte) []byte) io.ReadCloser {
	changed, writer := io.Pipe()
	go func() {
		defer stream.Close()
		for prefix := make([]byte, 5); ; {
			var message []byte
			_, err := io.ReadFull(stream, prefix)
			if err == nil {
				message = make([]byte, binary.BigEndian.Uint32(prefix[1:]))
				_, err = io.ReadFull(stream, message)
			}
			if err != nil {
				writer.CloseWithError(err)
				return
			}
			if message = change(message); message != nil {
				binary.BigEndian.PutUint32(prefix[1:], uint32(len(message)))
				_, _ = writer.Write(slices.Concat(prefix, message))
			}
		}
	}()
	return changed
}

// countingRenewals passes a stream of Attach on, and counts each renewal in it as a "keepalive".
func (g *gate) countingRenewals(w http.ResponseWriter, r *http.Request, forward http.Handler) {
	r.Body = eachMessage(r.Body, func(request []byte) []byte {
		if fieldOf(request, leaseField) != nil {
			g.arrive("keepalive")
		}
		return request
	})
	forward.ServeHTTP(w, r)
}

func TestRuleOfOneStream(t *testing.T) {
	t.Parallel()
	attached := func(name string, play func(s *memberSite)) {
		attachedScenario(t, name, func(t *testing.T, member client) {
			s := member.site(t)
			s.front.set("attach", passed)
			play(s)
		})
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

	attached("a holder stops while its stream is broken, and resumes", func(s *memberSite) {
		s.join(plan...)
		s.untilLeading(true)
		s.front.set("attach", badGateway)
		s.front.CloseClientConnections()
		s.untilLeading(false)
		s.front.set("attach", passed)
		s.untilLeading(true)
		require.Zero(s.t, s.state().thrown)
	})

	attached("a holder that is deposed while writes are refused stops, and leads anew", func(s *memberSite) {
		s.join(plan...)
		s.untilLeading(true)
		s.run(tidewater("limit", "set", "--prefix", "e/", "--writes", "0"))
		s.do(clientv3.OpDelete("e/", clientv3.WithPrefix()))
		s.untilLeading(false)
		s.untilMore("txn", 3)
		s.run(tidewater("limit", "set", "--prefix", "e/", "--writes", "1000"))
		s.untilLeading(true)
		require.Zero(s.t, s.state().thrown)
	})

	attached("a stream that goes mute is replaced, with no sign of a proxy", func(s *memberSite) {
		s.front.set("attach", onlyCreated)
		s.join("VIEWS=v/")
		s.untilKeys(0)
		s.front.set("attach", passed)
		s.do(clientv3.OpPut("v/x", "1"))
		written := time.Now()
		s.untilKeys(1)
		// It takes 14 s in Rust, and 34 s in Go.
		require.Less(s.t, time.Since(written), 70*time.Second)
	})

	attached("a view that outgrows the stream is watched", func(s *memberSite) {
		s.join(plan...)
		s.untilLeading(true)
		for _, key := range []string{"v/a", "v/b"} {
			s.do(clientv3.OpPut(key, strings.Repeat("v", 600_000)))
		}
		s.do(clientv3.OpPut("v/x", "1"))
		s.untilKeys(3)
		// The keys come with a read, and the watch is made after that.
		s.until("it watches", func() bool { return s.front.count("watch") > 0 })
		s.do(clientv3.OpPut("v/y", "1"))
		s.untilKeys(4)
	})
}
