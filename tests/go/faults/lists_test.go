package faults

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// The tests here ask for more lists than a node's link or its workers can finish at once.

// lister is one connection that repeats no call, and can lose packets.
type lister struct {
	pb.KVClient
	channel *grpc.ClientConn
	socket  atomic.Pointer[net.TCPConn]
	dialer  net.Dialer
}

// listers dial at their first call.
func listers(t *testing.T, node *cluster.Node, count int) (all []*lister) {
	for range count {
		l := new(lister)
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := l.dialer.DialContext(ctx, "tcp", address)
			if err == nil {
				l.socket.Store(socket.(*net.TCPConn))
			}
			return socket, err
		}
		channel, err := grpc.NewClient(cluster.Address(node.ClientURL),
			grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() { _ = channel.Close() })
		l.KVClient, l.channel = pb.NewKVClient(channel), channel
		all = append(all, l)
	}
	return all
}

// admittedListers have made a call, so no window on starts holds them back any more.
func admittedListers(t *testing.T, node *cluster.Node, count int) []*lister {
	all := listers(t, node, count)
	require.NoError(t, each(count, count, func(i int) error {
		_, err := all[i].Range(t.Context(), &pb.RangeRequest{Key: []byte("absent")})
		return err
	}))
	return all
}

// losePacketsOver makes the client's kernel drop every packet of more than so many bytes.
func (l *lister) losePacketsOver(bytes uint32) error {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: bytes, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: anyPacket},
	}
	raw, err := l.socket.Load().SyscallConn()
	if err != nil {
		return err
	}
	unusable := raw.Control(func(socket uintptr) {
		filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
		err = unix.SetsockoptSockFprog(int(socket), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	})
	return errors.Join(unusable, err)
}

const shortPacket, anyPacket = 1000, 1 << 30

func bulkList() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(bulk), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(bulk))}
}

// slowList has a short reply, for which a worker must look at every key.
func slowList() *pb.RangeRequest {
	list := bulkList()
	list.Limit, list.SortTarget, list.SortOrder = 1, pb.RangeRequest_VALUE, pb.RangeRequest_DESCEND
	return list
}

// stocked starts voters with one core each, and returns one that has so many bulk keys.
func stocked(t *testing.T, voters, keys, valueBytes int) (*cluster.Cluster, *cluster.Node) {
	const batch = 100
	c := cluster.StartT(t, cluster.Config{Size: voters, Dir: keptDir(t), Prepare: (*cluster.Node).Confine})
	client, value := cluster.DialT(t, c.Endpoints()...), strings.Repeat("v", valueBytes)
	require.NoError(t, each(keys/batch, 8, func(i int) error {
		var puts []clientv3.Op
		for key := range batch {
			puts = append(puts, clientv3.OpPut(bulkKey(i*batch+key), value))
		}
		_, err := client.Txn(t.Context()).Then(puts...).Commit()
		return err
	}))
	return c, c.Nodes()[0]
}

func TestFullLinkCarriesFewListsAtATimeAndRefusesThoseThatWouldBeLate(t *testing.T) {
	const crowd = 40
	c, node := stocked(t, 3, 1000, 2000)
	clients := admittedListers(t, node, 1+crowd)
	fillLink(t, c, node)
	var lists errgroup.Group
	for _, client := range clients[1:] {
		require.NoError(t, client.losePacketsOver(shortPacket))
		lists.Go(func() error {
			_, err := client.Range(t.Context(), bulkList())
			return err
		})
	}
	awaitMetric(t, node, "tidewater_long_replies_waiting", crowd/2)

	ctx, cancel := context.WithTimeout(t.Context(), callDeadline)
	defer cancel()
	var trailer metadata.MD
	_, err := clients[0].Range(ctx, bulkList(), grpc.Trailer(&trailer))
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
	require.NotEmpty(t, trailer.Get("grpc-retry-pushback-ms"))

	for _, client := range clients[1:] {
		require.NoError(t, client.losePacketsOver(anyPacket))
	}
	require.NoError(t, lists.Wait(), "a call with no deadline must only be delayed")
}

func TestClientsOnASlowPathKeepNoOtherFromListing(t *testing.T) {
	const far = 40
	_, node := stocked(t, 1, 1000, 2000)
	ctx, cancel := trial.Deadline()
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for i, client := range admittedListers(t, node, far) {
		require.NoError(t, client.losePacketsOver(shortPacket))
		calls.Go(func() {
			// Each keeps its place for as long as it may, and they do not all give up together.
			for patience := time.Second + time.Duration(i)*200*time.Millisecond; ctx.Err() == nil; {
				try, giveUp := context.WithTimeout(ctx, patience)
				_, _ = client.Range(try, bulkList())
				giveUp()
			}
		})
	}
	awaitMetric(t, node, "tidewater_long_replies_waiting", far/2)

	for i := range byte(10) {
		near := listers(t, node, 1)[0]
		near.dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 100+i)}
		_, err := near.Range(ctx, bulkList())
		require.NoError(t, err)
	}
}

