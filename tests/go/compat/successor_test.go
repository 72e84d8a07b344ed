//go:build thirdparty

package compat

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

func testNeverGoesBack(t *testing.T, service program) {
	s := newLedgerSite(t)
	s.serve()
	old := s.Nodes()
	successor, err := s.StartSuccessor(s.ctx)
	require.NoError(t, err)
	cluster.Kill(s.Nodes()...)
	s.files, err = s.RequireCertificates()
	require.NoError(t, err)
	require.NoError(t, successor.Start())
	log := filepath.Join(t.TempDir(), "log")
	s.run(slices.Concat(program{"sh", "-c", `exec "$@" 2>"$0"`, log}, service), "a", s.database).token()

	successor.Kill()
	for _, node := range old {
		require.NoError(t, node.Start())
	}
	s.admin = s.dial(cluster.Endpoints(old)...)
	s.until("the old cluster has refused the service", func() bool {
		text, err := os.ReadFile(log)
		require.NoError(t, err)
		require.Zero(t, s.count("elections/"))
		return strings.Count(string(text), "superseded") >= 2*len(old)
	})
}

func TestPythonNeverGoesBackFromASuccessor(t *testing.T) {
	testNeverGoesBack(t, program{tool("python/bin/python"), "-B", "../../../python/examples/service.py"})
}

func TestJavaNeverGoesBackFromASuccessor(t *testing.T) {
	testNeverGoesBack(t, program{"java", "--class-path", javaClassPath(), "example.Service"})
}
