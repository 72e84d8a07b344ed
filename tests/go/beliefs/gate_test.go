//go:build thirdparty

package beliefs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"tidewater/tests/internal/cluster"
)

// gate is a proxy for gRPC and JSON alike, at which a test meddles with calls. A call's kind is
// "grant", "keepalive", "txn", "range", "put", "watch", "health" or "authenticate".
// Each renewal counts as a call, even if it shares a stream with others. To keep the calls apart,
// a gate lacks "attach", as etcd does, until that is set.
type gate struct {
	*httptest.Server
	// showsItself adds a Via header to the answers.
	showsItself atomic.Bool

	mu     sync.Mutex
	node   *cluster.Node
	faults map[string]fault
	seen   map[string]int
}

// fault stands in for forward, which passes the call on and writes its answer.
type fault func(w http.ResponseWriter, r *http.Request, forward http.Handler)

// anyKind is for calls whose kind has no fault of its own.
const anyKind = ""

// gate allows the usual number of streams on a connection if streams is 0.
func (r *rig) gate(streams int) *gate {
	g := r.unstartedGate(streams)
	g.Start()
	return g
}

// gateForOneConnection greets no second connection while the first is open, so a client cannot move
// until widen is called.
func (r *rig) gateForOneConnection() (g *gate, widen func()) {
	g = r.unstartedGate(0)
	unlimited := g.Listener
	g.Listener = netutil.LimitListener(unlimited, 1)
	g.Start()
	return g, sync.OnceFunc(func() { go func() { _ = g.Config.Serve(unlimited) }() })
}

func (r *rig) unstartedGate(streams int) *gate {
	g := &gate{node: r.Nodes()[0], faults: map[string]fault{"attach": unimplemented}, seen: map[string]int{}}
	grpc, both := new(http.Protocols), new(http.Protocols)
	grpc.SetUnencryptedHTTP2(true)
	both.SetUnencryptedHTTP2(true)
	both.SetHTTP1(true)
	transports := map[int]*http.Transport{1: {}, 2: {Protocols: grpc}}
	serve := func(w http.ResponseWriter, call *http.Request) {
		node, meddle := g.arrive(kindOf(call))
		forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Address(node.ClientURL)})
		forward.Transport, forward.ErrorLog = transports[call.ProtoMajor], log.New(io.Discard, "", 0)
		if call.ProtoMajor == 1 {
			// Or the server would close it under the proxy when the answer begins.
			body, _ := io.ReadAll(call.Body)
			call.Body = io.NopCloser(bytes.NewReader(body))
		}
		meddle(w, call, forward)
	}
	g.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
		if g.showsItself.Load() {
			w.Header().Set("Via", "2 gate")
		}
		if call.ProtoMajor == 2 && kindOf(call) == "keepalive" {
			serveEachMessage(w, call, serve)
		} else {
			serve(w, call)
		}
	}))
	g.Config.Protocols, g.Config.HTTP2 = both, &http.HTTP2Config{MaxConcurrentStreams: streams}
	r.t.Cleanup(func() { g.Config.Close() })
	return g
}

func kindOf(call *http.Request) string {
	if strings.HasPrefix(call.URL.Path, "/grpc.health.") {
		return "health"
	}
	return strings.TrimPrefix(strings.ToLower(path.Base(call.URL.Path)), "lease")
}

// serveEachMessage makes a call of each message of a gRPC stream in turn, until one of them fails.
func serveEachMessage(w http.ResponseWriter, stream *http.Request, serve http.HandlerFunc) {
	for prefix, isFirst := make([]byte, 5), true; ; isFirst = false {
		if _, err := io.ReadFull(stream.Body, prefix); err != nil {
			return
		}
		message, _ := io.ReadAll(io.LimitReader(stream.Body, int64(binary.BigEndian.Uint32(prefix[1:]))))
		call, recorder := stream.Clone(stream.Context()), httptest.NewRecorder()
		call.Body = io.NopCloser(bytes.NewReader(slices.Concat(prefix, message)))
		serve(recorder, call)
		answer := recorder.Result()
		if isFirst {
			maps.Copy(w.Header(), answer.Header)
			w.WriteHeader(answer.StatusCode)
		} else if answer.StatusCode != http.StatusOK {
			panic(http.ErrAbortHandler)
		} else if recorder.Body.Len() == 0 && len(answer.Trailer) == 0 {
			answer.Trailer = answer.Header
		}
		for name, values := range answer.Trailer {
			w.Header()[http.TrailerPrefix+name] = values
		}
		if recorder.Body.Len() == 0 {
			return
		}
		_, _ = w.Write(recorder.Body.Bytes())
		if http.NewResponseController(w).Flush() != nil || answer.Trailer.Get("Grpc-Status") != "0" {
			return
		}
	}
}

