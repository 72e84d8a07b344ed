// Command witness writes, views, watches and takes a lock through the Go module, and reports all
// that it is told, until it is killed. See package witness.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewater"
	"tidewater/tests/internal/witness"
)

const (
	writers      = 4
	step         = 40 * time.Millisecond
	stepsInAHold = 25
	viewInterval = 250 * time.Millisecond
)

func main() {
	name, ctx := os.Args[1], context.Background()
	client, err := tidewater.New(tidewater.Config{
		Endpoints: strings.Split(os.Args[2], ","), FixedEndpoints: true, StaleAfter: witness.TTL,
		CAFile: os.Args[3], CertFile: os.Args[4], KeyFile: os.Args[5],
	})
	if err != nil {
		log.Fatal(err)
	}
	for writer := range writers {
		go write(ctx, client, fmt.Sprint(name, "-", writer))
	}
	var ranges []tidewater.Range
	for index := range witness.Ranges {
		ranges = append(ranges, tidewater.Prefix(witness.Prefix(index)))
		go watch(ctx, client, index, ranges[index])
	}
	go view(ctx, client, ranges)
	for ; ; time.Sleep(step) {
		log.Print(hold(ctx, client))
	}
}

func write(ctx context.Context, client *tidewater.Client, writer string) {
	for n := 0; ; n++ {
		wrote := witness.Report{Kind: "wrote", Range: n % witness.Ranges, Value: fmt.Sprint(writer, "-", n)}
		ctx, cancel := context.WithTimeout(ctx, witness.TTL)
		if reply, err := client.Put(ctx, witness.Prefix(wrote.Range)+writer, wrote.Value); err == nil {
			wrote.Revision = reply.Header.Revision
		} else if errors.Is(err, tidewater.ErrOutcomeUnknown) {
			wrote.Revision = witness.Unknown
		}
		cancel()
		report(wrote)
		time.Sleep(step)
	}
}

func watch(ctx context.Context, client *tidewater.Client, index int, keys tidewater.Range) {
	for changes, err := range client.Watch(ctx, keys, 1) {
		if err != nil {
			log.Print("a watch has ended: ", err)
		}
		for _, event := range changes.Events {
			report(witness.Report{Kind: "saw", Range: index, Revision: event.Kv.ModRevision})
		}
	}
}

func view(ctx context.Context, client *tidewater.Client, ranges []tidewater.Range) {
	instance, err := client.Join(ctx, tidewater.Plan{Follow: ranges})
	if err != nil {
		log.Fatal(err)
	}
	for range time.Tick(viewInterval) {
		for index, keys := range ranges {
			showed := witness.Report{Kind: "showed", Range: index, Before: now()}
			snapshot := instance.View(keys).Snapshot()
			showed.Revision, showed.Age, showed.IsFresh = snapshot.Revision, snapshot.Age, !snapshot.Stale
			for _, kv := range snapshot.KVs {
				showed.ModRevisions = append(showed.ModRevisions, kv.ModRevision)
			}
			report(showed)
		}
	}
}

// hold takes the lock again and again, until its session is lost.
func hold(ctx context.Context, client *tidewater.Client) error {
	session, err := client.NewSession(ctx, witness.TTL)
	if err != nil {
		return err
	}
	defer session.Close(ctx)
	for {
		grant, err := session.Lock(ctx, "lock")
		if err != nil {
			return err
		}
		for range stepsInAHold {
			if before := now(); grant.Err() == nil {
				report(witness.Report{Kind: "held", Revision: grant.Token(), Before: before})
			}
			time.Sleep(step)
		}
		if err := grant.Release(ctx); err != nil {
			return err
		}
	}
}

func now() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &t); err != nil {
		log.Fatal(err)
	}
	return time.Duration(t.Nano())
}

func report(r witness.Report) {
	r.After = now()
	if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
		log.Fatal(err)
	}
}
