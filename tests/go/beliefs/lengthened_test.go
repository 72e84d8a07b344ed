//go:build thirdparty

package beliefs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// A member asks for the first and is told that it has it. The lease really has the second.
	ownTTL, longTTL = 8 * time.Second, 24 * time.Second
	// The TTL's field in a grant's request, and in the answer to a grant or a renewal.
	askedTTL, answeredTTL = 1, 3
)

var jsonTTL = regexp.MustCompile(`"TTL": ?"?\d+"?`)

// The last of a field's values counts.
func appendTTL(message []byte, field protowire.Number, ttl time.Duration) []byte {
	return protowire.AppendVarint(protowire.AppendTag(message, field, protowire.VarintType), uint64(ttl/time.Second))
}

// withTTL rewrites the one message in a body.
func withTTL(body io.Reader, isGRPC bool, field protowire.Number, ttl time.Duration) io.ReadCloser {
	message, _ := io.ReadAll(body)
	if !isGRPC {
		message = jsonTTL.ReplaceAll(message, fmt.Appendf(nil, `"TTL":"%d"`, ttl/time.Second))
	} else if len(message) > 0 {
		message = appendTTL(message, field, ttl)
		binary.BigEndian.PutUint32(message[1:], uint32(len(message)-5))
	}
	return io.NopCloser(bytes.NewReader(message))
}

func answeredWithTTL(ttl, delay time.Duration) fault {
	return func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		rewriting := *forward.(*httputil.ReverseProxy)
		rewriting.ModifyResponse = func(answer *http.Response) error {
			defer answer.Body.Close()
			answer.Body, answer.ContentLength = withTTL(answer.Body, r.ProtoMajor == 2, answeredTTL, ttl), -1
			answer.Header.Del("Content-Length")
			time.Sleep(delay)
			return nil
		}
		rewriting.ServeHTTP(w, r)
	}
}

// attachedWithTTLs does the same for a join, and for each renewal on a stream of Attach. One for which
// next gives a TTL of 0 is dropped, while the other requests are still answered.
func attachedWithTTLs(next func(*http.Request) (ttl, delay time.Duration)) fault {
	return func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		var terms sync.Map
		r.Body = eachMessage(r.Body, func(request []byte) []byte {
			if fieldOf(fieldOf(request, openField), joinField) != nil {
				// A message that is given twice is merged.
				longer := appendTTL(nil, askedTTL, longTTL)
				for _, field := range []protowire.Number{joinField, openField} {
					longer = protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), longer)
				}
				return append(request, longer...)
			}
			if fieldOf(request, leaseField) != nil {
				ttl, delay := next(r)
				if ttl == 0 {
					return nil
				}
				terms.Store(string(fieldOf(request, idField)), [2]time.Duration{ttl, delay})
			}
			return request
		})
		rewriting := *forward.(*httputil.ReverseProxy)
		rewriting.ModifyResponse = func(answers *http.Response) error {
			answers.Body = eachMessage(answers.Body, func(answer []byte) []byte {
				if fieldOf(answer, joinedField) != nil {
					return appendTTL(answer, answeredTTL, ownTTL)
				}
				if term, isRenewal := terms.Load(string(fieldOf(answer, answersField))); isRenewal {
					time.Sleep(term.([2]time.Duration)[1])
					return appendTTL(answer, answeredTTL, term.([2]time.Duration)[0])
				}
				return answer
			})
			return nil
		}
		rewriting.ServeHTTP(w, r)
	}
}

// renewal is one that was answered. It was sent before it arrived.
type renewal struct {
	arrived time.Time
	told    time.Duration
}

