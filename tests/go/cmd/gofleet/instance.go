package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tidewater"
	"tidewater/failover"
)

// instance is an application that must start: it repeats whatever fails.
type instance struct {
	*worker
	number int
	random *rand.Rand
	client *clientv3.Client
}

func live(w *worker, number int) {
	i := &instance{worker: w, number: number, random: rand.New(rand.NewPCG(w.Seed, uint64(number)))}
	i.tell(began, "")
	config := w.config
	config.Endpoints = nil
	for _, choice := range i.random.Perm(len(w.config.Endpoints))[:w.EndpointsEach] {
		config.Endpoints = append(config.Endpoints, w.config.Endpoints[choice])
	}
	if w.Module {
		i.tell(broken, fmt.Sprint("an instance ended: ", i.join(config.Endpoints)))
		return
	}
	config.DialOptions = []grpc.DialOption{onFirstTxn(func() { i.tell(ready, "") })}
	if w.DialOptions {
		config.DialOptions = append(config.DialOptions, failover.DialOptions()...)
	}
	var err error
	if i.client, err = clientv3.New(config); err != nil {
		i.tell(broken, err.Error())
		return
	}
	i.client.KV = timedKV{i.client.KV}
	followTopics := sync.OnceFunc(i.followTopics)
	for {
		i.holdSession(followTopics)
		i.tell(lost, "")
	}
}

func (i *instance) tell(kind kind, problem string) {
	i.send(report{Kind: kind, Instance: i.number, After: time.Since(i.Start), Error: problem})
}

// persist repeats a call until it succeeds, or ctx ends.
func (i *instance) persist(ctx context.Context, name string, call func() error) bool {
	for {
		switch err := call(); {
		case err == nil:
			return true
		case ctx.Err() != nil:
			return false
		case errors.Is(err, context.DeadlineExceeded) || strings.Contains(err.Error(), "DeadlineExceeded"):
			i.tell(timedOut, name)
		default:
			i.tell(retried, fmt.Sprintf("%s: %v", name, err))
		}
		time.Sleep(rand.N(maxBackoff))
	}
}

// holdSession starts the instance, and returns when its client gives the session up.
func (i *instance) holdSession(followTopics func()) {
	var session *concurrency.Session
	i.persist(i.client.Ctx(), "grant", func() error {
		lease, err := within(i.client.Ctx(), func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
			return i.client.Grant(ctx, int64(i.TTL))
		})
		if err == nil {
			session, err = concurrency.NewSession(i.client, concurrency.WithLease(lease.ID))
		}
		return err
	})
	i.tell(granted, "")
	ctx := session.Ctx()
	for _, key := range i.leasedKeys(i.number) {
		if !i.persist(ctx, "put", func() error {
			_, err := i.client.Put(ctx, key, i.leasedValue(i.number), clientv3.WithLease(session.Lease()))
			return err
		}) {
			return
		}
	}
	i.tell(registered, "")
	followTopics()
	election := concurrency.NewElection(session, i.election(i.number))
	if i.persist(ctx, "campaign", func() error { return election.Campaign(ctx, fmt.Sprint(i.number)) }) {
		i.tell(leads, "")
	}
	<-ctx.Done()
}

// timedKV gives each call its deadline. A campaign lasts for as long as others lead, so the calls
// that it makes can get theirs in no other way.
type timedKV struct{ clientv3.KV }

func (kv timedKV) Put(ctx context.Context, key, value string, options ...clientv3.OpOption) (*clientv3.PutResponse, error) {
	return within(ctx, func(ctx context.Context) (*clientv3.PutResponse, error) {
		return kv.KV.Put(ctx, key, value, options...)
	})
}

func (kv timedKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return within(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return kv.KV.Get(ctx, key, options...)
	})
}

func (kv timedKV) Txn(ctx context.Context) clientv3.Txn {
	// The call is made by a later Commit, so only the deadline ends this context.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	context.AfterFunc(ctx, cancel)
	return kv.KV.Txn(ctx)
}

// onFirstTxn notices that a campaign has been entered, which Campaign itself does not say.
func onFirstTxn(entered func()) grpc.DialOption {
	entered = sync.OnceFunc(entered)
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, reply any,
		conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, reply, conn, options...)
		if err == nil && strings.HasSuffix(method, "/Txn") {
			entered()
		}
		return err
	})
}

func (i *instance) drawTopics() []tidewater.Range {
	topics := []tidewater.Range{tidewater.Key(globalKey)}
	for range cmp.Or(i.ServicesWatched, servicesWatched) {
		topics = append(topics, tidewater.Prefix(servicePrefix(i.popularServices.rank(i.random.Float64()))))
	}
	for range cmp.Or(i.ConfigsWatched, configsWatched) {
		topics = append(topics, tidewater.Key(configKey(i.popularConfigs.rank(i.random.Float64()))))
	}
	return topics
}

// followTopics returns once all the instance's watches are confirmed.
func (i *instance) followTopics() {
	var topics sync.WaitGroup
	for _, topic := range i.drawTopics() {
		topics.Go(func() { i.follow(topic.Key, topic.End) })
	}
	topics.Wait()
	i.tell(watching, "")
}

// follow lists a topic and watches it from the next revision.
func (i *instance) follow(key, end string) {
	var list *clientv3.GetResponse
	i.persist(i.client.Ctx(), "list", func() (err error) {
		list, err = i.client.Get(i.client.Ctx(), key, clientv3.WithRange(end))
		return err
	})
	seen := view{revision: list.Header.Revision, isOneKey: end == ""}
	if seen.isOneKey && len(list.Kvs) == 1 {
		seen.version = list.Kvs[0].Version
	}
	i.persist(i.client.Ctx(), "watch", func() error {
		ctx, cancel := context.WithCancel(i.client.Ctx())
		if i.Patient && key != globalKey {
			// The client keeps one stream for each set of metadata.
			ctx = metadata.AppendToOutgoingContext(ctx, "tidewater-patient", "1")
		}
		deadline := time.AfterFunc(callTimeout, cancel)
		// Watch returns when the server has confirmed it.
		responses := i.client.Watch(ctx, key, clientv3.WithRange(end), clientv3.WithRev(seen.revision+1))
		if !deadline.Stop() {
			return context.DeadlineExceeded
		}
		go i.receive(responses, seen)
		return nil
	})
}

func (i *instance) receive(responses clientv3.WatchChan, seen view) {
	var err error
	for response := range responses {
		err = response.Err()
		for _, event := range response.Events {
			if err := seen.advance(event); err != nil {
				i.tell(broken, err.Error())
			}
			var due time.Time
			if string(event.Kv.Key) == globalKey && due.UnmarshalText(event.Kv.Value) == nil {
				i.send(report{Kind: heard, After: time.Since(due)})
			}
		}
	}
	i.tell(broken, fmt.Sprint("a watch ended: ", err))
}

// view is how far one watch has come.
type view struct {
	revision int64
	isOneKey bool
	version  int64
}

func (v *view) advance(event *clientv3.Event) error {
	before := *v
	v.revision, v.version = event.Kv.ModRevision, event.Kv.Version
	switch {
	// Each write of this workload touches one key of a topic, and so does an expiry.
	case v.revision <= before.revision:
		return errors.New("a watch repeated an event or ran backwards")
	case v.isOneKey && v.version != before.version+1:
		return errors.New("a watch skipped an event")
	}
	return nil
}
