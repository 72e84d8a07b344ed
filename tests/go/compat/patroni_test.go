//go:build thirdparty

package compat

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The shortest leader lease that Patroni accepts.
const patroniTTL = 20 * time.Second

const patroniConfig = `
scope: shop
name: pg%[1]d
restapi: {listen: "%[2]s:18008", connect_address: "%[2]s:18008"}
etcd3: {hosts: [%[3]s]}
bootstrap:
  dcs: {ttl: %[5]d, loop_wait: 2, retry_timeout: 8}
  initdb: [no-sync]
postgresql:
  listen: "%[2]s:15432"
  connect_address: "%[2]s:15432"
  data_dir: %[4]s/pg%[1]d
  pgpass: %[4]s/pgpass%[1]d
  pg_hba: [host all all 127.0.0.0/8 trust, host replication all 127.0.0.0/8 trust]
  parameters: {unix_socket_directories: ""}
  authentication: {superuser: {username: postgres}, replication: {username: replicator}}
`

func TestPatroniFailsOver(t *testing.T) {
	r := newRig(t)
	// Not t.TempDir, whose parent an unprivileged user cannot enter.
	dir, err := os.MkdirTemp("", "patroni")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	// PostgreSQL refuses to run as root.
	attributes := &syscall.SysProcAttr{}
	if os.Getuid() == 0 {
		const nobody = 65534
		attributes.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		require.NoError(t, os.Chown(dir, nobody, nobody))
	}

	var hosts []string
	for _, endpoint := range r.Endpoints() {
		hosts = append(hosts, strconv.Quote(address(endpoint)))
	}
	start := func(index int) *process {
		config := fmt.Appendf(nil, patroniConfig, index, r.host(index), strings.Join(hosts, ","), dir, int(patroniTTL.Seconds()))
		cmd := r.command(tool("patroni/bin/patroni"), writeFile(t, dir, fmt.Sprint(index, ".yml"), config))
		cmd.Dir, cmd.SysProcAttr = dir, attributes
		cmd.Env = []string{"PATH=" + tool("patroni/bin") + ":/usr/bin:/bin"}
		return r.start(cmd)
	}
	sql := func(index int, statement string) string {
		psql := r.command(tool("patroni/bin/psql"), "-h", r.host(index), "-p", "15432", "-U", "postgres", "-Atc", statement)
		output, _ := psql.CombinedOutput()
		return strings.TrimSpace(string(output))
	}
	await := func(index int, statement, expected string) {
		require.Eventually(t, func() bool { return sql(index, statement) == expected }, patience, 5*poll, statement)
	}

	primary := start(0)
	await(0, "select pg_is_in_recovery()", "f")
	sql(0, "create table orders as select 1 as id")
	start(1)
	await(1, "select id, pg_is_in_recovery() from orders", "1|t")

	// Losing the store's leader must not cost the database its primary.
	client := r.dial(r.Endpoints()...)
	leaderKey := func() string {
		response, err := client.Get(r.ctx, "/service/shop/leader")
		require.NoError(t, err)
		require.Len(t, response.Kvs, 1)
		return fmt.Sprintf("%s since %d", response.Kvs[0].Value, response.Kvs[0].CreateRevision)
	}
	before := leaderKey()
	r.killLeader()
	time.Sleep(patroniTTL + 2*time.Second)
	require.Equal(t, before, leaderKey())
	require.Equal(t, "INSERT 0 1", sql(0, "insert into orders values (2)"))
	await(1, "select count(*) from orders", "2")

	// The primary's host dies without giving the key up, so its lease has to expire.
	pidFile, err := os.ReadFile(filepath.Join(dir, "pg0", "postmaster.pid"))
	require.NoError(t, err)
	postmaster, err := strconv.Atoi(strings.Fields(string(pidFile))[0])
	require.NoError(t, err)
	require.NoError(t, primary.Process.Kill())
	require.NoError(t, syscall.Kill(postmaster, syscall.SIGQUIT))
	await(1, "select count(*), pg_is_in_recovery() from orders", "2|f")
	require.Contains(t, leaderKey(), "pg1 since")
}
