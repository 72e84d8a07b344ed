package module

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"tidewater"
)

func TestDialOptionsAskForWatchesWithoutWaitingForEach(t *testing.T) {
	s := start(t, 1)
	p := s.proxy(forward)
	p.holdWatchReplies.Store(true)
	client, first := s.etcdClient(p.address), s.put("other", "")+1
	var watches []clientv3.WatchChan
	var revisions []int64
	for i := range 20 {
		revisions = append(revisions, s.put(fmt.Sprint("key", i), ""))
		watches = append(watches, client.Watch(s.ctx, fmt.Sprint("key", i), clientv3.WithRev(first)))
	}
	s.until("the node has all the requests", func() bool { return p.count("Watch") == 20 })
	for range 2 * 20 {
		receive(s, p.held).pass()
	}
	for i, watch := range watches {
		require.Equal(t, revisions[i], receive(s, watch).Events[0].Kv.ModRevision)
	}
}

// The node stops reading requests while the client does not read the events that they bring.
func TestDialOptionsCancelWatchesWhileThousandsAreBeingCreated(t *testing.T) {
	s := start(t, 1)
	client, first := s.etcdClient(s.Endpoints()...), s.put("other", "")+1
	var puts []clientv3.Op
	for i := range 4000 {
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("%01000d", i), strings.Repeat("v", 3000)))
	}
	for batch := range slices.Chunk(puts, 20) {
		s.insist(clientv3.OpTxn(nil, batch, nil))
	}
	replies := make(chan clientv3.WatchResponse, len(puts))
	for _, put := range puts {
		go func() {
			ctx, cancel := context.WithCancel(s.ctx)
			defer cancel()
			replies <- <-client.Watch(ctx, string(put.KeyBytes()), clientv3.WithRev(first))
		}()
	}
	for range puts {
		require.Len(t, receive(s, replies).Events, 1)
	}
}

// scriptedNode hands each stream of watches to the test, and answers any other call with nothing.
func (s *site) scriptedNode() (address string, streams <-chan grpc.ServerStream) {
	listener, opened := must(net.Listen("tcp", "127.0.0.1:0")), make(chan grpc.ServerStream, 10)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if method, _ := grpc.MethodFromServerStream(stream); method == pb.Watch_Watch_FullMethodName {
			opened <- stream
			<-stream.Context().Done()
		}
		return nil
	}))
	go server.Serve(listener)
	s.Cleanup(server.Stop)
	return listener.Addr().String(), opened
}

func (s *site) nextCreation(stream grpc.ServerStream) *pb.WatchCreateRequest {
	var request pb.WatchRequest
	require.NoError(s, stream.RecvMsg(&request))
	return request.GetCreateRequest()
}

func (s *site) say(stream grpc.ServerStream, reply *pb.WatchResponse) {
	reply.Header = &pb.ResponseHeader{Revision: 100}
	require.NoError(s, stream.SendMsg(reply))
}

func eventAt(revision int64) []*mvccpb.Event {
	return []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: revision}}}
}

func TestDialOptionsAskAgainInTurnIfAWatchIsNotCreatedAsConfirmed(t *testing.T) {
	for name, reply := range map[string]*pb.WatchResponse{
		"it is refused":      {Created: true, Canceled: true, WatchId: -1, CancelReason: "no right to that key"},
		"it gets another id": {Created: true, WatchId: 7},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			address, streams := s.scriptedNode()
			watch := s.etcdClient(address).Watch(s.ctx, "key", clientv3.WithRev(5))
			for _, isEarly := range []bool{true, false} {
				stream := receive(s, streams)
				creation := s.nextCreation(stream)
				require.EqualValues(t, 5, creation.StartRevision)
				require.Equal(t, isEarly, creation.WatchId != 0)
				if s.say(stream, reply); !isEarly && !reply.Canceled {
					s.say(stream, &pb.WatchResponse{WatchId: 7, Events: eventAt(6)})
				}
			}
			if first := receive(s, watch); reply.Canceled {
				require.ErrorContains(t, first.Err(), "no right to that key")
			} else {
				require.Len(t, first.Events, 1)
			}
		})
	}
}

