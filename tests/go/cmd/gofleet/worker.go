package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

const maxBackoff = 200 * time.Millisecond

type kind string

const (
	began   kind = "began"
	ready   kind = "ready"
	leads   kind = "leads"
	lost    kind = "lost"
	retried kind = "retried"
	broken  kind = "broken"
)

// report is one line of a worker's output.
type report struct {
	Kind     kind
	Instance int
	At       time.Time
	Error    string `json:",omitempty"`
}

type worker struct {
	plan
	popularServices, popularConfigs zipf

	mu  sync.Mutex
	out *json.Encoder
}

// work plays a share of a fleet until it is killed, or its input is closed.
func work(in io.Reader, out io.Writer) error {
	w := &worker{out: json.NewEncoder(out), popularConfigs: newZipf(configKeys)}
	if err := json.NewDecoder(in).Decode(&w.plan); err != nil {
		return err
	}
	w.popularServices = newZipf(w.services())
	for number := w.Worker; number < w.Instances; number += w.Workers {
		time.AfterFunc(time.Until(w.due(number)), func() {
			i := instance{w, number}
			i.tell(began, nil)
			if err := i.start(context.Background()); err != nil {
				i.tell(broken, err)
			}
		})
	}
	_, err := io.Copy(io.Discard, in)
	return errors.Join(errors.New("the coordinator has gone"), err)
}

type instance struct {
	*worker
	number int
}

func (i instance) tell(kind kind, err error) {
	r := report{Kind: kind, Instance: i.number, At: time.Now()}
	if err != nil {
		r.Error = err.Error()
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	_ = i.out.Encode(r) // A broken standard output ends the process.
}

// persist repeats a step until it succeeds, as an application that must start would.
func persist[T any](i instance, step func() (T, error)) T {
	for {
		value, err := step()
		if err == nil {
			return value
		}
		i.tell(retried, err)
		time.Sleep(rand.N(maxBackoff))
	}
}

// start returns once the instance leads its service.
func (i instance) start(ctx context.Context) error {
	client, err := clientv3.New(clientv3.Config{
		Endpoints:   i.Endpoints,
		Logger:      zap.NewNop(),
		DialOptions: []grpc.DialOption{onFirstTxn(func() { i.tell(ready, nil) })},
	})
	if err != nil {
		return err
	}
	session := persist(i, func() (*concurrency.Session, error) {
		return concurrency.NewSession(client, concurrency.WithTTL(i.TTL))
	})
	context.AfterFunc(session.Ctx(), func() { i.tell(lost, nil) })
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(session.Ctx(), cancel)
	for _, key := range i.leasedKeys(i.number) {
		persist(i, func() (*clientv3.PutResponse, error) {
			return client.Put(client.Ctx(), key, leasedValue, clientv3.WithLease(session.Lease()))
		})
	}
	i.followTopics(client)
	election := concurrency.NewElection(session, fmt.Sprint("/election/", i.service(i.number)))
	if err := election.Campaign(ctx, fmt.Sprint(i.number)); err != nil {
		return fmt.Errorf("campaign: %w", err)
	}
	i.tell(leads, nil)
	return nil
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

// followTopics returns once all the instance's watches are confirmed.
func (i instance) followTopics(client *clientv3.Client) {
	random := rand.New(rand.NewPCG(i.Seed, uint64(i.number)))
	var topics sync.WaitGroup
	topics.Go(func() { i.follow(client, globalKey) })
	for range servicesWatched {
		prefix := servicePrefix(i.popularServices.rank(random.Float64()))
		topics.Go(func() { i.follow(client, prefix, clientv3.WithPrefix()) })
	}
	for range configsWatched {
		key := configKey(i.popularConfigs.rank(random.Float64()))
		topics.Go(func() { i.follow(client, key) })
	}
	topics.Wait()
}

// follow lists a topic and watches it from the next revision.
func (i instance) follow(client *clientv3.Client, key string, options ...clientv3.OpOption) {
	seen := persist(i, func() (*clientv3.GetResponse, error) {
		return client.Get(client.Ctx(), key, options...)
	}).Header.Revision
	// Watch returns when the server has confirmed it.
	responses := client.Watch(client.Ctx(), key, append(options, clientv3.WithRev(seen+1))...)
	go func() {
		var err error
		for response := range responses {
			err = response.Err()
			for _, event := range response.Events {
				// Each write of this workload touches one key of a topic, and so does an expiry.
				if event.Kv.ModRevision <= seen {
					i.tell(broken, errors.New("a watch repeated an event or ran backwards"))
				}
				seen = event.Kv.ModRevision
			}
		}
		i.tell(broken, errors.Join(errors.New("a watch ended"), err))
	}()
}
