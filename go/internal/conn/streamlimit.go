package conn

import (
	"context"
	"encoding/binary"
	"math"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

// Rank says how many of a connection's streams a lasting stream must leave to others.
type Rank int64

const (
	// Vital is for renewals, and the watches that sessions and views share.
	Vital Rank = 1
	// Optional is for a stream that the program has asked for.
	Optional Rank = 2

	// Each rank leaves another eighth of the streams, up to this many.
	sparedShare, mostSpared = 8, 8

	// These are HTTP/2's.
	frameHeadBytes, settingBytes = 9, 6
	maxConcurrentStreams         = 3
)

var errNoStream = status.Error(codes.ResourceExhausted, "the connection has no stream to spare: open fewer watches, or raise the proxy's limit")

// streamLimit keeps the streams that never end from taking the last that the peer allows, since gRPC
// would queue every later call behind them for good.
type streamLimit struct {
	mu      sync.Mutex
	allowed int64
	taken   int64
}

func newStreamLimit() *streamLimit { return &streamLimit{allowed: math.MaxInt64} }

// take returns nil if there is none to spare.
func (l *streamLimit) take(rank Rank) (release func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken >= l.allowed-int64(rank)*min(l.allowed/sparedShare, mostSpared) {
		return nil
	}
	l.taken++
	return sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.taken--
	})
}

func (l *streamLimit) readSettings(payload []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for setting := range slices.Chunk(payload, settingBytes) {
		if len(setting) == settingBytes && binary.BigEndian.Uint16(setting) == maxConcurrentStreams {
			l.allowed = int64(binary.BigEndian.Uint32(setting[2:]))
		}
	}
}

// overhearing reads the limit from the peer's greeting, since gRPC keeps it to itself.
type overhearing struct {
	credentials.TransportCredentials
	limit *streamLimit
}

func (o overhearing) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	plain, info, err := o.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	return &overheard{Conn: plain, limit: o.limit}, info, nil
}

type overheard struct {
	net.Conn
	// limit is nil once the first frame has been read.
	limit *streamLimit
	frame []byte
}

func (o *overheard) Read(into []byte) (int, error) {
	n, err := o.Conn.Read(into)
	if o.limit == nil {
		return n, err
	}
	if o.frame = append(o.frame, into[:n]...); len(o.frame) >= frameHeadBytes {
		if end := frameHeadBytes + int(binary.BigEndian.Uint32(o.frame)>>8); len(o.frame) >= end {
			o.limit.readSettings(o.frame[frameHeadBytes:end])
			o.limit, o.frame = nil, nil
		}
	}
	return n, err
}