func TestDialOptionsDropANoticeThatTheNodeWroteBeforeItHadAWatch(t *testing.T) {
	s := start(t, 1)
	address, streams := s.scriptedNode()
	watch := s.etcdClient(address).Watch(s.ctx, "key", clientv3.WithRev(5))
	stream := receive(s, streams)
	id := s.nextCreation(stream).WatchId
	s.say(stream, &pb.WatchResponse{WatchId: -1})
	s.say(stream, &pb.WatchResponse{WatchId: id, Created: true})
	s.say(stream, &pb.WatchResponse{WatchId: id, Events: eventAt(6)})
	s.say(stream, &pb.WatchResponse{WatchId: -1})
	require.Len(t, receive(s, watch).Events, 1)
	notice := receive(s, watch)
	require.True(t, notice.IsProgressNotify())
}

func TestDialOptionsConfirmNoWatchBetweenFragments(t *testing.T) {
	s := start(t, 1)
	address, streams := s.scriptedNode()
	watches := must(pb.NewWatchClient(s.etcdClient(address).ActiveConnection()).Watch(s.ctx))
	create := func() {
		creation := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 5}}
		require.NoError(t, watches.Send(&pb.WatchRequest{RequestUnion: creation}))
	}
	create()
	id, stream := must(watches.Recv()).WatchId, receive(s, streams)
	s.say(stream, &pb.WatchResponse{WatchId: s.nextCreation(stream).WatchId, Created: true})
	s.say(stream, &pb.WatchResponse{WatchId: id, Events: eventAt(6), Fragment: true})
	require.True(t, must(watches.Recv()).Fragment)
	create()
	s.say(stream, &pb.WatchResponse{WatchId: id, Events: eventAt(6)})
	require.Len(t, must(watches.Recv()).Events, 1)
	require.True(t, must(watches.Recv()).Created)
}

func TestOnlyPatientViewsAndWatchesUseAPatientStream(t *testing.T) {
	s := start(t, 1)
	keys := make(chan string, 100)
	p := s.proxy(forward, grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if info.FullMethod == pb.Watch_Watch_FullMethodName && len(metadata.ValueFromIncomingContext(stream.Context(), "tidewater-patient")) > 0 {
			stream = creationSpy{stream, keys}
		}
		return handle(server, stream)
	}))
	client, plan := s.client(through(p)), member("a", longTTL)
	plan.Follow, plan.Patient = append(plan.Follow, config), []tidewater.Range{config}
	instance := s.join(client, plan)
	after := s.put("/other", "")
	s.put("/config/a", "1")
	s.untilShown(instance.View(config), "/config/a=1")
	s.untilShown(instance.View(tidewater.Prefix("/peers/")), "/peers/a=a")
	s.put("/other", "")
	for _, err := range client.Watch(s.ctx, tidewater.Key("/other"), after) {
		require.NoError(t, err)
		break
	}
	for _, err := range client.WatchPatiently(s.ctx, tidewater.Key("/other"), after) {
		require.NoError(t, err)
		break
	}
	var patient []string
	for len(keys) > 0 {
		// A view's watch is created again if it begins past the store's revision.
		if key := <-keys; key != config.Key || len(patient) == 0 {
			patient = append(patient, key)
		}
	}
	require.Equal(t, []string{config.Key, "/other"}, patient)

	_, err := client.Join(s.ctx, tidewater.Plan{Patient: []tidewater.Range{config}})
	require.ErrorContains(t, err, "is not in Follow")
}

// creationSpy tells the key of each watch that is asked for.
type creationSpy struct {
	grpc.ServerStream
	keys chan<- string
}

func (s creationSpy) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	var request pb.WatchRequest
	if err == nil && proto.Unmarshal(must(proto.Marshal(message.(proto.Message))), &request) == nil && request.GetCreateRequest() != nil {
		s.keys <- string(request.GetCreateRequest().Key)
	}
	return err
}
