package front

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"tidewater/tests/internal/cluster"
)

func podKey(number int) string { return fmt.Sprintf("pods/%06d", number) }

// putPods gives each of so many keys a value of 100 KB, made of one letter.
func (r *rig) putPods(client *clientv3.Client, count int, letter string) (revision int64) {
	value := strings.Repeat(letter, 100_000)
	atOnce(8, func(first int) {
		for number := first; number < count; number += 8 {
			_, err := client.Put(r.ctx, podKey(number), value)
			assert.NoError(r.t, err)
		}
	})()
	return r.put(client, "mark", letter)
}

// Each list is at a revision of its own, so together they are owed 400 MB that the store has replaced.
func TestStreamedListsFinishThoughEveryValueIsReplacedAndCompacted(t *testing.T) {
	const pods, letters = 1000, "abcd"
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	var finishers []func()
	for _, letter := range strings.Split(letters, "") {
		revision := r.putPods(client, pods, letter)
		request := &pb.RangeRequest{Key: []byte("pods/"), RangeEnd: []byte("pods0")}
		stream, err := pb.NewKVClient(r.connect(r.first, smallWindow)).RangeStream(r.ctx, request)
		r.must(err)
		chunk, err := stream.Recv()
		r.must(err)
		finishers = append(finishers, func() {
			seen, value, last := 0, strings.Repeat(letter, 100_000), chunk
			for ; err == nil; chunk, err = stream.Recv() {
				for _, kv := range chunk.RangeResponse.Kvs {
					require.True(t, string(kv.Key) == podKey(seen) && string(kv.Value) == value, "%s", kv.Key)
					seen++
				}
				last = chunk
			}
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, [3]int64{pods, pods, revision}, [3]int64{int64(seen), last.RangeResponse.Count, last.RangeResponse.Header.Revision})
		})
	}
	_, err := client.Delete(r.ctx, "pods/", clientv3.WithPrefix())
	r.must(err)
	_, err = client.Compact(r.ctx, r.putPods(client, 10, "z"))
	r.must(err)
	// Longer than a node takes to count what its replies keep alive.
	time.Sleep(2500 * time.Millisecond)
	for _, finish := range finishers {
		finish()
	}
}

// pacedReader takes the events of pods at so many bytes a second, and notes how far it has come.
func (r *rig) pacedReader(ctx context.Context, conn *grpc.ClientConn, bytesASecond float64) *atomic.Int64 {
	stream, _ := r.watchRaw(conn, &pb.WatchCreateRequest{Key: []byte("pods/"), RangeEnd: []byte("pods0")})
	var reached atomic.Int64
	go func() {
		for ctx.Err() == nil {
			reply, err := stream.Recv()
			if err != nil {
				return
			}
			for _, event := range reply.Events {
				time.Sleep(time.Duration(float64(len(event.Kv.Value)) / bytesASecond * float64(time.Second)))
				reached.Store(event.Kv.ModRevision)
			}
		}
	}()
	return &reached
}

// flood makes puts of 100 KB from several writers, which pause after each.
func (r *rig) flood(conn *grpc.ClientConn, puts int, each func(revision int64)) {
	const writers = 8
	kv, value := pb.NewKVClient(conn), []byte(strings.Repeat("v", 100_000))
	atOnce(writers, func(writer int) {
		for range puts / writers {
			reply, err := kv.Put(r.ctx, &pb.PutRequest{Key: []byte(podKey(writer)), Value: value})
			if !assert.NoError(r.t, err) {
				return
			}
			each(reply.Header.Revision)
			time.Sleep(10 * time.Millisecond)
		}
	})()
}

func TestWritersAreSlowedOnlyForFastReadersThatFallBehind(t *testing.T) {
	const fast, slow = 20e6, 0.5e6
	for name, it := range map[string]struct {
		readers      []float64
		readerWrites bool
		isSlowed     bool
	}{
		"two fast readers":               {readers: []float64{fast, fast}, isSlowed: true},
		"a fast reader that also writes": {readers: []float64{fast}, readerWrites: true, isSlowed: true},
		"one fast reader and slow ones":  {readers: []float64{fast, slow, slow, slow}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSerialRig(t, cluster.Config{Size: 1})
			writer := r.connect(r.first, smallWindow)
			var reached []*atomic.Int64
			for _, rate := range it.readers {
				conn := writer
				if !it.readerWrites {
					conn = r.connect(r.first, smallWindow)
				}
				reached = append(reached, r.pacedReader(r.ctx, conn, rate))
			}
			// Up to 80 MB/s is offered, all of a sudden.
			var behind atomic.Int64
			r.flood(writer, 800, func(revision int64) {
				behind.Store(max(behind.Load(), revision-reached[0].Load()))
				if !it.isSlowed && revision%20 == 0 {
					limit, err := r.first.Metric("tidewater_write_rate_limit_bytes")
					assert.True(t, err == nil && limit == 0, "writes are limited to %v: %v", limit, err)
				}
			})
			t.Logf("the first reader was up to %d puts behind", behind.Load())
			if it.isSlowed {
				require.Less(t, behind.Load(), int64(300))
			}
		})
	}
}

