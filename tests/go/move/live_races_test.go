package move

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// An etcd that returns would renew leases that Tidewater ends, so its silence must not pass for its end.
func TestAnEtcdThatGivesNoAnswerHasNotStopped(t *testing.T) {
	t.Parallel()
	m := startEtcd(t, 1, true)
	m.found(m.snapshot())
	m.refuses("--switch command failed", "cut-over", "--switch", "false")

	withoutAuthority := m.tidewater.command("move", "cut-over", "--etcd", m.etcd.Endpoints()[0], "--switch", "true", "--timeout", "3s")
	output, _ := withoutAuthority.CombinedOutput()
	require.Contains(t, string(output), "may still run")

	m.etcd.Nodes()[0].Pause()
	m.refuses("may still run", "cut-over", "--switch", "true", "--timeout", "3s")
	require.Contains(t, m.run("status"), "sealed")

	// A port that is forwarded to a container stays open, and closes each connection.
	m.etcd.Nodes()[0].Kill()
	require.Contains(t, m.tidewater.run("move", "cut-over", "--etcd", m.balanced[0], "--switch", "true"), "has taken etcd's place")
}

func TestARepeatedCutOverMustNameEveryMemberToo(t *testing.T) {
	t.Parallel()
	m := startEtcd(t, 1, false)
	m.found(m.snapshot())
	m.refuses("--switch command failed", "cut-over", "--switch", "false")
	must(m.dial("").MemberAddAsLearner(t.Context(), []string{"http://127.0.0.1:1"}))
	m.refuses("etcd has 2 members", "cut-over", "--switch", "false")
}

func TestAWriteThatEtcdTakesDuringTheSwitchIsKept(t *testing.T) {
	t.Parallel()
	ctx, m := t.Context(), startEtcd(t, 1, false)
	client := m.dial("")
	m.found(m.snapshot())
	command, finish := m.cutOverUntilSwitch()
	must(client.AlarmDisarm(ctx, &clientv3.AlarmMember{}))
	must(client.Put(ctx, "/acknowledged", ""))
	eventually(t, "the write is noticed", func() bool { return strings.Contains(command.output(), "alarm was lifted") })
	m.switchClients()
	finish()
	require.Error(t, command.wait(t))
	require.Contains(t, command.output(), "Start etcd")
	m.refuses("etcd:", "cut-over", "--switch", "true", "--timeout", "2s")

	m.etcd.restart()
	m.cutOver()
	require.EqualValues(t, 1, must(client.Get(ctx, "/acknowledged")).Count)
}

// cutOverUntilSeal starts a cut-over, and returns once etcd is fenced. Its seal never arrives.
// interrupt sends it SIGTERM, and returns what it printed.
func (m *liveMove) cutOverUntilSeal() (command *background, interrupt func() string) {
	const tagOfEnter = 8 << 3
	var isHeld atomic.Bool
	proxy, _ := m.tidewater.holding("MoveStep", func(call *http.Request) bool {
		body := must(io.ReadAll(call.Body))
		call.Body = io.NopCloser(bytes.NewReader(body))
		isHeld.Store(true)
		return body[len(body)-2] != tagOfEnter
	})
	command = m.tidewater.spawn(m.arguments("cut-over", "--switch", "false", "--endpoints", proxy, "--timeout", "60s")...)
	eventually(m.t, "the seal is held", isHeld.Load)
	return command, func() string {
		require.NoError(m.t, command.command.Process.Signal(syscall.SIGTERM))
		require.Error(m.t, command.wait(m.t))
		return command.output()
	}
}

func TestACutOverThatEndsBeforeItsSealSparesAnother(t *testing.T) {
	t.Parallel()
	ctx, m := t.Context(), startEtcd(t, 1, false)
	client := m.dial("")
	m.found(m.snapshot())
	_, interrupt := m.cutOverUntilSeal()
	require.Contains(t, interrupt(), "etcd takes writes again")
	must(client.Put(ctx, "/interrupted", ""))

	killed, _ := m.cutOverUntilSeal()
	killed.kill()
	require.Contains(t, m.run("status"), "etcd refuses writes")
	m.run("abandon")
	must(client.Put(ctx, "/killed", ""))

	_, interrupt = m.cutOverUntilSeal()
	other, finish := m.cutOverUntilSwitch()
	require.Contains(t, interrupt(), "Neither side takes writes")
	m.switchClients()
	finish()
	require.NoError(t, other.wait(t))
	require.EqualValues(t, 2, must(client.Get(ctx, "/", clientv3.WithPrefix())).Count)
}