func TestFullLinkIsNotKeptForClientsThatStopReading(t *testing.T) {
	c, node := stocked(t, 3, 1000, 2000)
	clients := admittedListers(t, node, 100)
	fillLink(t, c, node)
	ctx, cancel := trial.Deadline()
	defer cancel()
	require.NoError(t, each(len(clients), len(clients), func(i int) error {
		stream, err := clients[i].channel.NewStream(ctx, &grpc.StreamDesc{}, "/etcdserverpb.KV/Range")
		if err != nil {
			return err
		}
		if err := stream.SendMsg(bulkList()); err != nil {
			return err
		}
		// The headers leave with the first part of the reply.
		_, err = stream.Header()
		return errors.Join(err, ctx.Err())
	}))
}

func TestFullLinkThatLosesPacketsStartsOneClientAtATime(t *testing.T) {
	c, node := stocked(t, 3, 100, 4*shortPacket)
	fillLink(t, c, node)
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for _, client := range listers(t, node, 200) {
		calls.Go(func() {
			// This call needs no admission.
			_, err := pb.NewMaintenanceClient(client.channel).Status(ctx, &pb.StatusRequest{})
			if err == nil && client.losePacketsOver(shortPacket) == nil {
				_, _ = client.Range(ctx, &pb.RangeRequest{Key: []byte(bulkKey(0))}) // Its reply never arrives.
			}
		})
	}
	require.Eventually(t, func() bool {
		window, _ := node.Metric("tidewater_start_window")
		return window == 1
	}, trial.Patience, pause, "the window stayed open")
	cancel()
	awaitMetric(t, node, "tidewater_start_window", 2)
}

func TestListsThatWaitForAWorkerAreNotAllLate(t *testing.T) {
	const samples, overload = 20, 12
	_, node := stocked(t, 1, 200_000, 100)
	cpuTime := func() time.Duration {
		used, err := node.CPUTime()
		require.NoError(t, err)
		return used
	}
	first, began, atFirst := admittedListers(t, node, 1)[0], time.Now(), cpuTime()
	for range samples {
		_, err := first.Range(t.Context(), slowList())
		require.NoError(t, err)
	}
	work, sampled := time.Since(began)/samples, cpuTime()
	deadline := max(time.Second, 20*work)
	fleet := admittedListers(t, node, overload*int(deadline/work))

	ctx, cancel := context.WithTimeout(t.Context(), 4*trial.Patience)
	defer cancel()
	began = time.Now()
	require.NoError(t, each(len(fleet), len(fleet), func(i int) error {
		// The deadlines stay evenly spaced, so that no gap between them lets a late list through.
		due := began.Add(deadline * time.Duration(i) / time.Duration(len(fleet)))
		for load.Sleep(ctx, time.Until(due)) {
			due = due.Add(deadline)
			attempt, cancel := context.WithDeadline(ctx, due)
			_, err := fleet[i].Range(attempt, slowList())
			cancel()
			if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded {
				return err
			}
		}
		return ctx.Err()
	}))
	listsDone := samples * float64(cpuTime()-sampled) / float64(sampled-atFirst)
	t.Logf("%d lists took the CPU of %.0f", len(fleet), listsDone)
	require.Less(t, listsDone, 3*float64(len(fleet)), "most lists were finished for nobody")
}

// One that did would keep every value that is replaced while it waits.
func TestListThatWaitsForAWorkerHoldsNoSnapshot(t *testing.T) {
	const lists = 1000
	_, node := stocked(t, 1, 200_000, 100)
	client := listers(t, node, 1)[0]
	revisions := make(chan int64, lists)
	for range lists {
		go func() {
			list := slowList()
			list.Serializable = true
			reply, _ := client.Range(t.Context(), list) // A failure counts as revision 0.
			revisions <- reply.GetHeader().GetRevision()
		}()
	}
	awaitMetric(t, node, `grpc_server_started_total{grpc_method="Range",grpc_service="etcdserverpb.KV",grpc_type="unary"}`, lists)
	<-revisions
	put, err := client.Put(t.Context(), &pb.PutRequest{Key: []byte("later")})
	require.NoError(t, err)
	later := 0
	for range lists - 1 {
		if <-revisions == put.Header.Revision {
			if later++; later > lists/20 {
				return
			}
		}
	}
	t.Fatal("the lists show the store as it was when they came")
}

// If all began, they would share the connection, and none would be refused while it could still be repeated.
func TestBackedUpConnectionCarriesFewListsAtATime(t *testing.T) {
	_, node := stocked(t, 1, 1000, 2000)
	client := admittedListers(t, node, 1)[0]
	require.NoError(t, client.losePacketsOver(shortPacket))
	ctx, cancel := context.WithTimeout(t.Context(), 2*callDeadline)
	defer cancel()
	for range 12 {
		go func() { _, _ = client.Range(ctx, bulkList()) }() // No reply arrives.
	}
	awaitMetric(t, node, `grpc_server_handled_total{grpc_code="Unavailable",grpc_method="Range",grpc_service="etcdserverpb.KV",grpc_type="unary"}`, 1)
}
