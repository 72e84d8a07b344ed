package main

import (
	"errors"
	"os"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// A waiter's session ends, and the holder leaves. Mutex.Lock should return ErrSessionExpired.
// The control runs on etcd.
func init() {
	cases["lapsed-mutex"] = func() {
		if control {
			must(0, os.Setenv("SERVER", "etcd"))
		}
		client := must(etcd.New(etcd.Config{Endpoints: NewCluster(1).Clients}))
		first, second := must(concurrency.NewSession(client)), must(concurrency.NewSession(client))
		must(0, concurrency.NewMutex(first, "job").Lock(bg))
		outcome := make(chan error)
		go func() { outcome <- concurrency.NewMutex(second, "job").Lock(bg) }()
		if !until(time.Minute, func() bool { return must(client.Get(bg, "job/", etcd.WithPrefix())).Count == 2 }) {
			panic("the waiter did not queue")
		}
		must(0, second.Close())
		must(0, first.Close())
		err := <-outcome
		verdict(!errors.Is(err, concurrency.ErrSessionExpired), "Lock returned: %v", err)
	}
}
