package faults

import (
	"context"
	"strings"
	"testing"

	"tidewater/tests/internal/cluster"
	"tidewater/tests/internal/disk"
	"tidewater/tests/internal/load"
	"tidewater/tests/internal/trial"
)

// The nodes here go on answering heartbeats, and the others must commit all the same.

// putBulk repeats an unrecorded put until it succeeds.
func (s scene) putBulk(via *cluster.Node, valueBytes int) {
	s.t.Helper()
	s.await(trial.Patience, "a put", func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, load.CallTimeout)
		defer cancel()
		_, err := s.On(via).Etcd.Put(ctx, bulkKey(0), strings.Repeat("x", valueBytes))
		return err == nil
	})
}

func TestLeaderWhoseDataDiskHangsStopsNobody(t *testing.T) {
	// More than a node can hold unsealed and unapplied.
	const puts, valueBytes = 300, 1_000_000
	s := start(t, trial.Config{Voters: 3})
	leader, followers := s.roles()
	s.Load.Registers(pause)
	s.Note("stall the data disk of %v", leader)
	s.must(s.SetDisk(disk.State{Mode: disk.DataStalled}, leader))
	for range puts {
		s.putBulk(followers[0], valueBytes)
	}
	s.must(s.AwaitCommit(followers[1]))
}

func TestLeaderWhoseDiskHangsExitsOnSIGTERM(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 3})
	leader, followers := s.roles()
	s.Load.Registers(pause)
	s.Note("stall the disk of %v, and stop it", leader)
	s.must(s.SetDisk(disk.State{Mode: disk.Stalled}, leader))
	s.must(s.AwaitCommit(followers[0]))
	ctx, cancel := context.WithTimeout(s.ctx, trial.Patience)
	defer cancel()
	s.must(leader.Stop(ctx))
	s.must(s.SetDisk(disk.State{}, leader))
	s.must(leader.Start())
	s.must(s.AwaitCommit(leader))
}

// Repeated only after its first round, a renewal would wait for four syncs in all.
func TestRenewalIsRepeatedWhileItsSyncIsStillUnderWay(t *testing.T) {
	t.Parallel()
	s := start(t, trial.Config{Voters: 1})
	node := s.Voters[0]
	grant, err := s.On(node).Etcd.Grant(s.ctx, 600)
	s.must(err)
	s.must(s.SetDisk(disk.State{Mode: disk.Stalled}, node))
	go s.On(node).Etcd.KeepAliveOnce(s.ctx, grant.ID)
	s.await(trial.Patience, "two rounds at once", func() bool {
		pending, _ := node.Metric("etcd_server_proposals_pending")
		return pending >= 2
	})
	s.must(s.SetDisk(disk.State{}, node))
}

func TestLeaderWhoseLinkLosesLargePacketsStopsNobody(t *testing.T) {
	t.Parallel()
	narrow := cluster.Link{LargestPacket: 1400}
	s := start(t, trial.Config{Voters: 3, PlainDisks: true})
	leader, followers := s.roles()
	s.Load.Registers(pause)
	s.Note("lose the large packets of %v", leader)
	s.SetLinks([]*cluster.Node{leader}, followers, narrow)
	s.putBulk(followers[0], 4*narrow.LargestPacket)
	s.must(s.AwaitCommit(followers[1]))
}