// owedMuch opens two streams that each take 5 MB a second, and are owed 400 MB by one put.
func (s *secured) owedMuch(reader context.Context) (taken *atomic.Int64) {
	const watches, valueBytes = 4000, 100_000
	taken = new(atomic.Int64)
	var streams []pb.Watch_WatchClient
	for range 2 {
		stream, err := pb.NewWatchClient(s.connect(s.first, smallWindow)).Watch(reader)
		s.must(err)
		streams = append(streams, stream)
	}
	// In turn, since a stream counts as having kept up only for 8 s after it was last seen to.
	for i := range watches * len(streams) {
		s.must(watchOn(streams[i%len(streams)]))
	}
	for _, stream := range streams {
		go func() {
			for reply, err := stream.Recv(); err == nil; reply, err = stream.Recv() {
				taken.Add(int64(len(reply.Events) * valueBytes))
				time.Sleep(time.Duration(len(reply.Events)) * valueBytes * time.Second / 5e6)
			}
		}()
	}
	_, err := pb.NewKVClient(s.connect(s.first)).Put(s.root, &pb.PutRequest{Key: []byte("line-key"), Value: noise(valueBytes)})
	s.must(err)
	return taken
}

func (r *rig) areWritesLimited() bool {
	limit, err := r.first.Metric("tidewater_write_rate_limit_bytes")
	assert.NoError(r.t, err)
	return limit > 0
}

func TestTenantsWatchesSlowNobodyElse(t *testing.T) {
	s := newSecured(t, 1)
	taken := s.owedMuch(s.app)
	s.await("the readers", func() bool { return !assert.False(t, s.areWritesLimited()) || taken.Load() > 30e6 })
}

func TestWritersAreNotSlowedForLongByReadersThatStayBehind(t *testing.T) {
	s := newSecured(t, 1)
	taken := s.owedMuch(s.root)
	s.await("a limit", s.areWritesLimited)
	s.await("the readers", func() bool { return taken.Load() > 120e6 })
	require.False(t, s.areWritesLimited())
}

// windowSpy notes the window that a Go client announces as it measures the link.
type windowSpy struct {
	net.Conn
	window *atomic.Uint32
}

func (s windowSpy) Write(frames []byte) (int, error) {
	const initialWindowSetting = "\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04"
	if _, size, found := bytes.Cut(frames, []byte(initialWindowSetting)); found && len(size) >= 4 {
		s.window.Store(binary.BigEndian.Uint32(size))
	}
	return s.Conn.Write(frames)
}

// The window must cover the time that a busy client takes to reopen it, though this one is quick.
func TestGoClientOpensAWideWindowForASteadyWatch(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	var window atomic.Uint32
	conn := r.connect(r.first, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return windowSpy{conn, &window}, err
	}))
	r.pacedReader(r.ctx, conn, 1e12)
	client, value, began := r.client(r.first), strings.Repeat("v", 50_000), time.Now()
	const puts = 400
	for range puts {
		r.put(client, podKey(0), value)
	}
	covered := time.Since(began) * time.Duration(window.Load()) / time.Duration(puts*len(value))
	t.Logf("a window of %d bytes covers %v", window.Load(), covered)
	require.True(t, covered > 100*time.Millisecond || window.Load() >= 8<<20)
}

// The watches of a leader that dies come back to the others while those elect the next.
func TestWatchThatRequiresALeaderOutlastsAnElection(t *testing.T) {
	r := newSerialRig(t, cluster.Config{Size: 3})
	leader, followers := r.roles()
	watcher := pb.NewWatchClient(r.connect(followers[0]))
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(r.ctx))
	defer cancel()
	open := func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := watcher.Watch(ctx)
		if err == nil {
			stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}})
			_, err = stream.Recv()
		}
		return err
	}
	r.must(open())
	// A round trip between the survivors makes the election long enough to be met.
	r.Delay(10*time.Millisecond, followers...)
	wait := atOnce(2, func(int) {
		for ctx.Err() == nil {
			if err := open(); ctx.Err() == nil && !assert.NoError(t, err) {
				return
			}
		}
	})
	leader.Kill()
	r.put(r.client(followers...), "key", "value")
	cancel()
	wait()
}
