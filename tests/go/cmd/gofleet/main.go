// Command gofleet plays a power blip with etcd's own Go client.
//
//	gofleet local -server target/release/tidewater -instances 10000
//
// Every instance is a clientv3.Client on default settings, with a concurrency.Session and an
// Election. One fleet starts, its processes are killed, and a second starts. Against a cluster that
// is already running, the fleet can be shared among machines:
//
//	gofleet load -endpoints URLS                                      once
//	gofleet play -endpoints URLS -start TIME -share 3/16 > 3.json     on each of the fleet's machines
//	gofleet sample -pid PID -metrics URL > node.jsonl                 on each node's machine
//	gofleet report *.json
//
// docs/internals/testing.md has the workloads, figures and checks.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"
)

const workerCommand = "worker"

var commands = map[string]func(context.Context, *flag.FlagSet, []string) error{
	"local":  localCommand,
	"load":   loadCommand,
	"play":   playCommand,
	"report": reportCommand,
	"sample": sampleCommand,
	workerCommand: func(context.Context, *flag.FlagSet, []string) error {
		return work(os.Stdin, os.Stdout)
	},
}

func main() {
	log.SetFlags(0)
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: gofleet local|load|play|sample|report [-help] [flags]")
	}
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	if err := commands[os.Args[1]](context.Background(), flags, os.Args[2:]); err != nil {
		log.Fatalf("FAIL\n%v", err)
	}
}

func loadCommand(ctx context.Context, flags *flag.FlagSet, args []string) error {
	var s store
	s.define(flags)
	keys := flags.Int("data-keys", defaultInstances*dataKeysPerInstance, "keys of 1 KiB to load")
	if err := flags.Parse(args); err != nil {
		return err
	}
	return load(ctx, s, *keys)
}

func playCommand(ctx context.Context, flags *flag.FlagSet, args []string) error {
	var b blip
	b.store.define(flags)
	b.define(flags, defaultInstances)
	flags.Func("start", "the Unix `time` at which the first fleet starts, the same for every share (default now)", unixTime(&b.Start))
	flags.DurationVar(&b.blipAfter, "blip-after", 0, "kill the first fleet this long after the start (default once it is ready)")
	flags.DurationVar(&b.outage, "outage", launchTime, "the time from that kill until the second fleet starts")
	flags.BoolVar(&b.once, "once", false, "start one fleet, with no blip before it")
	flags.DurationVar(&b.lifetime, "lifetime", 0, "kill the last fleet this long after its start, ready or not (default a TTL after it is ready)")
	flags.Func("share", "play share `I/N` of the fleet, from 1/N to N/N (default 1/1)", func(text string) error {
		_, err := fmt.Sscanf(text, "%d/%d", &b.Share, &b.Shares)
		return err
	})
	if err := flags.Parse(args); err != nil {
		return err
	}
	// What was seen before a failure is worth having.
	records, err := b.play(ctx)
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(records))
}

func reportCommand(_ context.Context, flags *flag.FlagSet, args []string) error {
	allowElection := flags.Bool("allow-election", false, "the leader was made to fail during a fleet's life")
	if err := flags.Parse(args); err != nil {
		return err
	}
	var records []*record
	for _, path := range flags.Args() {
		var share []*record
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &share)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		records = append(records, share...)
	}
	return judge(os.Stdout, records, *allowElection)
}

func (s *store) define(flags *flag.FlagSet) {
	flags.Func("endpoints", "the nodes' client `URLs`, separated by commas", func(text string) error {
		s.Endpoints = strings.Split(text, ",")
		return nil
	})
	flags.StringVar(&s.CACert, "cacert", "", "a `file` of the authorities that sign the nodes' certificates")
	flags.StringVar(&s.Cert, "cert", "", "the clients' certificate `file`")
	flags.StringVar(&s.Key, "key", "", "the `file` of its private key")
}

func (b *blip) define(flags *flag.FlagSet, instances int) {
	b.Share, b.Shares, b.outage = 1, 1, launchTime
	flags.IntVar(&b.Instances, "instances", instances, "size of the whole fleet")
	flags.IntVar(&b.EndpointsEach, "endpoints-each", 0, "give each client this many endpoints at random (default all)")
	flags.BoolVar(&b.Module, "module", false, "start each instance with Join from Tidewater's Go module, not with etcd's client")
	flags.BoolVar(&b.DialOptions, "dial-options", false, "give etcd's client Tidewater's dial options, with which it leaves a silent node")
	flags.BoolVar(&b.Patient, "patient", false, "let events wait for the next renewal's answer, except the global key's and the predecessor's")
	flags.BoolVar(&b.JSONValues, "json-values", false, "register records like JSON, not random bytes")
	flags.IntVar(&b.ServiceSize, "service-size", instancesPerService, "instances in each service")
	flags.IntVar(&b.ServicesWatched, "services-watched", servicesWatched, "services that each instance watches")
	flags.IntVar(&b.ConfigsWatched, "configs-watched", configsWatched, "config keys that each instance watches, beside the global key")
	flags.IntVar(&b.ValueBytes, "value-bytes", leasedValueBytes, "size of each leased value")
	flags.IntVar(&b.DataKeysEach, "data-keys-each", dataKeysPerInstance, "the background puts go to this many keys for each instance")
	flags.IntVar(&b.TTL, "ttl", 8, "each session's TTL in `seconds`")
	flags.DurationVar(&b.Ramp, "ramp", 30*time.Second, "the time over which a fleet starts")
	flags.DurationVar(&b.giveUp, "give-up", time.Minute, "stop waiting for a fleet this long after its last instance was due")
	flags.Uint64Var(&b.Seed, "seed", 1, "fixes each instance's endpoints and topics")
}

func unixTime(into *time.Time) func(string) error {
	return func(seconds string) error {
		since, err := time.ParseDuration(seconds + "s")
		*into = time.Unix(0, 0).Add(since)
		return err
	}
}
