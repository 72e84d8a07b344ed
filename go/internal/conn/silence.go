package conn

import (
	"context"
	"errors"
	"math"
	"time"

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
	l.router.generation.learnFrom(header)
	if len(header.Get("server"))+len(header.Get("via")) > 0 {
		l.isProxied.Store(true)
	}
}

// IsProxied reports whether the replies have shown an HTTP proxy.
func (l *Link) IsProxied() bool { return l.isProxied.Load() }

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

// AfterSilence calls giveUp unless the result is called within span, or far longer if there is no proxy.
func (l *Link) AfterSilence(span time.Duration, giveUp func()) (answered func()) {
	waiting, stop := context.WithCancel(context.Background())
	timer := time.AfterFunc(span, func() {
		// The proxy may show itself only meanwhile.
		for spans := 1; spans < directTimesAsLong && !l.isProxied.Load() && clock.Sleep(waiting, span); spans++ {
		}
		if waiting.Err() == nil {
			giveUp()
		}
	})
	return func() {
		timer.Stop()
		stop()
	}
}
