package main

import (
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
)

// lapsed-mutex: the session of a waiter for etcd's Mutex ends, after somebody has campaigned elsewhere
// with an empty value. In the control that campaign has a value.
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
		value := ""
		if control {
			value = "up"
		}
		must(0, concurrency.NewElection(session(), "elsewhere").Campaign(bg, value))
		must(0, errors.Join(waiter.Close(), holder.Close()))
		err := <-outcome
		verdict(!errors.Is(err, concurrency.ErrSessionExpired), "Lock returned %T: %v", err, err)
	}
}
