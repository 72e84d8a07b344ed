package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"tidewater"
)

// join starts the instance with Tidewater's own Go module, on its default settings.
func (i *instance) join(endpoints []string) error {
	client, err := tidewater.New(tidewater.Config{Endpoints: endpoints, TLS: i.config.TLS, Logger: slog.New(warnings{i})})
	if err != nil {
		return err
	}
	election := i.election(i.number)
	plan := tidewater.Plan{
		TTL: i.session(), Keys: map[string]string{}, Follow: i.drawTopics(),
		Elections: map[string]string{election: fmt.Sprint(i.number)},
	}
	if i.Patient {
		// The first is the global key.
		plan.Patient = plan.Follow[1:]
	}
	for _, key := range i.leasedKeys(i.number) {
		plan.Keys[key] = i.leasedValue(i.number)
	}
	ctx := context.Background()
	joined, err := client.Join(ctx, plan)
	if err != nil {
		return err
	}
	i.tell(ready, "")
	session, err := joined.Session(ctx)
	if err != nil {
		return err
	}
	go func() {
		<-session.Done()
		i.tell(lost, "")
	}()
	go i.hearGlobalKey(joined.View(tidewater.Key(globalKey)))
	return joined.Candidacy(election).Lead(ctx, func(ctx context.Context, _ *tidewater.Grant) error {
		i.tell(leads, "")
		<-ctx.Done()
		return nil
	})
}

func (i *instance) hearGlobalKey(view *tidewater.View) {
	var last int64
	for _, kv := range view.Snapshot().KVs {
		last = kv.Version
	}
	for snapshot := range view.Updates(context.Background()) {
		for _, kv := range snapshot.KVs {
			var due time.Time
			switch {
			case kv.Version < last:
				i.tell(broken, "a view ran backwards")
			case kv.Version > last && due.UnmarshalText(kv.Value) == nil:
				i.send(report{Kind: heard, After: time.Since(due)})
			}
			last = kv.Version
		}
	}
}

// warnings counts what the module logs of moves, doubts and stale views.
type warnings struct{ *instance }

func (warnings) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (w warnings) Handle(_ context.Context, record slog.Record) error {
	message := record.Message
	record.Attrs(func(attr slog.Attr) bool {
		if attr.Key == "cause" {
			message += ": " + attr.Value.String()
		}
		return true
	})
	w.tell(retried, message)
	return nil
}

func (w warnings) WithAttrs([]slog.Attr) slog.Handler { return w }

func (w warnings) WithGroup(string) slog.Handler { return w }
