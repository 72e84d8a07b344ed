package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	awaitMetric(t, edges[0], "tidewater_stopped", 1)
	require.Error(t, edges[0].Ready())
	for _, edge := range edges[1:] {
		require.NoError(t, edge.Ready())
	}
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
