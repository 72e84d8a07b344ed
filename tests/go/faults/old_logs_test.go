package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/tests/internal/cluster"
)

// awaitLog waits until the end of the node's log contains the text.
func (s *site) awaitLog(node *cluster.Node, text string) {
	s.t.Helper()
	s.eventually(node, func() error {
		if !strings.Contains(node.LogTail(), text) {
			return fmt.Errorf("it has not logged %q", text)
		}
		return nil
	})
}

// The operator copies every log ahead of a move to --wal-dir, and forgets to copy them again.
func TestVotersWaitIfAllStartOnOldCopiesOfTheirLogs(t *testing.T) {
	s := openSite(t, 3)
	stopAll := func() {
		for _, node := range s.nodes {
			s.must(node.Stop(s.ctx))
		}
	}
	copyLogs := func() {
		for _, node := range s.nodes {
			s.must(os.RemoveAll(walDir(node)))
			s.must(os.CopyFS(walDir(node), os.DirFS(filepath.Join(node.DataDir, "log"))))
		}
	}
	stopAll()
	copyLogs()
	s.start(s.nodes...)
	s.write(s.nodes[0], "after the copies", 10)
	s.serve(s.nodes...)
	stopAll()

	for _, node := range s.nodes {
		separateLog(node)
	}
	s.start(s.nodes...)
	for _, node := range s.nodes {
		s.awaitLog(node, "a copy that may be old")
	}
	cluster.Kill(s.nodes...)
	copyLogs()
	s.start(s.nodes...)
	s.serve(s.nodes...)
}
