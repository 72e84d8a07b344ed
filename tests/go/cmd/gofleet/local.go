package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"time"

	"tidewater/tests/internal/cluster"
)

// localCommand starts a cluster on this machine, and plays the whole blip against it.
func localCommand(ctx context.Context, flags *flag.FlagSet, args []string) error {
	var b blip
	b.define(flags, 10000)
	server := flags.String("server", os.Getenv(cluster.BinaryEnv), "the tidewater or etcd `binary` to start")
	nodes := flags.Int("nodes", 5, "number of voters")
	cores := flags.Int("cores", 3, "cores for each node, with the rest for the fleet; 0 pins nothing")
	keys := flags.Int("data-keys", 0, "keys of 1 KiB to load first")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if *server == "" || *nodes < 1 {
		return errors.New("give -server, and -nodes above zero")
	}
	if b.FirstCore = *nodes * *cores; b.FirstCore < 0 || b.FirstCore >= runtime.NumCPU() {
		return fmt.Errorf("%d cores leave none for the fleet; lower -cores", runtime.NumCPU())
	}
	dir, err := os.MkdirTemp("", "gofleet-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := cluster.Start(cluster.Config{
		Command: cluster.Command(*server), Size: *nodes, Dir: dir, Direct: true, Cores: *cores,
	})
	if err != nil {
		return err
	}
	defer c.Close()
	b.Endpoints = c.Endpoints()
	if err := load(ctx, b.store, *keys); err != nil {
		return err
	}
	before, beforeErr := cpuTime(c)
	records, playErr := b.play(ctx)
	after, afterErr := cpuTime(c)
	fmt.Printf("Nodes' CPU for both fleets: %.0f s\n", (after - before).Seconds())
	return errors.Join(beforeErr, playErr, afterErr, judge(os.Stdout, records, false))
}

// cpuTime fails if a node has crashed.
func cpuTime(c *cluster.Cluster) (total time.Duration, err error) {
	for _, node := range c.Nodes() {
		used, cpuErr := node.CPUTime()
		total, err = total+used, errors.Join(err, cpuErr, node.Crashed())
	}
	return total, err
}