func (g *gate) arrive(kind string) (*cluster.Node, fault) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seen[kind]++
	for _, meddle := range []fault{g.faults[kind], g.faults[anyKind]} {
		if meddle != nil {
			return g.node, meddle
		}
	}
	return g.node, passed
}

// set applies to calls that come from now on. A nil fault lets them pass.
func (g *gate) set(kind string, meddle fault) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.faults[kind] = meddle
}

func (g *gate) leadTo(node *cluster.Node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.node = node
}

func (g *gate) count(kind string) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.seen[kind]
}

func passed(w http.ResponseWriter, r *http.Request, forward http.Handler) {
	forward.ServeHTTP(w, r)
}

func unanswered(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	<-r.Context().Done()
}

func badGateway(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusBadGateway)
}

func unimplemented(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	maps.Copy(w.Header(), http.Header{"Content-Type": {"application/grpc"}, "Grpc-Status": {"12"}})
}

// answerLost has a call carried out, and then breaks it off.
func answerLost(_ http.ResponseWriter, r *http.Request, forward http.Handler) {
	forward.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

// noLeader refuses a call as a node does during an election.
func noLeader(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	const unavailable, message = "14", "etcdserver: no leader"
	if r.ProtoMajor == 2 {
		maps.Copy(w.Header(), http.Header{"Content-Type": {"application/grpc"}, "Grpc-Status": {unavailable}, "Grpc-Message": {message}})
		return
	}
	w.WriteHeader(http.StatusServiceUnavailable)
	fmt.Fprintf(w, `{"code": %s, "message": %q}`, unavailable, message)
}

// answeredAfter passes a call on at once, and holds its answer back.
func answeredAfter(delay time.Duration) fault {
	return beforeTheAnswer(func() { time.Sleep(delay) })
}

func beforeTheAnswer(meanwhile func()) fault {
	return func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		late := *forward.(*httputil.ReverseProxy)
		late.ModifyResponse = func(*http.Response) error {
			meanwhile()
			return nil
		}
		late.ServeHTTP(w, r)
	}
}

// onlyCreated lets the first message of a stream through, and drops the rest.
func onlyCreated(w http.ResponseWriter, r *http.Request, forward http.Handler) {
	forward.ServeHTTP(&firstMessage{ResponseWriter: w, isGRPC: r.ProtoMajor == 2}, r)
}

type firstMessage struct {
	http.ResponseWriter
	isGRPC, isSent bool
	bytes          []byte
}

func (f *firstMessage) Write(more []byte) (int, error) {
	if f.isSent {
		return len(more), nil
	}
	f.bytes = append(f.bytes, more...)
	length := bytes.IndexByte(f.bytes, '\n') + 1
	if f.isGRPC {
		// Its length takes five bytes, of which a short message needs only the last.
		length = 5 + int(f.bytes[min(4, len(f.bytes)-1)])
	}
	if f.isSent = 0 < length && length <= len(f.bytes); f.isSent {
		_, _ = f.ResponseWriter.Write(f.bytes[:length])
	}
	return len(more), nil
}

func (f *firstMessage) Unwrap() http.ResponseWriter { return f.ResponseWriter }

// trickle passes an answer on at 80 kB a second, and tells once if it is a long one.
type trickle struct {
	http.ResponseWriter
	written int
	onLong  func()
}

func trickled(onLong func()) fault {
	return func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		forward.ServeHTTP(&trickle{ResponseWriter: w, onLong: sync.OnceFunc(onLong)}, r)
	}
}

func (t *trickle) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t *trickle) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 4000) {
		if t.written += len(part); t.written > 10_000 {
			t.onLong()
			time.Sleep(time.Duration(len(part)) * time.Second / 80_000)
			_ = http.NewResponseController(t).Flush()
		}
		if _, err := t.ResponseWriter.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
