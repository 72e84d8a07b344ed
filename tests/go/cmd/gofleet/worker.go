package main

import (
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

type kind string

const (
	// The steps of a start, in order.
	began      kind = "began"
	granted    kind = "session"
	registered kind = "keys"
	watching   kind = "watches"
	ready      kind = "campaign"

	leads    kind = "leads"
	lost     kind = "lost"
	heard    kind = "heard"
	timedOut kind = "timed out"
	retried  kind = "retried"
	broken   kind = "broken"
)

// job is a worker's input. It plays every Step-th instance from First.
type job struct {
	Store       store
	Plan        plan
	First, Step int
}

// report is one line of a worker's output.
type report struct {
	Kind     kind
	Instance int
	// After counts from the fleet's start; for heard, from when the global key's write was due.
	After time.Duration
	Error string `json:",omitempty"`
}

type worker struct {
	plan
	config                          clientv3.Config
	popularServices, popularConfigs zipf

	mu  sync.Mutex
	out *json.Encoder
}

// work plays a part of a fleet until it is killed, or its input is closed.
func work(in io.Reader, out io.Writer) error {
	var job job
	if err := json.NewDecoder(in).Decode(&job); err != nil {
		return err
	}
	config, err := job.Store.config()
	if err != nil {
		return err
	}
	w := &worker{
		plan: job.Plan, config: config, out: json.NewEncoder(out),
		popularServices: newZipf(job.Plan.services()), popularConfigs: newZipf(configKeys),
	}
	postponeGC(w.Instances/job.Step, w.Start.Add(w.Ramp+lastStartTime))
	reserveDescriptors(connectionsPerWorker)
	for number := job.First; number < w.Instances; number += job.Step {
		time.AfterFunc(time.Until(w.Start.Add(w.due(number))), func() { live(w, number) })
	}
	_, err = io.Copy(io.Discard, in)
	return errors.Join(errors.New("the coordinator has gone"), err)
}

func (w *worker) send(r report) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.out.Encode(r) // A broken standard output ends the process.
}