// holdUntilSilence has a leader's renewals answered as tell says, until that first gives a TTL of 0.
// It requires that the leader stops before any TTL that it was told has passed, and returns the
// renewals and the last moment at which it is known to have led.
func holdUntilSilence(t *testing.T, member client, tell func(earlier []renewal) (ttl, delay time.Duration)) ([]renewal, time.Time) {
	s := member.site(t)
	s.front.set("grant", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		r.Body, r.ContentLength = withTTL(r.Body, r.ProtoMajor == 2, askedTTL, longTTL), -1
		answeredWithTTL(ownTTL, 0)(w, r, forward)
	})
	var mu sync.Mutex
	var renewals []renewal
	var hasLed, isSilent bool
	next := func(r *http.Request) (ttl, delay time.Duration) {
		assert.Regexp(t, `(^|, ?)ttl(,|$)`, r.Header.Get("tidewater-client"))
		mu.Lock()
		defer mu.Unlock()
		if !hasLed {
			return ownTTL, 0
		}
		ttl, delay = tell(renewals)
		if isSilent = isSilent || ttl == 0; isSilent {
			return 0, 0
		}
		renewals = append(renewals, renewal{time.Now(), ttl})
		return ttl, delay
	}
	s.front.set("keepalive", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		meddle := fault(unanswered)
		if ttl, delay := next(r); ttl != 0 {
			meddle = answeredWithTTL(ttl, delay)
		}
		meddle(w, r, forward)
	})
	if member.isAttached() {
		s.front.set("attach", attachedWithTTLs(next))
	}
	s.join("KEY=instance", "ELECTION=e")
	s.untilLeading(true)
	mu.Lock()
	hasLed = true
	mu.Unlock()

	var led, promised time.Time
	s.until("it stops leading in the silence", func() bool {
		asked, leads := time.Now(), s.state().token != 0
		if leads {
			led = asked
		}
		mu.Lock()
		defer mu.Unlock()
		return isSilent && !leads
	})
	for _, each := range renewals {
		if end := each.arrived.Add(each.told); end.After(promised) {
			promised = end
		}
	}
	require.Less(t, led, promised, "it led when its lease may have ended")
	return renewals, led
}

func gapsOf(renewals []renewal) (gaps []time.Duration) {
	for i := 1; i < len(renewals); i++ {
		gaps = append(gaps, renewals[i].arrived.Sub(renewals[i-1].arrived))
	}
	return gaps
}

func TestRuleOfLengthenedLeases(t *testing.T) {
	t.Parallel()
	scenarioOnBothPaths(t, "longer TTL in an answer", func(t *testing.T, member client) {
		renewals, led := holdUntilSilence(t, member, func(earlier []renewal) (ttl, delay time.Duration) {
			switch len(earlier) {
			case 0, 1:
				return longTTL, 0
			case 2:
				// A holder that counted from the answer would overstay.
				return longTTL, 6 * time.Second
			}
			return 0, 0
		})
		require.Greater(t, slices.Max(gapsOf(renewals)), ownTTL/2, "it renews as often as before")
		require.Greater(t, led.Sub(renewals[2].arrived), ownTTL, "it did not outlast its own TTL")
	})
	scenarioOnBothPaths(t, "shorter TTL takes nothing back", func(t *testing.T, member client) {
		renewals, led := holdUntilSilence(t, member, func(earlier []renewal) (ttl, delay time.Duration) {
			return []time.Duration{longTTL, ownTTL, 0}[len(earlier)], 0
		})
		require.Greater(t, led.Sub(renewals[1].arrived), ownTTL*7/8)
	})
	scenarioOnBothPaths(t, "shorter TTL counts once the longer has passed", func(t *testing.T, member client) {
		renewals, _ := holdUntilSilence(t, member, func(earlier []renewal) (ttl, delay time.Duration) {
			if len(earlier) == 0 {
				return longTTL, 0
			}
			if time.Since(earlier[0].arrived) < longTTL-ownTTL/2 {
				return ownTTL, 0
			}
			return 0, 0
		})
		require.Less(t, slices.Min(gapsOf(renewals)), ownTTL/2, "it kept the slow pace")
	})
}
