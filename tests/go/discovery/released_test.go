// Package discovery tests this build's registrations against consumers from the last release.
package discovery

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"tidewater/tests/internal/cluster"
)

// release is the commit of the last release.
const release = "25792395"

func buildConsumer(t *testing.T) string {
	folder := t.TempDir()
	script := `git -C ../../.. archive "$1" go | tar -x -C "$2" && cp -r testdata/consumer "$2/go" && go -C "$2/go" build -o "$2" ./consumer`
	output, err := exec.Command("sh", "-c", script, "sh", release, folder).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(folder, "consumer")
}

func background(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		command.Process.Kill()
		command.Wait()
	})
}

// The release's "discover" stands for its Rust library, whose view of a service it prints.
func TestReleasedLibrariesSeeOnlyTheAddressesOfHealthyInstances(t *testing.T) {
	released, current := os.Getenv("TIDEWATER_RELEASE_BIN"), os.Getenv(cluster.BinaryEnv)
	if released == "" || current == "" {
		t.Skipf("set %s and TIDEWATER_RELEASE_BIN to this build and to build %s", cluster.BinaryEnv, release)
	}
	endpoint, folder := cluster.StartT(t, cluster.Config{Size: 1, Direct: true}).Endpoints()[0], t.TempDir()
	command := func(binary string, args ...string) *exec.Cmd {
		return exec.Command(binary, append(args, "--endpoints", endpoint)...)
	}
	var addresses []string
	for range 5 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		addresses = append(addresses, listener.Addr().String())
	}
	slices.Sort(addresses)
	makeFail := func(address string) { require.NoError(t, os.WriteFile(filepath.Join(folder, address), nil, 0o600)) }
	makeFail(addresses[4])
	background(t, command(released, "register", "api", addresses[0], "--ttl=120"))
	for _, address := range addresses[1:] {
		check := fmt.Sprintf("test ! -e %q", filepath.Join(folder, address))
		background(t, command(current, "register", "api", address, "--ttl=120", "--tag=v2", "--weight=3", "--check-interval=50ms", "--check-command", check))
	}
	consumer := exec.Command(buildConsumer(t), endpoint)
	requests, err := consumer.StdinPipe()
	require.NoError(t, err)
	output, err := consumer.StdoutPipe()
	require.NoError(t, err)
	background(t, consumer)
	replies := bufio.NewScanner(output)
	untilUsed := func(used []string) {
		t.Helper()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			fmt.Fprintln(requests)
			replies.Scan()
			assert.Equal(t, fmt.Sprint(used, addresses[:4]), replies.Text())
			listed, _ := command(released, "discover", "api").Output()
			assert.Equal(t, used, slices.Compact(strings.Fields(string(listed))))
		}, time.Minute, 20*time.Millisecond)
	}

	untilUsed(addresses[:4])
	makeFail(addresses[3])
	untilUsed(addresses[:3])
	require.NoError(t, command(current, "drain", "api", addresses[2]).Run())
	untilUsed(addresses[:2])
}
