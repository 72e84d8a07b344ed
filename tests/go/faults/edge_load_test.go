package faults

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/trial"
)

func TestEdgeMeasuresTheQueueOnItsLink(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 3, Dir: keptDir(t)})
	voters := c.Nodes()
	edge := c.StartEdgeT(t, voters)
	fillLink(t, c, edge)

	// A queue at its source alone is not the edge's own.
	c.Delay(0, edge)
	c.SetLink(sourceOf(t, voters), edge, cluster.Link{Delay: linkQueue})
	require.Eventually(t, func() bool {
		queue, err := edge.Metric("tidewater_network_queue_seconds")
		return err == nil && queue < linkQueue.Seconds()/2
	}, trial.Patience, pause, "the edge took its source's queue for its own")
}

// One that lags among many that do not is given the leader's permit, and so sends its clients away.
func TestEdgeThatLagsStops(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 1, Dir: keptDir(t)})
	voters := c.Nodes()
	var edges []*cluster.Node
	for range 5 {
		edges = append(edges, c.StartEdgeT(t, voters))
	}
	c.Delay(300*time.Millisecond, edges[0])
	// It is one condition, since the permit is rightly withdrawn whenever the machine stalls the others.
	isUnready := func(edge *cluster.Node) bool { return edge.Ready() != nil }
	require.Eventually(t, func() bool {
		stopped, _ := edges[0].Metric("tidewater_stopped")
		return stopped == 1 && isUnready(edges[0]) && !slices.ContainsFunc(edges[1:], isUnready)
	}, trial.Patience, pause, "the late edge has not stopped, or another has")
}

func TestEdgePrefersASourceInItsOwnSite(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 3, Direct: true, Dir: keptDir(t), Prepare: func(node *cluster.Node) error {
		node.SetFlag("--site", []string{"east", "east", "west"}[min(node.Index, 2)])
		return nil
	}})
	voters := c.Nodes()
	near, others := voters[2], voters[:2]
	near.Kill()
	for range 3 {
		c.StartEdgeT(t, voters)
	}
	sourceOf(t, others)
	require.NoError(t, near.Start())
	awaitMetric(t, near, "tidewater_edges", 3)
}

func TestEdgeHasSeriesForItsTenants(t *testing.T) {
	t.Parallel()
	c := cluster.StartT(t, cluster.Config{Size: 1, Direct: true, Dir: keptDir(t)})
	edge := c.StartEdgeT(t, c.Nodes())
	words := strings.Fields("limit set --prefix /batch/ --bytes 1KiB --watches 1 --endpoints " + edge.ClientURL)
	output, err := exec.Command(os.Getenv(cluster.BinaryEnv), words...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	ctx, cancel := trial.Deadline()
	defer cancel()
	client := cluster.DialT(t, edge.ClientURL)
	_, err = client.Put(ctx, "/batch/key", strings.Repeat("x", 2000))
	require.ErrorContains(t, err, "over the limit")
	require.True(t, (<-client.Watch(ctx, "/batch/a", clientv3.WithCreatedNotify())).Created)
	series := func(name, resource string) string {
		return `tidewater_limit_` + name + `{kind="prefix",tenant="/batch/",resource="` + resource + `"}`
	}
	awaitMetric(t, edge, series("hits_total", "bytes"), 1)
	awaitMetric(t, edge, series("used", "watches"), 1)
	_, err = edge.Metric(series("used", "bytes"))
	require.Error(t, err, "it claims to know the bytes of the whole store")
}

func TestEdgesLeaveASourceThatKeepsPausing(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3, Edges: 2, Direct: true, PlainDisks: true})
	_, followers := s.roles()
	slow, others := followers[0], cluster.Except(s.Voters, followers[0])
	awaitMetric(t, slow, "tidewater_edges", 1)
	// No pause is long enough for an edge to give its link up.
	s.await(trial.Patience, "the others to feed both", func() bool {
		slow.Pause()
		time.Sleep(800 * time.Millisecond)
		slow.Resume()
		time.Sleep(100 * time.Millisecond)
		first, _ := others[0].Metric("tidewater_edges")
		second, _ := others[1].Metric("tidewater_edges")
		return first+second == 2
	})
}
