package front

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"tidewater/tests/internal/cluster"
)

const (
	lossyFleet = 90
	lossyTTL   = 10
	// A quarter of the packets: too few to end a session soon, and far more than a node may lose.
	lossyBelow = math.MaxUint32 / 4
)

// lossyPaths has the clients' kernels drop packets that come from some nodes.
type lossyPaths struct {
	mutex   sync.Mutex
	weak    map[string]bool
	sockets map[string][]*net.TCPConn
}

func (p *lossyPaths) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets[address] = append(p.sockets[address], conn.(*net.TCPConn))
	if p.weak[address] {
		err = dropSome(conn.(*net.TCPConn))
	}
	return conn, err
}

func (p *lossyPaths) weaken(nodes ...*cluster.Node) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range nodes {
		address := cluster.Address(node.ClientURL)
		p.weak[address] = true
		for _, socket := range p.sockets[address] {
			if failure := dropSome(socket); !errors.Is(failure, net.ErrClosed) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

func dropSome(socket *net.TCPConn) error {
	const randomNumber = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomNumber},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: lossyBelow, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxInt32},
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	unusable := raw.Control(func(descriptor uintptr) {
		filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	})
	return errors.Join(unusable, err)
}

// resident is one of etcd's unchanged clients, with a session and a watch.
type resident struct {
	// The members that last answered its renewal and sent it an event.
	renewedBy, toldBy atomic.Uint64
	renewals          atomic.Int64
	hasFailed         atomic.Bool
}

func (r *rig) settleResidents(paths *lossyPaths, count int, known ...*cluster.Node) (fleet []*resident) {
	for range count {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: cluster.Endpoints(known), Logger: zap.NewNop(),
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(paths.dial)},
		})
		r.must(err)
		r.t.Cleanup(func() { client.Close() })
		lease, err := client.Grant(r.ctx, lossyTTL)
		r.must(err)
		session, err := client.KeepAlive(r.ctx, lease.ID)
		r.must(err)
		one := &resident{}
		go func() {
			for renewal := range session {
				one.renewedBy.Store(renewal.MemberId)
				one.renewals.Add(1)
			}
			one.hasFailed.Store(true)
		}()
		go func() {
			for reply := range client.Watch(r.ctx, "news") {
				one.toldBy.Store(reply.Header.MemberId)
			}
			one.hasFailed.Store(true)
		}()
		fleet = append(fleet, one)
	}
	return fleet
}

// lossyRig has three voters, and news for the residents several times a second.
func lossyRig(t *testing.T) (*rig, *lossyPaths) {
	r := newRig(t, cluster.Config{Size: 3})
	leader, _ := r.roles()
	writer := r.client(leader)
	go func() {
		for ; r.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			_, _ = writer.Put(r.ctx, "news", "") // The residents' side is judged.
		}
	}()
	return r, &lossyPaths{weak: map[string]bool{}, sockets: map[string][]*net.TCPConn{}}
}

func (r *rig) takesClients(node *cluster.Node) bool {
	status, _ := r.fetch(r.web(1), node.ClientURL+"/readyz/takes_clients", "")
	return status == http.StatusOK
}

func (r *rig) awaitRenewals(fleet []*resident, more int64) {
	var before []int64
	for _, one := range fleet {
		before = append(before, one.renewals.Load())
	}
	for i, one := range fleet {
		r.await("renewals", func() bool { return one.hasFailed.Load() || one.renewals.Load() >= before[i]+more })
		require.False(r.t, one.hasFailed.Load(), "a session or a watch ended")
	}
}

// knock returns how a node answers a client that only asks whether it is alive.
func (r *rig) knock(node *cluster.Node) error {
	conn, err := net.Dial("tcp", cluster.Address(node.ClientURL))
	r.must(err)
	defer conn.Close()
	r.must(conn.(*net.TCPConn).CloseWrite())
	_, err = conn.Read(make([]byte, 1))
	return err
}

func TestNodeThatLosesPacketsStopsButServesThoseWithNoOtherNode(t *testing.T) {
	r, paths := lossyRig(t)
	leader, followers := r.roles()
	weak := followers[0]
	status, err := r.client(weak).Status(r.ctx, weak.ClientURL)
	r.must(err)
	id := status.Header.MemberId
	fleet := r.settleResidents(paths, lossyFleet, r.Nodes()...)
	sound := &lossyPaths{sockets: map[string][]*net.TCPConn{}}
	loners := r.settleResidents(sound, 2, weak)
	isUsed := func() (renews, tells bool) {
		for _, one := range fleet {
			renews, tells = renews || one.renewedBy.Load() == id, tells || one.toldBy.Load() == id
		}
		return renews, tells
	}
	r.await("the node to have clients", func() bool { renews, tells := isUsed(); return renews && tells })

	r.must(paths.weaken(weak))
	r.await("the node to stop", func() bool { return !r.takesClients(weak) })
	require.Error(t, weak.Ready())
	r.await("a knock to be passed on", func() bool { return errors.Is(r.knock(weak), syscall.ECONNRESET) })
	require.ErrorIs(t, r.knock(leader), io.EOF)
	r.put(r.client(weak), "newcomer", "")
	r.await("its clients to leave", func() bool { renews, tells := isUsed(); return !renews && !tells })
	r.awaitRenewals(append(fleet, loners...), 2)
	for _, node := range cluster.Except(r.Nodes(), weak) {
		r.must(node.Ready())
	}
}

