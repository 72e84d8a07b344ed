package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"tidewater"
	"tidewater/tests/internal/belief"
	"tidewater/tests/internal/witness"
)

const (
	writers      = 4
	witnessStep  = 40 * time.Millisecond
	stepsInAHold = 25
	viewInterval = 250 * time.Millisecond
)

// bearWitness writes, views, watches and takes a lock, and reports all that it is told.
func bearWitness(args []string) {
	name, ctx := args[0], context.Background()
	client, err := tidewater.New(tidewater.Config{
		Endpoints: strings.Split(args[1], ","), FixedEndpoints: true, StaleAfter: witness.TTL,
		CAFile: args[2], CertFile: args[3], KeyFile: args[4],
	})
	if err != nil {
		log.Fatal(err)
	}
	for writer := range writers {
		go keepWriting(ctx, client, fmt.Sprint(name, "-", writer))
	}
	var ranges []tidewater.Range
	for index := range witness.Ranges {
		ranges = append(ranges, tidewater.Prefix(witness.Prefix(index)))
		go watch(ctx, client, index, ranges[index])
	}
	go view(ctx, client, ranges)
	for ; ; time.Sleep(witnessStep) {
		log.Print(hold(ctx, client))
	}
}

func keepWriting(ctx context.Context, client *tidewater.Client, writer string) {
	for n := 0; ; n++ {
		wrote := witness.Report{Kind: "wrote", Range: n % witness.Ranges, Value: fmt.Sprint(writer, "-", n)}
		ctx, cancel := context.WithTimeout(ctx, witness.TTL)
		if reply, err := client.Put(ctx, witness.Prefix(wrote.Range)+writer, wrote.Value); err == nil {
			wrote.Revision = reply.Header.Revision
		} else if errors.Is(err, tidewater.ErrOutcomeUnknown) {
			wrote.Revision = witness.Unknown
		}
		cancel()
		testify(wrote)
		time.Sleep(witnessStep)
	}
}

func watch(ctx context.Context, client *tidewater.Client, index int, keys tidewater.Range) {
	for changes, err := range client.Watch(ctx, keys, 1) {
		if err != nil {
			log.Print("a watch has ended: ", err)
		}
		for _, event := range changes.Events {
			testify(witness.Report{Kind: "saw", Range: index, Revision: event.Kv.ModRevision})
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
			showed := witness.Report{Kind: "showed", Range: index, Before: belief.Now()}
			snapshot := instance.View(keys).Snapshot()
			showed.Revision, showed.Age, showed.IsFresh = snapshot.Revision, snapshot.Age, !snapshot.Stale
			for _, kv := range snapshot.KVs {
				showed.ModRevisions = append(showed.ModRevisions, kv.ModRevision)
			}
			testify(showed)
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
			if before := belief.Now(); grant.Err() == nil {
				testify(witness.Report{Kind: "held", Revision: grant.Token(), Before: before})
			}
			time.Sleep(witnessStep)
		}
		if err := grant.Release(ctx); err != nil {
			return err
		}
	}
}

func testify(r witness.Report) {
	r.After = belief.Now()
	printJSON(r)
}
