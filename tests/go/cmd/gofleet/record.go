package main

import (
	"errors"
	"maps"
	"regexp"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// socketAddresses matches what would make each client's copy of one network error differ.
var socketAddresses = regexp.MustCompile(` \S+:\d+->\S+:\d+`)

// record is what some shares of one fleet saw.
type record struct {
	Plan   plan
	Shares []int
	// Reached holds when each instance first came to each step, counted from the fleet's start.
	Reached map[kind]map[int]time.Duration
	// Counts holds how often each message came with timedOut, retried and broken.
	Counts map[kind]map[string]int
	// Doubts holds when a session of the module was in doubt, counted from the fleet's start.
	Doubts []time.Duration
	// Serving holds when each endpoint first answered.
	Serving     map[string]time.Duration
	Puts, Heard []time.Duration
	FailedPuts  int
	Terms       map[uint64]bool
	// Registered counts the instances whose keys the cluster held at the end. A session can be
	// lost before its client hears of it.
	Registered int
	CPU        time.Duration
}

func newRecord(p plan, shares ...int) *record {
	p.Start, p.Blip = p.Start.UTC(), p.Blip.UTC()
	r := &record{
		Plan: p, Shares: shares, Serving: map[string]time.Duration{}, Terms: map[uint64]bool{},
		Reached: map[kind]map[int]time.Duration{},
		Counts:  map[kind]map[string]int{timedOut: {}, retried: {}, broken: {}},
	}
	for _, step := range []kind{began, granted, registered, watching, ready, leads, lost} {
		r.Reached[step] = map[int]time.Duration{}
	}
	return r
}

func (r *record) note(news report) {
	if news.Kind == retried && strings.Contains(news.Error, "in doubt") {
		r.Doubts = append(r.Doubts, news.After)
	}
	if counts, isCounted := r.Counts[news.Kind]; isCounted {
		counts[socketAddresses.ReplaceAllString(news.Error, "")]++
	} else if news.Kind == heard {
		r.Heard = append(r.Heard, news.After)
	} else if _, known := r.Reached[news.Kind][news.Instance]; !known {
		r.Reached[news.Kind][news.Instance] = news.After
	}
}

func (r *record) notePut(reply *clientv3.PutResponse, err error, took time.Duration) {
	r.Puts = append(r.Puts, took)
	if err != nil {
		r.FailedPuts++
	} else {
		r.Terms[reply.Header.RaftTerm] = true
	}
}

// merge adds the record of other shares of the same fleet.
func (r *record) merge(other *record) error {
	if other.Plan != r.Plan {
		return errors.New("the shares were given different fleets")
	}
	r.Shares = append(r.Shares, other.Shares...)
	for step, reached := range r.Reached {
		maps.Copy(reached, other.Reached[step])
	}
	for kind, counts := range r.Counts {
		for message, count := range other.Counts[kind] {
			counts[message] += count
		}
	}
	for endpoint, after := range other.Serving {
		if first, known := r.Serving[endpoint]; !known || after < first {
			r.Serving[endpoint] = after
		}
	}
	r.Puts, r.Heard = append(r.Puts, other.Puts...), append(r.Heard, other.Heard...)
	r.Doubts = append(r.Doubts, other.Doubts...)
	maps.Copy(r.Terms, other.Terms)
	r.FailedPuts += other.FailedPuts
	r.Registered += other.Registered
	r.CPU += other.CPU
	return nil
}
