package clusters

import (
	"context"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

func smallPlan(only string) Plan {
	return Plan{Only: regexp.MustCompile(only), Rounds: 1, Turn: 50 * time.Millisecond, Instances: 101, Ramp: 200 * time.Millisecond, Limit: time.Minute}
}

func startTidewater(t *testing.T) Store {
	store, err := StartEtcdAPI(os.Getenv(cluster.BinaryEnv), Placement{Dir: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func requireFullTable(t *testing.T, store Store) {
	var table strings.Builder
	require.NoError(t, smallPlan("").Compare(&table, []Contender{{"store", store}}))
	require.Len(t, regexp.MustCompile(`\| [1-9]\d* \(`).FindAllString(table.String(), -1), 2*len(loops)+3, table.String())
}

func TestTidewaterPassesEveryWorkload(t *testing.T) { requireFullTable(t, startTidewater(t)) }

func TestZooKeeperPassesEveryWorkload(t *testing.T) {
	classPath := os.Getenv("ZOOKEEPER_CLASSPATH")
	if classPath == "" {
		t.Skip("ZOOKEEPER_CLASSPATH is not set")
	}
	store, err := StartZooKeeper(classPath, Placement{Dir: t.TempDir()})
	require.NoError(t, err)
	defer store.Close()
	requireFullTable(t, store)
}

// A faultyStore's clients write other values than they are given.
type faultyStore struct{ Store }

type faultyClient struct{ Client }

func (s faultyStore) Dial(node int) (Client, error) {
	client, err := s.Store.Dial(node)
	return faultyClient{client}, err
}

func (c faultyClient) Create(ctx context.Context, key, _ string) error {
	return c.Client.Create(ctx, key, "wrong")
}

func (c faultyClient) Put(ctx context.Context, key, _ string) (int64, error) {
	return c.Client.Put(ctx, key, "wrong")
}

func TestAWrongAnswerGetsNoFigure(t *testing.T) {
	store := startTidewater(t)
	var table strings.Builder
	err := smallPlan("1 client: .*ts").Compare(&table, []Contender{{"right", store}, {"faulty", faultyStore{store}}})
	require.ErrorContains(t, err, "does not hold what was last written")
	require.Equal(t, 4, strings.Count(table.String(), ") | failed |"), table.String())
}

func TestAFleetNeedsCurrentViewsAndOneLeaderForEachService(t *testing.T) {
	f := &fleet{leaders: make([]atomic.Int64, 1)}
	setCurrent := f.newView()
	require.ErrorContains(t, f.check(), "1 watches")
	setCurrent(true)
	require.ErrorContains(t, f.check(), "0 leaders")
	f.leaders[0].Add(1)
	require.NoError(t, f.check())
	f.leaders[0].Add(1)
	require.ErrorContains(t, f.check(), "2 leaders")
	setCurrent(false)
	require.ErrorContains(t, f.check(), "1 watches")
}
