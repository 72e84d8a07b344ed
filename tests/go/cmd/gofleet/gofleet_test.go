package main

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"tidewater/tests/internal/cluster"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == workerCommand {
		main()
	}
	m.Run()
}

func TestTwoSharesMakeOneFleet(t *testing.T) {
	t.Parallel()
	playTwoShares(t, false)
}

func TestTwoSharesOfTheModuleMakeOneFleet(t *testing.T) {
	t.Parallel()
	playTwoShares(t, true)
}

func playTwoShares(t *testing.T, module bool) {
	c := cluster.StartT(t, cluster.Config{Size: 3, Flags: []string{"--election-timeout=5000"}})
	target := store{Endpoints: c.Endpoints()}
	require.NoError(t, load(t.Context(), target, 1000))
	p := plan{Instances: 101, EndpointsEach: 2, TTL: 5, Start: time.Now().Add(2 * time.Second), Ramp: time.Second, Shares: 2, Module: module, Patient: module, JSONValues: module}
	var shares errgroup.Group
	files := make([][]byte, p.Shares)
	for i := range files {
		shares.Go(func() error {
			records, err := blip{share: share{store: target, plan: p, Share: i + 1}, giveUp: time.Minute}.play(t.Context())
			files[i], _ = json.Marshal(records)
			return err
		})
	}
	require.NoError(t, shares.Wait())
	read := func(files ...[]byte) (all []*record) {
		for _, file := range files {
			var records []*record
			require.NoError(t, json.Unmarshal(file, &records))
			all = append(all, records...)
		}
		return all
	}

	var text strings.Builder
	require.NoError(t, judge(&text, read(files...), false), text.String())
	require.Equal(t, 2, strings.Count(text.String(), "101 of 101"), text.String())

	alone := judge(io.Discard, read(files[0]), false)
	require.ErrorContains(t, alone, "After the blip: 1 shares are missing")
	require.ErrorContains(t, alone, "After the blip: 50 instances never got ready")
}

func TestReportNamesWhatWentWrong(t *testing.T) {
	start := time.Unix(1000, 0)
	r := newRecord(plan{Instances: 2, TTL: 8, Start: start, Blip: start.Add(-time.Second), Ramp: 4 * time.Second, Shares: 1}, 1)
	for _, news := range []report{
		{Kind: ready, Instance: 0, After: 100 * time.Millisecond},
		{Kind: ready, Instance: 1, After: 2300 * time.Millisecond},
		{Kind: leads, Instance: 0, After: 7500 * time.Millisecond},
		{Kind: leads, Instance: 1, After: 9 * time.Second},
		{Kind: lost, Instance: 0},
		{Kind: timedOut, Error: "put"},
	} {
		r.note(news)
	}
	r.Registered, r.Terms = 1, map[uint64]bool{2: true, 3: true}

	var text strings.Builder
	err := judge(&text, []*record{r}, false)
	for _, figure := range []string{"100 300 ms", "2.30 s after the start", "7.50 s after the start; lag 0.50 s", "1 map[put:1]"} {
		require.Contains(t, text.String(), figure)
	}
	for _, failure := range []string{"1 elections", "1 instances gave their session up", "1 instances had no keys", "1 instances led after"} {
		require.ErrorContains(t, err, failure)
	}
}

func TestReportNamesTheSlowestShare(t *testing.T) {
	r := newRecord(plan{Instances: 6, Shares: 3}, 1, 2, 3)
	for instance, millis := range []time.Duration{10, 900, 40, 10, 900, 40} {
		r.note(report{Kind: ready, Instance: instance, After: millis * time.Millisecond})
	}
	var text strings.Builder
	r.print(&text)
	require.Contains(t, text.String(), "2/3, with a ready p99 of 900 ms against the median share's 40")
}

func TestOneFailureOnManySocketsIsOneRow(t *testing.T) {
	r := newRecord(plan{}, 1)
	for _, ends := range []string{"192.0.2.6:24746->192.0.2.1:2379", "[2001:db8::7]:171->[2001:db8::1]:2379"} {
		r.note(report{Kind: retried, Error: "put: read tcp " + ends + ": connection reset by peer"})
	}
	require.Equal(t, map[string]int{"put: read tcp: connection reset by peer": 2}, r.Counts[retried])
}

func TestViewNoticesGapsAndRepeats(t *testing.T) {
	event := func(revision, version int64) *clientv3.Event {
		return &clientv3.Event{Kv: &mvccpb.KeyValue{ModRevision: revision, Version: version}}
	}
	v := view{revision: 10, isOneKey: true, version: 1}
	require.NoError(t, v.advance(event(12, 2)))
	require.ErrorContains(t, v.advance(event(12, 2)), "repeated")
	require.ErrorContains(t, v.advance(event(20, 4)), "skipped")
}

func TestSampleHasTheNodeAndItsMachine(t *testing.T) {
	node := cluster.StartT(t, cluster.Config{Size: 1}).Nodes()[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	lines, out := io.Pipe()
	defer lines.Close()
	go func() { out.CloseWithError(sample(ctx, node.PID(), node.ClientURL+"/metrics", out)) }()
	r := reading{"scrape_failed": 1}
	for decoder := json.NewDecoder(lines); r["scrape_failed"] != 0; {
		r = reading{}
		require.NoError(t, decoder.Decode(&r))
	}
	require.Equal(t, 1.0, r["etcd_server_has_leader"])
	require.Positive(t, r["machine_busy_seconds_total"])
}
