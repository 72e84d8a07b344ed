package main

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater"
)

// drain-put: the first write of a join is lost with its connection. The instance leaves, and its
// drain puts the key again with the plan's own value. In the control nothing is lost.
func init() {
	cases["drain-put"] = func() {
		const key, value = "/peers/a", "the plan's value"
		c := NewCluster(1)
		relay := must(net.Listen("tcp", address()))
		var hasLost atomic.Bool
		go func() {
			for {
				near, far := must(relay.Accept()), must(net.Dial("tcp", c.Clients[0]))
				go func() { _, _ = io.Copy(near, far) }()
				go func() {
					defer near.Close()
					for data := make([]byte, 1<<16); ; {
						n, err := near.Read(data)
						if err != nil || !control && bytes.Contains(data[:n], []byte(value)) && !hasLost.Swap(true) {
							return
						}
						_, _ = far.Write(data[:n])
					}
				}()
			}
		}()
		client, direct := connect(relay.Addr().String()), connect(c.Clients[0])
		// A plan this large joins over etcd's API, where the lost write has the session's own lease.
		keys := map[string]string{key: value, "/peers/padding": strings.Repeat("x", 40<<10)}
		instance := must(client.Join(within(time.Minute), tidewater.Plan{TTL: time.Hour, Keys: keys}))
		lease := must(instance.Session(bg)).Lease()
		must(0, instance.Leave(bg, func(context.Context) error {
			must(0, instance.Deregistered(bg))
			must(direct.Put(bg, key, value, clientv3.WithLease(lease)))
			isGone := until(10*time.Second, func() bool { return must(direct.Get(bg, key)).Count == 0 })
			verdict(isGone, "the drain's put was deleted: %v", isGone)
			return nil
		}))
	}
}
