package compat

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// TestEtcdctl calls this last, since it leaves authentication on.
func (c etcdctl) backUpUnderAudit(t *testing.T) {
	c.nodes = c.nodes[:1]
	for _, command := range []string{
		"user add root:secret", "user grant-role root root", "user add cron:secret",
		"role add tidewater:backup", "user grant-role cron tidewater:backup", "auth enable",
		"--user=cron:secret snapshot save " + filepath.Join(t.TempDir(), "backup"),
	} {
		c.run(strings.Fields(command)...)
	}
	output, _ := c.cmd("--user=cron:secret", "lease", "grant", "60").CombinedOutput()
	require.Contains(t, string(output), "permission denied")

	socket, _, err := websocket.DefaultDialer.Dial("ws://"+address(c.nodes[0].ClientURL)+"/v3/kv/put", nil)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"key":"d3M="}`)))

	for kind, record := range map[string]string{
		"backups": `"call":"Snapshot","outcome":"ok"`,
		"denials": `"call":"Put","key":"ws","outcome":"denied"`,
	} {
		require.Eventually(t, func() bool {
			text, _ := os.ReadFile(filepath.Join(c.nodes[0].DataDir, "audit", kind+".jsonl"))
			return strings.Contains(string(text), record)
		}, time.Minute, 20*time.Millisecond, record)
	}
}
