package module

import (
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"tidewater"
	"tidewater/naming"
)

// backends has the id of the gRPC server at each address.
type backends map[string]string

// add starts a server, and returns the plan that registers it.
func (b backends) add(s *site, id string, record tidewater.Record) tidewater.Plan {
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go server.Serve(listener)
	s.Cleanup(server.Stop)
	record.Address, record.Port = "127.0.0.1", uint16(listener.Addr().(*net.TCPAddr).Port)
	b[record.Endpoint()] = id
	return tidewater.Plan{TTL: time.Minute, Services: []tidewater.ServiceInstance{{Service: "pay", ID: id, Record: record}}}
}

// caller makes 400 calls, and counts those that each id answered.
type caller func() map[string]int

func (b backends) dial(s *site, client *tidewater.Client, target string) caller {
	conn := must(grpc.NewClient(target, grpc.WithResolvers(naming.NewBuilder(client)), grpc.WithTransportCredentials(insecure.NewCredentials())))
	s.Cleanup(func() { conn.Close() })
	return func() map[string]int {
		counts := map[string]int{}
		for range 400 {
			var backend peer.Peer
			if _, err := grpc_health_v1.NewHealthClient(conn).Check(s.ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.Peer(&backend)); err == nil {
				counts[b[backend.Addr.String()]]++
			}
		}
		return counts
	}
}

func (s *site) untilCalled(call caller, ids ...string) {
	s.Helper()
	s.until("calls go to "+strings.Join(ids, ","), func() bool { return slices.Equal(ids, slices.Sorted(maps.Keys(call()))) })
}

// drain writes what "tidewater drain" does.
func (s *site) drain(id string) {
	s.insist(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("/drains/pay/"+id, "deploy"), clientv3.OpDelete("/services/pay/" + id)}, nil))
}

func TestTheResolverChoosesByRecordAndSkipsABadOne(t *testing.T) {
	s, servers := start(t, 1), backends{}
	book, log := s.newLog()
	s.put("/services/pay/junk", `{"address": 7}`)
	s.join(s.admin, servers.add(s, "a", tidewater.Record{Site: "east", Weight: 9, Tags: []string{"v1", "tls"}}))
	s.join(s.admin, servers.add(s, "b", tidewater.Record{Site: "east", Tags: []string{"v2", "tls"}}))
	s.join(s.admin, servers.add(s, "c", tidewater.Record{Site: "west", Tags: []string{"v2"}}))

	s.untilCalled(servers.dial(s, s.client(tidewater.Config{Logger: log}), "tidewater:///pay"), "a", "b", "c")
	require.Equal(t, 1, strings.Count(book.String(), "/services/pay/junk"))
	s.untilCalled(servers.dial(s, s.admin, "tidewater:///pay?tag=v2&tag=tls"), "b")
	east := servers.dial(s, s.admin, "tidewater:///pay?site=east&weighted")
	s.untilCalled(east, "a", "b")
	// The mean is 360 with weights and 200 without. The limit is ten standard deviations from each.
	require.Greater(t, east()["a"], 300)
	require.Empty(t, servers.dial(s, s.admin, "tidewater:///pay?tags=v2")())
}

func TestADrainOutlastsARestartAndTheResolverDoesNotHoldTheInstance(t *testing.T) {
	s, servers := start(t, 1), backends{}
	plan := servers.add(s, "a", tidewater.Record{})
	first := s.join(s.admin, plan)
	s.join(s.admin, servers.add(s, "b", tidewater.Record{}))
	call := servers.dial(s, s.admin, "tidewater:///pay")
	s.untilCalled(call, "a", "b")
	s.drain("a")
	s.untilCalled(call, "b")
	s.drain("b")
	s.untilCalled(call)

	require.NoError(t, first.Leave(s.ctx, nil))
	second := s.join(s.admin, plan)
	require.Equal(t, tidewater.Unlisted, second.Registration())
	require.Zero(t, s.list("/services/").Count)
	instances, skipped := tidewater.ReadCatalog("pay", s.list("/").Kvs)
	require.Empty(t, skipped)
	require.Equal(t, []any{2, tidewater.Drained, "deploy"}, []any{len(instances), instances[0].State, instances[0].Reason})

	s.delete("/drains/")
	s.untilCalled(call, "a", "b")
	s.until("it knows that it is listed", func() bool { return second.Registration() == tidewater.Listed })
}

func TestADrainEndsTheHoldOfAnInstanceThatHasNoRecordLeft(t *testing.T) {
	s, servers := start(t, 1), backends{}
	instance := s.join(s.admin, servers.add(s, "a", tidewater.Record{}))
	call := servers.dial(s, s.admin, "tidewater:///pay")
	s.untilCalled(call, "a")
	require.NoError(t, instance.Leave(s.ctx, nil))
	s.untilCalled(call, "a")
	s.drain("a")
	s.untilCalled(call)
}

func TestAReplacedInstanceLeavesTheListingToWhoeverHasTheRecord(t *testing.T) {
	s, servers := start(t, 1), backends{}
	older, plan := s.join(s.admin, servers.add(s, "a", tidewater.Record{})), servers.add(s, "a", tidewater.Record{})
	newer := s.join(s.admin, plan)
	for range 20 {
		s.until("each knows its state", func() bool {
			return older.Registration() == tidewater.Replaced && newer.Registration() == tidewater.Listed
		})
		s.delete("/services/")
		s.until("it is listed again", func() bool { return s.list("/services/").Count == 1 })
		require.Equal(t, plan.Services[0].Endpoint(), string(s.list("/services/").Kvs[0].Value))
	}
}
