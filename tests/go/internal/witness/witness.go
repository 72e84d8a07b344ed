// Package witness checks what programs on the client libraries were told against the
// store's history. Every rule is one of safety, and holds however slow the machine is.
//
// The programs are the witnesses of package beliefs. Each takes its name, its
// endpoints, and the files of an authority, a certificate and a key. It prints one Report a line.
package witness

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// The other languages' programs have the same.
const (
	// Ranges is how many each program writes to, views and watches.
	Ranges = 16
	// TTL is also the age at which a view is stale.
	TTL = 3 * time.Second

	// These stand for the revision of a write that failed.
	NotApplied, Unknown = 0, -1
)

// Prefix is that of a range's keys.
func Prefix(index int) string { return fmt.Sprintf("data/%d/", index) }

// Report has times in nanoseconds on the machine's monotonic clock.
type Report struct {
	// Who is filled in by the reader.
	Who string `json:"-"`
	// Kind is one of these:
	//
	//	wrote   a put of Value to Range had ended with Revision by After
	//	showed  a view of Range, asked after Before, had keys of ModRevisions at Revision, with Age and IsFresh
	//	saw     a watch of Range brought the event at Revision
	//	held    the grant whose token is Revision said that it was held, between Before and After
	Kind          string
	Range         int
	Value         string
	Revision      int64
	ModRevisions  []int64
	Before, After time.Duration
	Age           time.Duration
	IsFresh       bool
}

// Put is one change in a range's history. No two writes have the same value.
type Put struct {
	Key, Value string
	Revision   int64
}

// Check takes each program's reports in their order, and each range's whole history.
func Check(reports []Report, history [Ranges][]Put) error {
	kinds := map[string][]Report{}
	for _, report := range reports {
		kinds[report.Kind] = append(kinds[report.Kind], report)
	}
	return errors.Join(
		checkWrites(kinds["wrote"], history), checkViews(kinds["showed"], kinds["wrote"], history),
		checkWatches(kinds["saw"], history), checkHolders(kinds["held"]))
}

func checkWrites(writes []Report, history [Ranges][]Put) error {
	applied := map[string]int64{}
	for _, put := range slices.Concat(history[:]...) {
		if first := applied[put.Value]; first != NotApplied {
			return fmt.Errorf("%s was applied twice, at %d and %d", put.Value, first, put.Revision)
		}
		applied[put.Value] = put.Revision
	}
	for _, write := range writes {
		if write.Revision != Unknown && write.Revision != applied[write.Value] {
			return fmt.Errorf("a write's outcome is wrong: %+v has revision %d", write, applied[write.Value])
		}
	}
	return nil
}

func checkViews(showings, writes []Report, history [Ranges][]Put) error {
	var writesTo [Ranges][]Report
	for _, write := range writes {
		writesTo[write.Range] = append(writesTo[write.Range], write)
	}
	for _, view := range showings {
		keys := map[string]int64{}
		for _, put := range history[view.Range] {
			if put.Revision <= view.Revision {
				keys[put.Key] = put.Revision
			}
		}
		if want := slices.Sorted(maps.Values(keys)); !slices.Equal(want, slices.Sorted(slices.Values(view.ModRevisions))) {
			return fmt.Errorf("a view has the wrong keys: %+v should have %v", view, want)
		}
		age := view.Age
		if view.IsFresh {
			age = min(age, TTL)
		}
		for _, write := range writesTo[view.Range] {
			if write.Revision > view.Revision && write.After < view.Before-age {
				return fmt.Errorf("a view is older than it says: %+v lacks %+v", view, write)
			}
		}
	}
	return nil
}

func checkWatches(events []Report, history [Ranges][]Put) error {
	seen := map[string]int{}
	for _, event := range events {
		watch, puts := event.Who+" "+Prefix(event.Range), history[event.Range]
		if next := seen[watch]; next >= len(puts) || puts[next].Revision != event.Revision {
			return fmt.Errorf("a watch skipped or repeated a change: its event number %d is %+v", next, event)
		}
		seen[watch]++
	}
	return nil
}

func checkHolders(claims []Report) error {
	slices.SortFunc(claims, func(a, b Report) int { return int(b.Revision - a.Revision) })
	// The earliest claims with a higher token, and with the same or a higher one.
	successor := Report{After: math.MaxInt64}
	earliest := successor
	for i, claim := range claims {
		if i > 0 && claim.Revision < claims[i-1].Revision {
			successor = earliest
		}
		if claim.Before > successor.After {
			return fmt.Errorf("there were two holders: %+v came after %+v", claim, successor)
		}
		if claim.After < earliest.After {
			earliest = claim
		}
	}
	return nil
}
