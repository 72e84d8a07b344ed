package module

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater"
	"tidewater/tests/internal/cluster"
)

// requireUnknown fails if the error also says that the write was not applied.
func requireUnknown(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, tidewater.ErrOutcomeUnknown)
	for _, notApplied := range []error{tidewater.ErrUnavailable, tidewater.ErrFenced, tidewater.ErrSessionLost, rpctypes.ErrPermissionDenied} {
		require.NotErrorIs(t, err, notApplied)
	}
}

func TestAnAppliedWriteDoesNotTakeOnTheCauseOfItsContext(t *testing.T) {
	s := start(t, 1)
	ends := make(chan func(), 1)
	client := s.client(through(s.proxy(func(_ *proxy, c call) error {
		err := c.forward()
		(<-ends)()
		<-c.ctx.Done()
		return err
	})))
	for _, cause := range []error{tidewater.ErrFenced, tidewater.ErrSessionLost, tidewater.ErrUnavailable, status.Error(codes.DeadlineExceeded, "")} {
		ctx, cancel := context.WithCancelCause(s.ctx)
		ends <- func() { cancel(cause) }
		_, err := client.Put(ctx, "key", "value")
		requireUnknown(t, err)
		require.ErrorIs(t, err, context.Canceled)

		_, err = client.Put(ctx, "key", "value")
		require.ErrorIs(t, err, tidewater.ErrUnavailable)
		require.ErrorIs(t, err, cause)
	}
}

func TestAWriteWhoseReplyIsTooLongIsNeverDenied(t *testing.T) {
	s := start(t, 1)
	failures := make(chan error, 1)
	p := s.proxy(func(*proxy, call) error { return <-failures })
	client := s.client(through(p))
	put := func(code codes.Code, text string) error {
		failures <- status.Error(code, text)
		_, err := client.Put(s.ctx, "key", "value")
		return err
	}
	requireUnknown(t, put(codes.OutOfRange, "tidewater: the request was applied, but its reply exceeds gRPC's 4 GiB limit; do not repeat it"))
	// gRPC has the same words for a reply that the client refuses, and a request that the node does.
	requireUnknown(t, put(codes.ResourceExhausted, "grpc: received message larger than max (3000000000 vs. 2147483647)"))
	err := put(codes.ResourceExhausted, "grpc: received message larger than max (3000000 vs. 2097152)")
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.NotErrorIs(t, err, tidewater.ErrOutcomeUnknown)
	require.Equal(t, 3, p.count("Put"))
}

func TestAReleaseThatWentUnansweredIsNeverDenied(t *testing.T) {
	s := start(t, 1)
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var deletions atomic.Int32
	p := s.proxy(func(_ *proxy, c call) error {
		if !strings.Contains(c.txn.String(), "request_delete_range") {
			return c.forward()
		}
		if deletions.Add(1) > 1 {
			return rpctypes.ErrGRPCPermissionDenied
		}
		_ = c.forward()
		cancel()
		<-c.ctx.Done()
		return errLost
	})
	grant := must(s.session(s.client(through(p))).Lock(s.ctx, "/lock"))
	requireUnknown(t, grant.Release(ctx))
	s.untilCount("/lock/", 0)

	p = s.proxy(func(p *proxy, c call) error {
		if c.kind != "LeaseRevoke" {
			return c.forward()
		}
		if p.count(c.kind) == 1 {
			return errLost
		}
		return rpctypes.ErrGRPCPermissionDenied
	})
	requireUnknown(t, s.session(s.client(through(p))).Close(s.ctx))
}

func TestASessionIsNotLostToAnotherLeasesError(t *testing.T) {
	s := start(t, 1)
	must(s.session(s.admin).Lock(s.ctx, "/lock"))
	session := s.session(s.admin)
	ctx, cancel := context.WithCancelCause(s.ctx)
	ended := make(chan error)
	go func() {
		_, err := session.Lock(ctx, "/lock")
		ended <- err
	}()
	s.untilCount("/lock/", 2)
	cancel(rpctypes.ErrLeaseNotFound)
	require.ErrorIs(t, receive(s, ended), rpctypes.ErrLeaseNotFound)
	require.NoError(t, session.Err())
}

func TestAFenceIsNeverCheckedAgainstStaleData(t *testing.T) {
	s := start(t, 1)
	grant := must(s.session(s.admin).Lock(s.ctx, "/lock"))
	p := s.proxy(func(_ *proxy, c call) error {
		// The rule by which a node may answer alone.
		for _, op := range append(c.txn.Success, c.txn.Failure...) {
			if read := op.GetRequestRange(); read != nil && !read.Serializable {
				return c.forward()
			}
		}
		return status.Error(codes.FailedPrecondition, "serializable")
	})
	kv, stale := s.client(through(p)).Fenced(grant.Fence()), clientv3.OpGet(grant.Fence().Key, clientv3.WithSerializable())
	require.Len(t, must(kv.Do(s.ctx, stale)).Get().Kvs, 1)
	require.Len(t, must(kv.Txn(s.ctx).Then(stale).Commit()).Responses, 1)
	require.NoError(t, grant.Release(s.ctx))
	_, err := kv.Do(s.ctx, stale)
	require.ErrorIs(t, err, tidewater.ErrFenced)
}

// turnAwayPuts answers each put on the first connection with bare HTTP/2, and passes later
// connections to the node.
func (s *site) turnAwayPuts(answer func(framer *http2.Framer, stream uint32) error) (*tidewater.Client, *atomic.Int32) {
	listener, puts := must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Int32)
	s.Cleanup(func() { listener.Close() })
	serve := func(client net.Conn) (err error) {
		defer client.Close()
		framer := http2.NewFramer(client, client)
		framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		if _, err = io.ReadFull(client, make([]byte, len(http2.ClientPreface))); err == nil {
			err = framer.WriteSettings()
		}
		for err == nil {
			var frame http2.Frame
			frame, err = framer.ReadFrame()
			if request, ok := frame.(*http2.MetaHeadersFrame); ok && request.PseudoValue("path") == pb.KV_Put_FullMethodName {
				puts.Add(1)
				err = answer(framer, request.StreamID)
			}
		}
		return err
	}
	pass := func(client net.Conn) {
		defer client.Close()
		if node, err := net.Dial("tcp", cluster.Address(s.Endpoints()[0])); err == nil {
			defer node.Close()
			go io.Copy(client, node)
			_, _ = io.Copy(node, client)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if puts.Load() == 0 {
				go serve(client)
			} else {
				go pass(client)
			}
		}
	}()
	return s.client(tidewater.Config{Endpoints: []string{listener.Addr().String()}, FixedEndpoints: true}), puts
}

// HAProxy gives REFUSED_STREAM for a request that it has passed on.
func TestARefusedStreamIsNoProofThatAWriteWasNotApplied(t *testing.T) {
	s := start(t, 1)
	client, puts := s.turnAwayPuts(func(framer *http2.Framer, stream uint32) error {
		return framer.WriteRSTStream(stream, http2.ErrCodeRefusedStream)
	})
	_, err := client.Put(s.ctx, "key", "value")
	requireUnknown(t, err)
	require.EqualValues(t, 1, puts.Load())
}

func TestAWriteBeyondAGoawayIsSentAgain(t *testing.T) {
	s := start(t, 1)
	client, _ := s.turnAwayPuts(func(framer *http2.Framer, _ uint32) error { return framer.WriteGoAway(0, http2.ErrCodeNo, nil) })
	must(client.Put(s.ctx, "key", "value"))
	require.EqualValues(t, 1, s.list("key").Kvs[0].Version)
}
