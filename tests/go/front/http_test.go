package front

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"tidewater/tests/internal/cluster"
)

func encoded(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func TestHTTP2ServesTheGatewayAndTheProbes(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, cluster.Config{Size: 3, TLS: secure})
			web, url, key := r.web(2), r.first.ClientURL, encoded("key")
			watch := r.send(web, url+"/v3/watch", fmt.Sprintf(`{"create_request":{"key":%q}}`, key))
			require.Equal(t, 2, watch.ProtoMajor)
			require.Equal(t, "no", watch.Header.Get("X-Accel-Buffering"), "nginx would hold events back")
			events := bufio.NewReader(watch.Body)
			expect := func(part string) {
				line, err := events.ReadString('\n')
				r.must(err)
				require.True(t, strings.Contains(line, part))
			}
			expect(`"created":true`)

			for _, value := range []string{"small", strings.Repeat("large", 200_000)} {
				status, _ := r.fetch(web, url+"/v3/kv/put", fmt.Sprintf(`{"key":%q,"value":%q}`, key, encoded(value)))
				require.Equal(t, http.StatusOK, status)
				_, stored := r.fetch(web, url+"/v3/kv/range", fmt.Sprintf(`{"key":%q}`, key))
				require.True(t, strings.Contains(stored, encoded(value)))
				expect(encoded(value))
			}
			status, _ := r.fetch(web, url+"/v3/kv/put", "{}")
			require.Equal(t, http.StatusBadRequest, status)
			status, _ = r.fetch(web, url+"/etcdserverpb.KV/Put", "{}", "Content-Type", "application/grpc-web")
			require.Equal(t, http.StatusNotFound, status)
			status, _ = r.fetch(web, url+"/v3/kv/put", "{}", "Origin", "http://elsewhere.example")
			require.Equal(t, http.StatusForbidden, status)
			_, metrics := r.fetch(web, url+"/metrics", "")
			require.Contains(t, metrics, "etcd_server_has_leader 1")
			head, err := web.Head(url + "/health")
			r.must(err)
			require.Equal(t, http.StatusOK, head.StatusCode)

			cluster.Kill(r.Nodes()[1:]...)
			status, _ = r.fetch(web, url+"/health", "")
			require.Equal(t, http.StatusServiceUnavailable, status)
		})
	}
}

// Proxies offer both protocols, and send gRPC over whichever the node picks.
func TestGRPCWorksForAClientThatAlsoOffersHTTP1(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1, TLS: true})
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS(r.first.ClientURL), ForceAttemptHTTP2: true}}
	put, err := proto.Marshal(&pb.PutRequest{Key: []byte("key")})
	r.must(err)
	framed := append([]byte{0, 0, 0, 0, byte(len(put))}, put...)
	reply := r.send(web, r.first.ClientURL+"/etcdserverpb.KV/Put", string(framed), "Content-Type", "application/grpc+proto")
	_, err = io.Copy(io.Discard, reply.Body)
	r.must(err)
	require.Equal(t, "0", reply.Trailer.Get("Grpc-Status"))
	require.EqualValues(t, 1, r.count(r.client(r.first), "key"))
}

// Vitess tells a held lock from a plain key this way.
func TestKeysOnlyReadsKeepTheLease(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	client := r.client(r.first)
	lease := r.grant(client)
	for key, value := range map[string]string{"locks/empty": "", "locks/full": "value"} {
		_, err := client.Put(r.ctx, key, value, clientv3.WithLease(clientv3.LeaseID(lease)))
		r.must(err)
	}
	for _, target := range []clientv3.SortTarget{clientv3.SortByKey, clientv3.SortByCreateRevision, clientv3.SortByValue} {
		list, err := client.Get(r.ctx, "locks/", clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithSort(target, clientv3.SortAscend))
		r.must(err)
		require.Len(t, list.Kvs, 2)
		for _, kv := range list.Kvs {
			require.Equal(t, lease, kv.Lease)
			require.Empty(t, kv.Value)
		}
	}
}
