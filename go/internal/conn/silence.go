package conn

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"tidewater/internal/clock"
)

// An HTTP proxy sends each stream to a node of its own. So the connection is lively while one
// stream sits on a node that has lost power, and only a question on that very stream shows it.
//
// A direct connection is probed as a whole. There a slow answer usually means load, which asking
// again would add to, so the patience is long, and serves only for a proxy that does not show itself.
const (
	proxiedPatience   = time.Second
	directTimesAsLong = 30
	// Patience grows with each silence in a row, so that an answer which is only slow gets through.
	patienceGrowth = 1.5
	mostGrowths    = 15
)

var errSilentStream = errors.New("a request went unanswered")

// IsSilence reports whether a stream ended because the client gave up waiting for an answer on it.
func IsSilence(err error) bool {
	var failed *failure
	return errors.As(err, &failed) && failed.err == errSilentStream
}

func (l *Link) noteHeader(header metadata.MD) {
	if l.isTrusted.Load() {
		l.router.generation.learnFrom(header)
	}
	if len(header.Get("server"))+len(header.Get("via")) > 0 {
		l.router.proxies.Store(l.address, true)
		l.isProxied.Store(true)
	}
}

// noteReply is for any that is not an error.
func (l *Link) noteReply(reply any) {
	var cluster uint64
	if headed, ok := reply.(interface{ GetHeader() *pb.ResponseHeader }); ok {
		cluster = headed.GetHeader().GetClusterId()
	}
	l.NoteAnswer(cluster)
}

// NoteAnswer is for a request that has succeeded. The cluster is zero if the answer names none.
func (l *Link) NoteAnswer(cluster uint64) {
	if !l.isTrusted.Load() {
		return
	}
	if l.noteSuccess(); cluster != 0 && l.Usable() {
		l.router.cluster.Store(cluster)
	}
}

// MayBeProxied is also true if an earlier link to the same address was.
func (l *Link) MayBeProxied() bool {
	_, was := l.router.proxies.Load(l.address)
	return was
}

// IsProxied reports whether the replies have shown an HTTP proxy.
func (l *Link) IsProxied() bool { return l.isProxied.Load() }

// NoteRenewing is for one that is about to be sent.
func (l *Link) NoteRenewing() {
	if l.Renewing.IsAwaited() {
		l.Gather()
		l.Renewing.Fire()
	}
}

// NoteRenewal is for one that has been answered.
func (l *Link) NoteRenewal(sent clock.Moment) { l.renewed.Raise(sent) }

// HasOvertaken reports whether a proxy has answered a renewal that was sent after since. Then an older
// one is late only because of the node that its stream was sent to.
func (l *Link) HasOvertaken(since clock.Moment) bool {
	return l.isProxied.Load() && l.renewed.Load() > since
}

// More repeats than this could fill a thin link, and keep the renewals waiting.
const mostBlindRepeats = 8

// AdmitRepeat reports whether a read that is late may be repeated. Unless it has been overtaken, it may
// only be waiting behind the client's own traffic. The repeat counts until ctx ends.
func (l *Link) AdmitRepeat(ctx context.Context, sent clock.Moment) bool {
	if l.repeats.Load() >= mostBlindRepeats && !l.HasOvertaken(sent) {
		return false
	}
	l.repeats.Add(1)
	context.AfterFunc(ctx, func() { l.repeats.Add(-1) })
	return true
}

// Patience is how long a request behind a proxy may go unanswered, after so many silences in a row.
func Patience(silences int) time.Duration {
	return time.Duration(float64(proxiedPatience) * math.Pow(patienceGrowth, float64(min(silences, mostGrowths))))
}

// answers tells a request that waits behind the client's own traffic from one that a node ignores.
type answers struct {
	count atomic.Int64
	// last is when the last one came, and upTo is when the latest of their requests was sent.
	last, upTo clock.Latest
}

const (
	// So many answers to earlier requests make a queue.
	queueAnswers = 8
	// A shorter one, as when the client is short of CPU for a moment, must not put off a repeat.
	leastBacklog = 900 * time.Millisecond
)

func (a *answers) note(sent clock.Moment) {
	a.count.Add(1)
	a.last.Raise(clock.Now())
	a.upTo.Raise(sent)
}

// showQueue reports whether many have come since the count was known and are still coming, but none
// for a request that was sent clearly later.
func (a *answers) showQueue(sent clock.Moment, known int64, span time.Duration) bool {
	areComing := a.count.Load()-known >= queueAnswers && a.last.Load().Elapsed() < span/4
	return areComing && a.upTo.Load().Elapsed() >= leastBacklog && a.upTo.Load() < sent+clock.Moment(span/8)
}

// AfterSilence calls giveUp unless the result is called within span, or far longer if there is no proxy
// or the request is in a queue.
func (l *Link) AfterSilence(span time.Duration, giveUp func()) (answered func()) {
	waiting, stop := context.WithCancel(context.Background())
	began, known := clock.Now(), l.answers.count.Load()
	isQueued := func() bool { return l.answers.showQueue(began, known, span) }
	timer := time.AfterFunc(span, func() {
		// The proxy may show itself only meanwhile.
		for spans := 1; spans < directTimesAsLong && (!l.isProxied.Load() || isQueued()) && clock.Sleep(waiting, span); spans++ {
		}
		if waiting.Err() == nil {
			stop()
			giveUp()
		}
	})
	return func() {
		if timer.Stop(); waiting.Err() == nil {
			l.answers.note(began)
		}
		stop()
	}
}
