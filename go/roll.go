package tidewater

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"tidewater/internal/clock"
)

// roll has the keys that a session relies on or waits for.
//
// A watch brings the news of a key quickly, but one that has gone silent looks like good news. So
// once in each TTL one read asks after them all, unless the views' confirmations have done it.
type roll struct {
	mu      sync.Mutex
	entries map[*rollEntry]bool
	// isCalling is set while a goroutine calls the roll, which ends if it finds nobody.
	isCalling bool
}

type rollEntry struct {
	keys []string
	// matters is given nil for a key that is not there.
	matters func(key string, kv *mvccpb.KeyValue) bool
	// proof is when the keys were last known to be as they were.
	proof   *clock.Latest
	changed func()
}

func (s *Session) enrol(entry *rollEntry) (withdraw func()) {
	r := &s.roll
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.entries[entry] = true; !r.isCalling {
		r.isCalling = true
		go s.keepCallingRoll()
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.entries, entry)
	}
}

// present returns the entries, and the oldest of their proofs.
func (r *roll) present() (entries []*rollEntry, oldest clock.Moment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	entries, oldest = slices.Collect(maps.Keys(r.entries)), clock.Now()
	for _, entry := range entries {
		oldest = min(oldest, entry.proof.Load())
	}
	r.isCalling = len(entries) > 0
	return entries, oldest
}

// keepCallingRoll makes its first call late, so that it adds nothing to a fleet's start.
func (s *Session) keepCallingRoll() {
	for called := clock.Now(); ; {
		entries, oldest := s.roll.present()
		if len(entries) == 0 {
			return
		}
		if left := max(oldest, called).Left(s.ttl - rand.N(s.ttl/4)); left <= 0 {
			called = clock.Now()
			s.callRoll(entries)
		} else if !clock.Sleep(s.ctx, left) {
			return
		}
	}
}

func (s *Session) callRoll(entries []*rollEntry) {
	var keys []string
	for _, entry := range entries {
		keys = append(keys, entry.keys...)
	}
	answers, err := s.read(s.ctx, keys)
	switch {
	case s.ctx.Err() != nil:
	// One key that may no longer be read must not put the others in doubt.
	case err != nil && len(entries) > 1:
		s.callRoll(entries[:len(entries)/2])
		s.callRoll(entries[len(entries)/2:])
	case err != nil:
		s.log.Warn("cannot read the session's keys", "keys", keys, "cause", err)
	default:
		for _, entry := range entries {
			entry.answer(answers[:len(entry.keys)])
			answers = answers[len(entry.keys):]
		}
	}
}

func (e *rollEntry) answer(answers []answer) {
	for i, key := range e.keys {
		if e.matters(key, keyIn(answers[i].ResponseOp)) {
			e.changed()
			return
		}
	}
	e.proof.Raise(answers[0].from.Sent)
}
