package main

import (
	"time"

	"tidewater"
)

func init() {
	// A newer process replaces an older one that still runs. The id is drained and undrained.
	// The control does not drain.
	cases["undrain-lists-older"] = func() {
		c := NewCluster(1)
		reader, wrong, states := connect(c.Clients...), 0, ""
		const rounds = 12
		for round := range rounds {
			id := string(rune('a' + round))
			join := func(port uint16) *tidewater.Instance {
				return must(connect(c.Clients...).Join(within(10*time.Second), tidewater.Plan{TTL: 3 * time.Second, Services: []tidewater.ServiceInstance{
					{Service: "api", ID: id, Record: tidewater.Record{Address: "10.0.0.1", Port: port}},
				}}))
			}
			older := join(1111)
			newer := join(2222)
			if !until(5*time.Second, func() bool {
				return older.Registration() == tidewater.Replaced && newer.Registration() == tidewater.Listed
			}) {
				panic("the older instance was not replaced")
			}
			if !control {
				c.Command("drain", "api", id)
				time.Sleep(300 * time.Millisecond)
				c.Command("drain", "api", id, "--undo")
			}
			if !until(7*time.Second, func() bool {
				kvs := must(reader.Get(within(5*time.Second), tidewater.ServiceKey("api", id))).Kvs
				return len(kvs) == 1 && string(kvs[0].Value) == "10.0.0.1:2222"
			}) {
				wrong, states = wrong+1, "; the older is "+older.Registration().String()+", the newer "+newer.Registration().String()
			}
			if wrong == 3 {
				verdict(true, "in 3 of %d rounds the replaced process was listed for over two TTLs%s", round+1, states)
			}
		}
		verdict(wrong > 0, "in %d of %d rounds the replaced process was listed for over two TTLs%s", wrong, rounds, states)
	}
}
