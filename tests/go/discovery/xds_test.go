package discovery

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/xds"

	"tidewater/tests/internal/cluster"
)

// backend is a gRPC server with an HTTP health page. While it hangs, it answers on neither.
type backend struct {
	grpc_health_v1.UnimplementedHealthServer
	address, healthURL string
	hangs              atomic.Bool
}

func startBackend(t *testing.T) *backend {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	b, server := &backend{address: listener.Addr().String()}, grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, b)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	page := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { b.work(r.Context()) }))
	t.Cleanup(page.Close)
	b.healthURL = page.URL
	return b
}

func (b *backend) work(ctx context.Context) {
	if b.hangs.Load() {
		<-ctx.Done()
	}
}

func (b *backend) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	b.work(ctx)
	return &grpc_health_v1.HealthCheckResponse{}, ctx.Err()
}

// xdsSetup is a store with a resolver that serves xDS.
type xdsSetup struct {
	t                  *testing.T
	endpoint           string
	address, stateFile string
	resolver           *exec.Cmd
}

func startXDS(t *testing.T) *xdsSetup {
	if os.Getenv(cluster.BinaryEnv) == "" {
		t.Skipf("set %s to this build", cluster.BinaryEnv)
	}
	endpoint := cluster.StartT(t, cluster.Config{Size: 1, Direct: true}).Endpoints()[0]
	// No other test listens on this address, so the port is still free when the resolver restarts.
	address := fmt.Sprintf("127.253.%d.%d:0", os.Getpid()>>7%256, 1+os.Getpid()%128)
	s := &xdsSetup{t: t, endpoint: endpoint, address: address, stateFile: filepath.Join(t.TempDir(), "state")}
	s.startResolver()
	return s
}

func (s *xdsSetup) command(args ...string) *exec.Cmd {
	return exec.Command(os.Getenv(cluster.BinaryEnv), append(args, "--endpoints", s.endpoint)...)
}

func (s *xdsSetup) startResolver() (metricsURL string) {
	s.resolver = s.command("resolver", "--json", "--dns=127.0.0.1:0", "--http=127.0.0.1:0", "--xds", s.address, "--state-file", s.stateFile)
	s.resolver.Stderr = s.t.Output()
	output, err := s.resolver.StdoutPipe()
	require.NoError(s.t, err)
	background(s.t, s.resolver)
	var listeners struct{ XDS, HTTP string }
	require.NoError(s.t, json.NewDecoder(output).Decode(&listeners))
	s.address = listeners.XDS
	return "http://" + listeners.HTTP + "/metrics"
}

func (s *xdsSetup) register(flags ...string) *backend {
	b := startBackend(s.t)
	args := []string{"register", "api", b.address, "--ttl=120", "--check-http", b.healthURL, "--check-interval=50ms", "--fall=1"}
	background(s.t, s.command(append(args, flags...)...))
	return b
}

func (s *xdsSetup) dial(target string) grpc_health_v1.HealthClient {
	bootstrap := `{"xds_servers": [{"server_uri": %q, "channel_creds": [{"type": "insecure"}]}], "node": {"id": "test"}}`
	resolver, err := xds.NewXDSResolverWithConfigForTesting(fmt.Appendf(nil, bootstrap, s.address))
	require.NoError(s.t, err)
	conn, err := grpc.NewClient(target, grpc.WithResolvers(resolver), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	return grpc_health_v1.NewHealthClient(conn)
}

// countCalls returns how many of the calls each address answered. It stops at the first failure.
func countCalls(client grpc_health_v1.HealthClient, calls int, timeout time.Duration) (map[string]int, error) {
	counts := map[string]int{}
	for range calls {
		var server peer.Peer
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		_, err := client.Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.Peer(&server))
		cancel()
		if err != nil {
			return counts, err
		}
		counts[server.Addr.String()]++
	}
	return counts, nil
}

func requireReachesOnly(t *testing.T, client grpc_health_v1.HealthClient, addresses ...string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		counts, err := countCalls(client, 100, 500*time.Millisecond)
		assert.NoError(t, err)
		assert.ElementsMatch(t, addresses, slices.Collect(maps.Keys(counts)))
	}, time.Minute, 20*time.Millisecond)
}

func TestGRPCFindsAServiceByXDSAndStopsUsingAHungInstance(t *testing.T) {
	s := startXDS(t)
	first, second := s.register(), s.register()
	client := s.dial("xds:///api")
	requireReachesOnly(t, client, first.address, second.address)
	second.hangs.Store(true)
	requireReachesOnly(t, client, first.address)
	second.hangs.Store(false)
	requireReachesOnly(t, client, first.address, second.address)
}

func TestGRPCFollowsWeightsFiltersAndLeadersByXDS(t *testing.T) {
	s := startXDS(t)
	light, heavy := s.register("--site=east"), s.register("--site=east", "--tag=v2", "--weight=9")
	// gRPC would reject the whole list for this repeated address.
	require.NoError(t, s.command("put", "/services/api/repeated", light.address).Run())
	client := s.dial("xds:///api")
	requireReachesOnly(t, client, light.address, heavy.address)
	counts, err := countCalls(client, 1000, time.Minute)
	require.NoError(t, err)
	require.InDelta(t, 900, counts[heavy.address], 70) // Seven standard deviations.

	requireReachesOnly(t, s.dial("xds:///api/site=east/tag=v2"), heavy.address)
	background(t, s.command("elect", "/elections/ledger", light.address, "--ttl=120"))
	requireReachesOnly(t, s.dial("xds:///ledger/leader"), light.address)
}

func TestGRPCKeepsItsListWhenTheResolverReturnsWithoutStoreOrFile(t *testing.T) {
	s := startXDS(t)
	only := s.register()
	client := s.dial("xds:///api")
	requireReachesOnly(t, client, only.address)

	silentStore, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentStore.Close()
	require.NoError(t, s.resolver.Process.Kill())
	s.resolver.Wait()
	s.endpoint, s.stateFile = silentStore.Addr().String(), s.stateFile+".missing"
	metricsURL := s.startResolver()

	// The client is sent its listener and its cluster again, but no assignment.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get(metricsURL)
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.Contains(t, string(metrics), "_xds_responses_total 2\n")
	}, time.Minute, 20*time.Millisecond)
	_, err = countCalls(client, 100, time.Minute)
	require.NoError(t, err)
}
