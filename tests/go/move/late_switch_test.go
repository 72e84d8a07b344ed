package move

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// holding is a proxy to the first node. It never answers a call of the method that keep returns true for.
func (s *store) holding(method string, keep func(call *http.Request) bool) (string, http.Handler) {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	forward := httputil.NewSingleHostReverseProxy(must(url.Parse(s.Endpoints()[0])))
	forward.Transport = &http.Transport{Protocols: protocols}
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
		if strings.HasSuffix(call.URL.Path, "/"+method) && keep(call) {
			<-call.Context().Done()
		} else {
			forward.ServeHTTP(w, call)
		}
	}))
	proxy.Config.Protocols = protocols
	proxy.Start()
	s.t.Cleanup(proxy.Close)
	return proxy.URL, forward
}

// holdSwitch runs `read-only mode` through a proxy that keeps its request, and then kills the command.
// deliver hands the request to the node at last.
func (s *store) holdSwitch(mode string) (deliver func()) {
	held := make(chan *http.Request, 1)
	proxy, forward := s.holding("ReadOnlySet", func(call *http.Request) bool {
		late := call.Clone(s.t.Context())
		late.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(call.Body))))
		held <- late
		return true
	})

	command := s.command("read-only", mode, "--endpoints", proxy)
	require.NoError(s.t, command.Start())
	eventually(s.t, "the request is held", func() bool { return len(held) > 0 })
	require.NoError(s.t, command.Process.Kill())
	require.Error(s.t, command.Wait())
	return func() {
		answer := httptest.NewRecorder()
		forward.ServeHTTP(answer, <-held)
		require.Equal(s.t, "0", answer.Result().Trailer.Get("Grpc-Status"), "%v", answer.Header())
	}
}

func TestALateSwitchUndoesNoLaterCommand(t *testing.T) {
	for _, story := range []struct {
		before, late string
		later        []string
	}{
		{"on", "off", []string{"on"}},
		{"on", "off", []string{"off", "on"}},
		{"off", "on", []string{"off"}},
	} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			t.Parallel()
			s := start(t, 1)
			s.run("read-only", story.before)
			deliver := s.holdSwitch(story.late)
			for _, mode := range story.later {
				s.run("read-only", mode)
			}
			deliver()
			require.Equal(t, story.before == "on", strings.Contains(s.run("status"), "read-only"))
		})
	}
}
