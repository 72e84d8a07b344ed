package differential

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tidewater/tests/internal/cluster"
)

const patience = 30 * time.Second

// side is one of the two servers.
type side struct {
	nodes []*grpc.ClientConn
	// tokens holds each user's latest token, valid or not.
	tokens map[string]string
	// choice is not the sequence's source, which would then depend on how often a wait has polled.
	choice *rand.Rand
}

func (s *side) anyNode() *grpc.ClientConn {
	return s.nodes[s.choice.IntN(len(s.nodes))]
}

// pair is both servers, and the random source of one sequence.
type pair struct {
	*rand.Rand
	t          *testing.T
	etcd, ours *side
	// user makes the next calls. Without a token they are anonymous.
	user      string
	revision  int64
	compacted int64
	passwords map[string]string
	// owners has the user to whom each lease id was last granted.
	owners map[int64]string
	// granted has every permission that each role has ever had.
	granted map[string][]*authpb.Permission
	// outcomes counts calls by error text, to show what a sequence reached.
	outcomes map[string]int
}

// answer is a response or an error.
type answer struct {
	response proto.Message
	err      error
}

// newPair starts both servers. With edges, our side is called only through so many.
func newPair(t *testing.T, seed uint64, edges int) *pair {
	const cheapPasswords = "--bcrypt-cost=4"
	return &pair{
		Rand: rand.New(rand.NewPCG(seed, 0)),
		t:    t,
		etcd: newSide(t, seed, cluster.Config{
			Size: 1, Command: cluster.Command(etcdBinary), Flags: []string{cheapPasswords, "--unsafe-no-fsync"},
		}, 0),
		ours:      newSide(t, seed, cluster.Config{Size: 3, Flags: []string{cheapPasswords}}, edges),
		revision:  1,
		passwords: map[string]string{},
		owners:    map[int64]string{},
		granted:   map[string][]*authpb.Permission{},
		outcomes:  map[string]int{},
	}
}

func newSide(t *testing.T, seed uint64, config cluster.Config, edges int) *side {
	s := &side{tokens: map[string]string{}, choice: rand.New(rand.NewPCG(seed, 1))}
	c := cluster.StartT(t, config)
	voters := c.Nodes()
	for range edges {
		c.StartEdgeT(t, voters)
	}
	called := voters
	if edges > 0 {
		called = cluster.Except(c.Nodes(), voters...)
	}
	for _, url := range cluster.Endpoints(called) {
		conn, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		s.nodes = append(s.nodes, conn)
	}
	return s
}

func (p *pair) sides() []*side {
	return []*side{p.etcd, p.ours}
}

func (p *pair) context(s *side, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx := p.t.Context()
	if token := s.tokens[p.user]; token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "token", token)
	}
	return context.WithTimeout(ctx, timeout)
}

// ask makes a unary call, such as "KV/Put", on a random node of one side.
func (p *pair) ask(s *side, method string, request, response proto.Message) answer {
	ctx, cancel := p.context(s, patience)
	defer cancel()
	response = response.ProtoReflect().New().Interface()
	return answer{response, s.anyNode().Invoke(ctx, "/etcdserverpb."+method, request, response)}
}

// call asks both sides, requires them to agree, and reports whether the call succeeded.
func (p *pair) call(method string, request, response proto.Message) bool {
	return p.agree(method, request, p.ask(p.etcd, method, request, response), p.ask(p.ours, method, request, response))
}

func (p *pair) agree(method string, request proto.Message, etcd, ours answer) bool {
	p.outcomes[cmp.Or(status.Convert(etcd.err).Message(), "ok")]++
	for _, side := range []answer{etcd, ours} {
		dropKeysOnlyLeases(request, side.response)
	}
	if !same(etcd, ours) {
		p.t.Fatalf("%s as %q at revision %d, compacted %d: %v\netcd: %v\nours: %v",
			method, p.user, p.revision, p.compacted, request, etcd, ours)
	}
	if etcd.err == nil {
		p.revision = max(p.revision, header(etcd.response).GetRevision())
	}
	return etcd.err == nil
}

// dropKeysOnlyLeases hides a difference that deliberate_test.go checks.
func dropKeysOnlyLeases(request, response proto.Message) {
	switch r := response.(type) {
	case *pb.RangeResponse:
		for _, kv := range r.GetKvs() {
			if request.(*pb.RangeRequest).KeysOnly {
				kv.Lease = 0
			}
		}
	case *pb.TxnResponse:
		ops := request.(*pb.TxnRequest).GetFailure()
		if r.GetSucceeded() {
			ops = request.(*pb.TxnRequest).GetSuccess()
		}
		for i, op := range r.GetResponses() {
			dropKeysOnlyLeases(ops[i].GetRequestRange(), op.GetResponseRange())
			dropKeysOnlyLeases(ops[i].GetRequestTxn(), op.GetResponseTxn())
		}
	}
}

func same(a, b answer) bool {
	if a.err != nil || b.err != nil {
		return a.String() == b.String()
	}
	return proto.Equal(comparablePart(a.response), comparablePart(b.response))
}

func (a answer) String() string {
	if a.err != nil {
		return fmt.Sprintf("%v: %s", status.Code(a.err), status.Convert(a.err).Message())
	}
	return fmt.Sprint(a.response)
}

func header(response proto.Message) *pb.ResponseHeader {
	return response.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader()
}

// comparablePart leaves out what depends on the cluster, on time or on the order of a hash map.
func comparablePart(response proto.Message) proto.Message {
	response = proto.Clone(response)
	if h := header(response); h != nil {
		h.ClusterId, h.MemberId, h.RaftTerm = 0, 0, 0
	}
	switch r := response.(type) {
	case *pb.LeaseTimeToLiveResponse:
		if r.TTL <= r.GrantedTTL && r.TTL > r.GrantedTTL-longTTL/2 && r.GrantedTTL > 0 {
			r.TTL = r.GrantedTTL
		}
		slices.SortFunc(r.Keys, bytes.Compare)
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(r.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	case *pb.AuthenticateResponse:
		r.Token = fmt.Sprint("present: ", r.Token != "")
	}
	return response
}

func pick[T any](p *pair, choices ...T) T {
	return choices[p.IntN(len(choices))]
}

func (p *pair) oneIn(n int) bool {
	return p.IntN(n) == 0
}
