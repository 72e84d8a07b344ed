// Package front checks what single clients get from a node's client port: the protocols that it
// speaks, calls that are given up, watches that resume, and nodes that are not ready.
package front

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tidewater/tests/internal/cluster"
)

const (
	patience = 40 * time.Second
	poll     = 20 * time.Millisecond
	// longTTL is in seconds. No test lets such a lease expire.
	longTTL = 600
)

// rig is a cluster under one test.
type rig struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
	// first is the only node of most tests.
	first *cluster.Node
}

// newRig starts a cluster for a test that runs beside others.
func newRig(t *testing.T, config cluster.Config) *rig {
	t.Parallel()
	return newSerialRig(t, config)
}

// newSerialRig starts a cluster for a test that needs the cores to itself, because it sets a limit
// on time or memory, or judges a race.
func newSerialRig(t *testing.T, config cluster.Config) *rig {
	nodes := cluster.StartT(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	return &rig{nodes, t, ctx, nodes.Nodes()[0]}
}

func (r *rig) must(err error) {
	r.t.Helper()
	require.NoError(r.t, err)
}

func (r *rig) await(what string, condition func() bool) {
	r.t.Helper()
	require.Eventually(r.t, condition, patience, poll, what)
}

func (r *rig) roles() (*cluster.Node, []*cluster.Node) {
	leader, err := r.Leader(r.ctx)
	r.must(err)
	return leader, cluster.Except(r.Nodes(), leader)
}

func (r *rig) client(nodes ...*cluster.Node) *clientv3.Client {
	client, err := cluster.Dial(cluster.Endpoints(nodes)...)
	r.must(err)
	r.t.Cleanup(func() { client.Close() })
	return client
}

// connect returns a bare gRPC connection, which repeats no call.
func (r *rig) connect(node *cluster.Node, options ...grpc.DialOption) *grpc.ClientConn {
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))
	conn, err := grpc.NewClient(cluster.Address(node.ClientURL), options...)
	r.must(err)
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

func (r *rig) put(client *clientv3.Client, key, value string) (revision int64) {
	r.t.Helper()
	reply, err := client.Put(r.ctx, key, value)
	r.must(err)
	return reply.Header.Revision
}

func (r *rig) grant(client *clientv3.Client) int64 {
	lease, err := client.Grant(r.ctx, longTTL)
	r.must(err)
	return int64(lease.ID)
}

// count returns how many keys have the prefix, or -1 if the cluster does not say.
func (r *rig) count(client *clientv3.Client, prefix string) int64 {
	reply, err := client.Get(r.ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return -1
	}
	return reply.Count
}

// web returns an HTTP client that speaks one major version.
func (r *rig) web(version int) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP1(version == 1)
	protocols.SetHTTP2(version == 2)
	protocols.SetUnencryptedHTTP2(version == 2)
	transport := &http.Transport{Protocols: &protocols, TLSClientConfig: cluster.TLS(r.first.ClientURL)}
	r.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// send makes a GET, or a POST if there is a body. The headers are names and values in turn.
func (r *rig) send(client *http.Client, url, body string, headers ...string) *http.Response {
	r.t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(r.ctx, method, url, strings.NewReader(body))
	r.must(err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	reply, err := client.Do(request)
	r.must(err)
	r.t.Cleanup(func() { reply.Body.Close() })
	return reply
}

// fetch is send, read to the end.
func (r *rig) fetch(client *http.Client, url, body string, headers ...string) (status int, text string) {
	r.t.Helper()
	reply := r.send(client, url, body, headers...)
	whole, err := io.ReadAll(reply.Body)
	r.must(err)
	return reply.StatusCode, string(whole)
}
