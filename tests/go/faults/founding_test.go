package faults

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

func leaveOutClusterState(node *cluster.Node) {
	node.Flags = slices.DeleteFunc(node.Flags, func(flag string) bool { return flag == "--initial-cluster-state=new" })
}

func TestWipedLoneFounderThatNobodyReachesFoundsNothing(t *testing.T) {
	s := layOutSite(t, 1)
	founder := s.nodes[0]
	leaveOutClusterState(founder)
	tidewater(t, slices.Concat([]string{"init"}, founder.Flags)...)
	s.start(founder)
	s.serve(founder)
	second := s.addMember(s.nodes)
	s.addMember([]*cluster.Node{founder, second})
	s.write(second, "grown", 10)

	s.wipe(founder)
	s.Isolate(founder)
	s.refuseToStart("tidewater init", founder)
	s.Heal()
	s.start(founder)
	s.serve(founder)
}

func TestStatusFailsWhileAMembersFlagsWouldFoundAgain(t *testing.T) {
	s := openSite(t, 1)
	founder := s.nodes[0]
	status := func() *exec.Cmd {
		return exec.CommandContext(s.ctx, os.Getenv(cluster.BinaryEnv), "status", "--endpoints="+founder.ClientURL)
	}
	s.eventually(founder, func() error { return status().Run() })
	s.addMember(s.nodes)
	report, err := status().CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(report), "would found a second cluster")

	leaveOutClusterState(founder)
	s.must(founder.Restart())
	s.eventually(founder, func() error { return status().Run() })
}

func TestLeaveToFoundLapsesInARunningMemberAndAfterALostDisk(t *testing.T) {
	s := layOutSite(t, 1)
	founder := s.nodes[0]
	leaveOutClusterState(founder)
	end := time.Now().Add(10 * time.Second)
	founder.SetFlag("--found-before", end.UTC().Format(time.RFC3339))
	s.start(founder)
	s.serve(founder)
	s.addMember(s.nodes)

	time.Sleep(time.Until(end))
	s.eventually(founder, func() error {
		return exec.CommandContext(s.ctx, os.Getenv(cluster.BinaryEnv), "status", "--endpoints="+founder.ClientURL).Run()
	})
	s.wipe(founder)
	s.Isolate(founder)
	s.refuseToStart("tidewater init", founder)
}
