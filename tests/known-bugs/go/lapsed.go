package main

import (
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
)

// lapsed-mutex: the session of a waiter for etcd's Mutex ends, after its token has been compacted.
// The control compacts nothing.
func init() {
	cases["lapsed-mutex"] = func() {
		client := must(clientv3.New(clientv3.Config{Endpoints: NewCluster(1).Clients, Logger: zap.NewNop()}))
		session := func() *concurrency.Session { return must(concurrency.NewSession(client)) }
		holder, waiter, outcome := session(), session(), make(chan error)
		must(0, concurrency.NewMutex(holder, "job").Lock(bg))
		go func() { outcome <- concurrency.NewMutex(waiter, "job").Lock(within(time.Minute)) }()
		if !until(time.Minute, func() bool { return must(client.Get(bg, "job/", clientv3.WithPrefix())).Count == 2 }) {
			panic("the waiter did not queue")
		}
		// Its watch has begun by then.
		time.Sleep(2 * time.Second)
		if later := must(client.Put(bg, "elsewhere", "")); !control {
			must(client.Compact(bg, later.Header.Revision))
		}
		must(0, errors.Join(waiter.Close(), holder.Close()))
		err := <-outcome
		verdict(!errors.Is(err, concurrency.ErrSessionExpired), "Lock returned %T: %v", err, err)
	}
}
