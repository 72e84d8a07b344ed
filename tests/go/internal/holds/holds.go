// Package holds checks what clients were told of a semaphore, a read-write lock and partitions.
//
// The clients are the programs called sharers, one for each library. A sharer takes the arguments
// ENDPOINTS TTL LIMIT PARTITIONS, contends for all three, and leaves when its input ends. Whenever its
// library says that a grant is held, it prints a line:
//
//	KIND PARTITION TOKEN NANOSECONDS REVISION
//
// NANOSECONDS is CLOCK_MONOTONIC, read after the grant came and before asking. REVISION is that of a
// write under the grant, or 0. An owner whose grant has ended writes once more, and gives the time as 0.
package holds

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Kind is what a grant is of.
type Kind string

// A Reader and a Writer hold the same lock.
const (
	Permit    Kind = "permit"
	Reader    Kind = "reader"
	Writer    Kind = "writer"
	Partition Kind = "partition"
)

// The promises that Check can find broken.
var (
	ErrOverLimit    = errors.New("more holders than the limit")
	ErrBesideWriter = errors.New("a holder beside a writer")
	ErrTwoOwners    = errors.New("two owners of a partition")
	ErrTokenOrder   = errors.New("tokens do not rise")
)

// Grant names all that was held under one token, before and after any doubt.
type Grant struct {
	Who       string
	Kind      Kind
	Partition int
	Token     int64
}

// Span is the first and the last sign of a grant. Both are 0 if there was none.
type Span struct{ First, Last int64 }

func (s Span) with(sign int64) Span {
	if sign == 0 {
		return s
	}
	return Span{min(cmp.Or(s.First, sign), sign), max(s.Last, sign)}
}

// Hold is when a grant was believed in, and at which revisions its writes were applied.
type Hold struct {
	Grant
	Time, Revisions Span
}

// Record gathers the sharers' lines. It is safe for concurrent use.
type Record struct {
	mu    sync.Mutex
	holds map[Grant]Hold
}

// Add takes one line that a sharer printed.
func (r *Record) Add(who, line string) error {
	grant := Grant{Who: who}
	var time, revision int64
	_, err := fmt.Sscanln(line, &grant.Kind, &grant.Partition, &grant.Token, &time, &revision)
	if err != nil || !slices.Contains([]Kind{Permit, Reader, Writer, Partition}, grant.Kind) {
		return fmt.Errorf("%s printed %q, which is no report", who, line)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.holds == nil {
		r.holds = map[Grant]Hold{}
	}
	r.holds[grant] = Hold{grant, r.holds[grant].Time.with(time), r.holds[grant].Revisions.with(revision)}
	return nil
}

// Holds returns what has been reported so far.
func (r *Record) Holds() []Hold {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.holds))
}

// Check judges the holds twice: by the clock, for what the holders believed, and by revisions, for
// what the store let them write. It reports the first breach of each promise by each measure.
func Check(holds []Hold, limit int) error {
	rivals := map[Grant][]Hold{}
	for _, hold := range holds {
		resource := Grant{Kind: hold.Kind, Partition: hold.Partition}
		if hold.Kind == Reader {
			resource.Kind = Writer
		}
		rivals[resource] = append(rivals[resource], hold)
	}
	rules := map[Kind]rule{Permit: {limit, ErrOverLimit}, Writer: {1, ErrBesideWriter}, Partition: {1, ErrTwoOwners}}
	var breaches []error
	for resource, holds := range rivals {
		for _, measure := range []func(Hold) Span{func(h Hold) Span { return h.Time }, func(h Hold) Span { return h.Revisions }} {
			breaches = append(breaches, rules[resource.Kind].check(holds, measure))
		}
	}
	return errors.Join(breaches...)
}

// rule is for one resource, which has room for so many holders. Readers do not count against each other.
type rule struct {
	room    int
	crowded error
}

func (r rule) check(holds []Hold, measure func(Hold) Span) error {
	hasBegun := func(other, hold Hold) bool { return measure(other).First <= measure(hold).First }
	// A lower token is that of an older claim, which was ahead even if it has not yet learnt of its turn.
	isOlder := func(other, hold Hold) bool { return other.Token <= hold.Token }
	return errors.Join(r.find(holds, measure, hasBegun, r.crowded), r.find(holds, measure, isOlder, ErrTokenOrder), checkUnique(holds))
}

// find looks for a hold that began with no room left by the others that count and had not yet ended.
func (r rule) find(holds []Hold, measure func(Hold) Span, counts func(other, hold Hold) bool, breach error) error {
	for i, hold := range holds {
		began := measure(hold).First
		if began == 0 {
			continue
		}
		var others []Hold
		for j, other := range holds {
			if i != j && measure(other).Last >= began && counts(other, hold) && (hold.Kind != Reader || other.Kind != Reader) {
				others = append(others, other)
			}
		}
		if len(others) >= r.room {
			return fmt.Errorf("%w: %+v began before the end of %+v", breach, hold, others[:r.room])
		}
	}
	return nil
}

func checkUnique(holds []Hold) error {
	byToken := map[int64]Hold{}
	for _, hold := range holds {
		if other, isTaken := byToken[hold.Token]; isTaken {
			return fmt.Errorf("%w: %+v has the token of %+v", ErrTokenOrder, hold, other)
		}
		byToken[hold.Token] = hold
	}
	return nil
}