func TestNoNodeStopsWhenAllLosePackets(t *testing.T) {
	r, paths := lossyRig(t)
	r.settleResidents(paths, lossyFleet, r.Nodes()...)
	r.must(paths.weaken(r.Nodes()...))
	sum := func(metric string) (all float64) {
		for _, node := range r.Nodes() {
			value, err := node.Metric(metric)
			r.must(err)
			all += value
		}
		return all
	}
	r.await("every node to ask to stop", func() bool { return sum("tidewater_loses_packets") == 3 })
	r.await("no node to be stopped", func() bool { return sum("tidewater_stopped") == 0 })
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(poll) {
		for _, node := range r.Nodes() {
			require.True(t, r.takesClients(node), fmt.Sprint(node, " stopped"))
		}
	}
}

// starve takes most of a node's time away, in slices shorter than a heartbeat of 300 ms. That delays
// its calls far more than a busy machine does the other nodes'.
func starve(node *cluster.Node) (end func()) {
	ending, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for {
			node.Pause()
			time.Sleep(200 * time.Millisecond)
			node.Resume()
			select {
			case <-ending:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	return sync.OnceFunc(func() { close(ending); <-ended })
}

func TestStarvedNodeLeavesNewcomersToTheOthersButServesThoseWithNoOtherNode(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 3, Flags: []string{"--heartbeat-interval=300", "--election-timeout=3000"}})
	leader, followers := r.roles()
	starved := followers[0]
	memberOf := func(client *clientv3.Client) uint64 {
		reply, err := client.Get(r.ctx, "key")
		r.must(err)
		return reply.Header.MemberId
	}
	// A starved node can outlast a scrape's patience, which meets no condition.
	metric := func(name string) float64 {
		value, err := starved.Metric("tidewater_" + name)
		if err != nil {
			return math.NaN()
		}
		return value
	}
	// It has been greeted by both nodes, and has made no call.
	early := r.client(leader, starved)
	early.ActiveConnection().Connect()
	id := memberOf(r.client(starved))
	r.await("both clients to have had their turns", func() bool {
		return metric("connections") >= 3 && metric("connections_waiting")+metric("connections_starting") == 0
	})

	end := starve(starved)
	defer end()
	r.await("the node to defer", func() bool { return metric("deference_seconds") > 1.7 })
	require.ErrorIs(t, r.knock(starved), syscall.ECONNRESET)
	require.True(t, r.takesClients(starved))
	newcomer := r.client(leader, starved)
	for _, client := range []*clientv3.Client{newcomer, early} {
		for range 4 {
			require.NotEqual(t, id, memberOf(client))
		}
	}

	// These know no other node. One only watches, one has several calls open, and one calls only later.
	late := r.client(starved)
	late.ActiveConnection().Connect()
	busy, watcher := r.client(starved), r.client(starved)
	var loners errgroup.Group
	for range 4 {
		loners.Go(func() error { _, err := busy.Get(r.ctx, "key"); return err })
	}
	require.True(t, (<-watcher.Watch(r.ctx, "key", clientv3.WithCreatedNotify())).Created)
	r.must(loners.Wait())
	require.Equal(t, id, memberOf(r.client(starved)))
	require.Equal(t, id, memberOf(late))
	r.await("the node still to defer", func() bool { return metric("deference_seconds") > 0 })

	end()
	r.await("the node to take clients again", func() bool { return errors.Is(r.knock(starved), io.EOF) })
}

// A client that dies with no call open is sent nothing, so only TCP's probes can find it.
func TestKernelProbesAnIdleClient(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	conn, err := net.Dial("tcp4", cluster.Address(r.first.ClientURL))
	r.must(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET /health HTTP/1.1\r\nHost: node\r\n\r\n")
	r.must(err)
	// The node's end of the connection, with timer 2 running.
	isProbed := regexp.MustCompile(fmt.Sprintf(`:%04X \w+:%04X 01 \S+ 02:`,
		conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port))
	r.await("the keep-alive timer", func() bool {
		sockets, err := os.ReadFile("/proc/net/tcp")
		return err == nil && isProbed.Match(sockets)
	})
}
