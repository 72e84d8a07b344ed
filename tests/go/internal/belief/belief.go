// Package belief records what each believer held to be true and when, and checks that against
// linearizable reads.
package belief

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// TTL is how long a believer's session lasts, and the age at which its views are stale.
const TTL = 3 * time.Second

// Now is the time since boot, on which all processes agree. Every time in a Record is of this clock.
func Now() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &t); err != nil {
		panic(err)
	}
	return time.Duration(t.Nano())
}

// Facts has the leader's token under Leader, and each instance's value under its id.
type Facts map[string]string

// A scope says which facts a view speaks for. It is one of these, or the id of one registration.
const (
	Leader    = "(leader)"
	Instances = "(instances)"
)

// In returns the facts of a scope.
func (f Facts) In(scope string) Facts {
	selected := maps.Clone(f)
	maps.DeleteFunc(selected, func(key, _ string) bool { return key != scope && (scope != Instances || key == Leader) })
	return selected
}

// Act is a step of a holder's work, which nothing fences.
type Act struct {
	Who          string
	Token        int64
	Began, Ended time.Duration
}

// Write is a fenced write. Its Revision is 0 if the fence refused it.
type Write struct {
	Who             string
	Token, Revision int64
	Sent            time.Duration
}

// Showing has nil Facts if the view said that it was stale, or the registration that it was unsure.
type Showing struct {
	Who, Scope string
	At         time.Duration
	Facts      Facts
}

// Truth is a linearizable read, made on a path that no test cuts.
type Truth struct {
	Sent, Answered time.Duration
	Facts          Facts
}

// Resumption ends a pause of a holder along with its work.
type Resumption struct {
	Who string
	At  time.Duration
}

// Record has each process's beliefs in the order in which it reported them.
type Record struct {
	Acts     []Act
	Writes   []Write
	Showings []Showing
	Truths   []Truth
	Resumed  []Resumption
}

type moment struct{ Secs, Nanos time.Duration }

func (m moment) time() time.Duration { return m.Secs*time.Second + m.Nanos }

func areGiven(moments ...moment) bool { return !slices.Contains(moments, moment{}) }

// Add takes one line of a believer's output. A missing time or token is an error, since no check would
// find fault with a zero.
func (r *Record) Add(who string, line []byte) error {
	var belief map[string]struct {
		Token, Revision        int64
		Began, Ended, Sent, At moment
		Scope                  any
		Facts                  Facts
	}
	if err := json.Unmarshal(line, &belief); err != nil {
		return fmt.Errorf("%s printed %q: %w", who, line, err)
	}
	if b, ok := belief["Acted"]; ok && b.Token > 0 && areGiven(b.Began, b.Ended) {
		r.Acts = append(r.Acts, Act{who, b.Token, b.Began.time(), b.Ended.time()})
	} else if b, ok := belief["Wrote"]; ok && b.Token > 0 && areGiven(b.Sent) {
		r.Writes = append(r.Writes, Write{who, b.Token, b.Revision, b.Sent.time()})
	} else if b := belief["Showed"]; scopeOf(b.Scope) != "" && areGiven(b.At) {
		r.Showings = append(r.Showings, Showing{who, scopeOf(b.Scope), b.At.time(), b.Facts})
	} else {
		return fmt.Errorf("%s printed %q", who, line)
	}
	return nil
}

func scopeOf(printed any) (scope string) {
	switch printed := printed.(type) {
	case string:
		scope = map[string]string{"Leader": Leader, "Instances": Instances}[printed]
	case map[string]any:
		scope, _ = printed["Instance"].(string)
	}
	return scope
}
