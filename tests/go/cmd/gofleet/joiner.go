package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"tidewater"
)

// One instance in so many compares its views with the store, once they have had some changes.
const auditedShare, auditAfter = 50, 4 * time.Second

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
	if i.number%auditedShare == 0 {
		time.AfterFunc(auditAfter, func() { i.audit(client, joined, plan.Follow) })
	}
	go i.hearGlobalKey(joined.View(tidewater.Key(globalKey)))
	return joined.Candidacy(election).Lead(ctx, func(ctx context.Context, _ *tidewater.Grant) error {
		i.tell(leads, "")
		<-ctx.Done()
		return nil
	})
}

// audit passes over a view that it cannot read, as after a compaction.
func (i *instance) audit(client *tidewater.Client, joined *tidewater.Instance, topics []tidewater.Range) {
	for _, topic := range topics {
		shown := joined.View(topic).Snapshot()
		truth, err := within(context.Background(), func(ctx context.Context) (*clientv3.GetResponse, error) {
			return client.Get(ctx, topic.Key, clientv3.WithRange(topic.End), clientv3.WithRev(shown.Revision))
		})
		if err == nil && !slices.EqualFunc(truth.Kvs, shown.KVs, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }) {
			i.tell(broken, "a view differs from the store at its revision")
		}
	}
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
