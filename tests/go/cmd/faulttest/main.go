// Command faulttest runs a recorded load under faults and checks the record against the promises.
//
//	faulttest -server target/release/tidewater -seed 7 -duration 10m   start a cluster and disturb it
//	faulttest -endpoints a:2379,b:2379,c:2379 -duration 5m             the faults come from outside
//	faulttest -check record.json.gz                                    check a saved record again
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"tidewater/tests/internal/check"
	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/history"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/nemesis"
	"tidewater/tests/internal/trial"
)

var (
	server    = flag.String("server", os.Getenv(cluster.BinaryEnv), "the tidewater or etcd `binary` to start")
	older     = flag.String("upgrade-from", "", "start on this older `binary`, and upgrade to -server under faults before -duration begins")
	flags     = flag.String("server-flags", "--snapshot-count=500", "`flags` for every node, split at spaces")
	voters    = flag.Int("voters", 5, "number of voters, at least 3")
	replicas  = flag.Int("replicas", 0, "number of non-voting replicas")
	useTLS    = flag.Bool("tls", false, "encrypt client and peer traffic in a cluster that this command starts")
	ballast   = flag.Int("ballast", 10, "`MiB` of data that is written first, and seldom changes")
	compact   = flag.Bool("compact", true, "compact the whole cluster's history every few seconds")
	commands  = flag.String("commands", "", "also run this tidewater `binary`'s put, watch, lock and backup; not with -tls")
	seed      = flag.Uint64("seed", 1, "fixes the choice of faults and seeds the load")
	faults    = flag.String("faults", "", fmt.Sprint("comma-separated `names` of the faults to deal (default all): ", nemesis.Catalogue))
	endpoints = flag.String("endpoints", "", "drive these comma-separated `URLs` and deal no faults")
	saved     = flag.String("check", "", "only check this saved `record`")
	duration  = flag.Duration("duration", 5*time.Minute, "how long the load runs")
	pause     = flag.Duration("pause", 10*time.Millisecond, "mean rest of each reader and writer between calls")
	instances = flag.Int("instances", 100, "number of clients with a session, watches and an election")
	joined    = flag.Int("joined", 30, "number of instances of the Go module, whose views and leaderships are recorded")
	residents = flag.Int("residents", 120, "number of lasting sessions, which crowd onto two nodes")
	parent    = flag.String("dir", "", "`folder` under which a failed run leaves its logs, data and record (default: the system's for temporary files)")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(); err != nil {
		log.Fatalf("FAIL\n%v", err)
	}
	log.Print("PASS")
}

func run() error {
	if *saved != "" {
		record, err := history.Load(*saved)
		if err != nil {
			return err
		}
		return trial.Verdict(record)
	}
	if *voters < 3 || *pause <= 0 || *server == "" && *endpoints == "" {
		return errors.New("give -server or -endpoints, at least 3 -voters, and a -pause above zero")
	}
	if *commands != "" && *useTLS {
		return errors.New("-commands cannot verify the self-signed certificates of -tls")
	}
	dir, err := os.MkdirTemp(*parent, fmt.Sprintf("faulttest-%d-", *seed))
	if err != nil {
		return err
	}
	drive := disturbOwnCluster
	if *endpoints != "" {
		drive = driveEndpoints
	}
	record, err := drive(dir)
	if record != nil {
		log.Print(load.Summary(record))
		log.Print("longest time without an acknowledged write: ", check.LongestStall(record.Ops, 0, *duration).Round(time.Millisecond))
	}
	if err != nil {
		return fmt.Errorf("%w\nkept %s", err, dir)
	}
	return os.RemoveAll(dir)
}

func startWorkloads(l *load.Load, dir string) {
	if *commands != "" {
		l.Commands(*commands, dir)
	}
	l.Mix(*pause, *instances)
	l.Joined(*joined)
	l.Residents(*residents)
	l.Tenant(5 * *pause)
	l.Dates(2 * *pause)
	l.Tree(*pause)
	l.OldValues(*ballast)
	if *compact {
		l.Compactions()
	}
}

func disturbOwnCluster(dir string) (*history.Record, error) {
	chosen := nemesis.Catalogue
	if *faults != "" {
		var err error
		if chosen, err = nemesis.Select(strings.Split(*faults, ",")...); err != nil {
			return nil, err
		}
	}
	t, err := trial.Start(trial.Config{
		Command: cluster.Command(cmp.Or(*older, *server)), Dir: dir, Flags: strings.Fields(*flags),
		Voters: *voters, Replicas: *replicas, TLS: *useTLS, BallastMiB: *ballast, Seed: *seed, Logf: log.Printf,
	})
	if err != nil {
		return nil, err
	}
	startWorkloads(t.Load, dir)
	var rounds error
	if *older != "" {
		rounds = nemesis.Upgrade(t, chosen, *server)
	}
	if rounds == nil {
		rounds = nemesis.Run(t, chosen, *duration)
	}
	if rounds != nil {
		log.Print("a round failed; checking the record so far")
	}
	record, verdict := t.Finish()
	return record, errors.Join(rounds, verdict)
}

func driveEndpoints(dir string) (*history.Record, error) {
	ctx, cancel := trial.Deadline()
	defer cancel()
	l, err := load.Start(ctx, strings.Split(*endpoints, ","), *seed)
	if err != nil {
		return nil, err
	}
	if err := l.Ballast(ctx, *ballast); err != nil {
		l.Close()
		return nil, err
	}
	startWorkloads(l, dir)
	const reportEvery = 5 * time.Second
	for l.Now() < *duration {
		time.Sleep(min(reportEvery, *duration-l.Now()))
		log.Printf("%7.2fs %s  revision %d, %d calls", l.Now().Seconds(), time.Now().UTC().Format(time.TimeOnly), l.Head(), len(l.Ops()))
	}
	return trial.Judge(l, dir)
}
