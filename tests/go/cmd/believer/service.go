package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater"
	"tidewater/tests/internal/belief"
)

// These match the test's own.
const (
	election = "settlement"
	service  = "workers"
	ttl      = belief.TTL
	step     = 50 * time.Millisecond
)

type object = map[string]any

// believe stands for election, registers and follows both until SIGTERM, and prints its beliefs.
func believe(args []string) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := serve(ctx, args[0]); ctx.Err() == nil {
		log.Fatal(err)
	}
}

func serve(ctx context.Context, name string) error {
	client, err := tidewater.New(tidewater.Config{
		Endpoints: strings.Split(os.Getenv("TIDEWATER_ENDPOINTS"), ","), FixedEndpoints: true,
		StaleAfter: ttl, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	instance, err := client.Join(ctx, tidewater.Plan{
		TTL:       ttl,
		Keys:      map[string]string{tidewater.ServiceKey(service, name): name},
		Follow:    []tidewater.Range{tidewater.Service(service), tidewater.Election(election)},
		Elections: map[string]string{election: name},
	})
	if err != nil {
		return err
	}
	go keepShowing(ctx, instance, name)
	err = instance.Candidacy(election).Lead(ctx, func(leading context.Context, grant *tidewater.Grant) error {
		var writer sync.WaitGroup
		writer.Go(func() {
			for ; leading.Err() == nil; time.Sleep(step) {
				write(leading, grant)
			}
		})
		keepActing(ctx, grant)
		writer.Wait()
		// As a step that was paused between asking and writing would.
		write(ctx, grant)
		return nil
	})
	return errors.Join(err, instance.Leave(context.Background(), nil))
}

// keepActing asks before each step, as a careful holder does. The step itself cannot be called back.
func keepActing(ctx context.Context, grant *tidewater.Grant) {
	for began := now(); grant.Err() == nil && ctx.Err() == nil; began = now() {
		time.Sleep(step)
		report("Acted", object{"token": grant.Token(), "began": began, "ended": now()})
	}
}

func write(ctx context.Context, grant *tidewater.Grant) {
	wrote := object{"token": grant.Token(), "sent": now(), "revision": nil}
	switch reply, err := grant.Put(ctx, "ledger", "entry"); {
	case err == nil:
		wrote["revision"] = reply.Header.Revision
	case errors.Is(err, tidewater.ErrOutcomeUnknown) || errors.Is(err, tidewater.ErrUnavailable):
		return
	case !errors.Is(err, tidewater.ErrFenced):
		log.Fatal(err)
	}
	report("Wrote", wrote)
}

func keepShowing(ctx context.Context, instance *tidewater.Instance, name string) {
	for ; ctx.Err() == nil; time.Sleep(step) {
		// The time is taken first, so that a pause in between cannot make a view look worse.
		at := now()
		show := func(scope any, isSure bool, facts object) {
			if !isSure {
				facts = nil
			}
			report("Showed", object{"scope": scope, "at": at, "facts": facts})
		}
		show(object{"Instance": name}, instance.Registration() == tidewater.Listed, object{name: name})

		instances, facts := instance.View(tidewater.Service(service)).Snapshot(), object{}
		for _, kv := range instances.KVs {
			facts[strings.TrimPrefix(string(kv.Key), tidewater.ServiceKey(service, ""))] = string(kv.Value)
		}
		show("Instances", !instances.Stale, facts)

		contenders, facts := instance.View(tidewater.Election(election)).Snapshot(), object{}
		if leader := contenders.Leader(); leader != nil {
			facts["(leader)"] = fmt.Sprint(leader.CreateRevision)
		}
		show("Leader", !contenders.Stale, facts)
	}
}

func now() object {
	t := belief.Now()
	return object{"secs": t / time.Second, "nanos": t % time.Second}
}

func report(kind string, fields object) { printJSON(object{kind: fields}) }
