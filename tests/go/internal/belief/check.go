package belief

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

// readingDelay allows for a command's lines, which carry no time and are stamped when they are read.
const readingDelay = time.Second

// Summary counts what a record holds. Overlaps are steps of paused holders that outlasted their grants.
type Summary struct{ Grants, Overlaps, FencedWrites, FreshShowings, StaleShowings int }

type checker struct {
	*Record
	Summary
	// firstActs has the time of the first step under each token.
	firstActs map[int64]time.Duration
}

// Check fails if a promise was broken, or if the record shows no trace of a fault.
func (r *Record) Check() (Summary, error) {
	c := checker{Record: r, firstActs: map[int64]time.Duration{}}
	for _, act := range slices.Backward(r.Acts) {
		c.firstActs[act.Token] = act.Began
	}
	c.Grants = len(c.firstActs)
	err := errors.Join(c.holders(), c.fences(), c.views())
	if err == nil && (c.FencedWrites == 0 || c.StaleShowings == 0) {
		err = errors.New("the faults had no effect")
	}
	return c.Summary, err
}

// isSucceeded says whether a holder with a higher token had acted before the given time.
func (c *checker) isSucceeded(token int64, before time.Duration) bool {
	for other, at := range c.firstActs {
		if other > token && at < before {
			return true
		}
	}
	return false
}

func (c *checker) holders() error {
	for _, act := range c.Acts {
		if !c.isSucceeded(act.Token, act.Ended) {
			continue
		}
		wasPaused := func(r Resumption) bool { return r.Who == act.Who && act.Began <= r.At && r.At < act.Ended }
		if c.Overlaps++; !slices.ContainsFunc(c.Resumed, wasPaused) || c.Overlaps > len(c.Resumed) {
			return fmt.Errorf("a holder worked after its successor began: %+v, with first steps %v", act, c.firstActs)
		}
	}
	return nil
}

func (c *checker) fences() error {
	tokens := map[int64]int64{}
	for _, write := range c.Writes {
		switch {
		case write.Revision == 0:
			c.FencedWrites++
		case c.isSucceeded(write.Token, write.Sent):
			return fmt.Errorf("a holder wrote after its successor began: %+v", write)
		case tokens[write.Revision] != 0:
			return fmt.Errorf("a revision was reused: %+v", write)
		default:
			tokens[write.Revision] = write.Token
		}
	}
	var last int64
	for _, revision := range slices.Sorted(maps.Keys(tokens)) {
		if tokens[revision] < last {
			return fmt.Errorf("tokens fell from %d to %d at revision %d", last, tokens[revision], revision)
		}
		last = tokens[revision]
	}
	return nil
}

// fact is one key's value, or its absence.
type fact struct {
	value  string
	exists bool
}

func (f Facts) at(key string) fact {
	value, exists := f[key]
	return fact{value, exists}
}

// views takes a fact for wrong once a read that began after the view first showed it says otherwise,
// and no later read agrees. From then on the view has a TTL to change it or to say that it is stale.
func (c *checker) views() error {
	type claim struct {
		fact
		since time.Duration
	}
	everyKey, claims := Facts{}, map[[3]string]claim{}
	for _, truth := range c.Truths {
		maps.Copy(everyKey, truth.Facts)
	}
	for _, showing := range c.Showings {
		if showing.Facts == nil {
			c.StaleShowings++
			continue
		}
		c.FreshShowings++
		untilNow := c.Truths[:sort.Search(len(c.Truths), func(i int) bool { return c.Truths[i].Sent >= showing.At })]
		keys := everyKey.In(showing.Scope)
		maps.Copy(keys, showing.Facts)
		for key := range keys {
			id, shown := [3]string{showing.Who, showing.Scope, key}, showing.Facts.at(key)
			if last, ok := claims[id]; !ok || last.fact != shown {
				claims[id] = claim{shown, showing.At}
			}
			for _, truth := range slices.Backward(untilNow) {
				if truth.Sent <= claims[id].since || truth.Facts.at(key) == shown {
					break
				}
				if showing.At-truth.Answered > TTL+readingDelay {
					return fmt.Errorf("a view had %s wrong without a warning: %+v, after %+v", key, showing, truth)
				}
			}
		}
	}
	return nil
}
