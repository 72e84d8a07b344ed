package conn

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater/internal/clock"
)

const (
	// A client that was given this many nodes outlives two failures, and so does not add to its
	// fleet's start by asking for more.
	enoughNodes = 3
	firstLesson = time.Minute
	nextLesson  = 5 * time.Minute
	// These are Tidewater's own fields of MemberListRequest. etcd ignores them.
	withReplicas = 1000
	mostReplicas = 1001
	// A random few keep the answer short, however many replicas there are.
	replicasAsked = 16
)

func (r *Router) keepLearning() {
	pause := firstLesson
	if len(r.Addresses) < enoughNodes {
		pause = 0
	}
	for ; clock.Sleep(r.ctx, clock.Jitter(pause)); pause = nextLesson {
		request := &pb.MemberListRequest{}
		fields := protowire.AppendVarint(protowire.AppendTag(nil, withReplicas, protowire.VarintType), 1)
		fields = protowire.AppendVarint(protowire.AppendTag(fields, mostReplicas, protowire.VarintType), replicasAsked)
		request.ProtoReflect().SetUnknown(fields)
		call := r.Insist()
		list, err := pb.NewClusterClient(call).MemberList(r.ctx, request)
		if err != nil {
			r.Log.Debug("cannot list the nodes", "error", err)
			continue
		}
		replicas, members := reachable(list.Members, r.TLS != nil, isLocal(call.Link.address))
		r.nodes.learn(slices.Clone(replicas), slices.Clone(members))
		r.Log.Debug("learnt of the cluster's nodes", "replicas", replicas, "members", members)
	}
}

// reachable leaves out what would drop TLS, or lead to another server on the client's own machine.
func reachable(nodes []*pb.Member, withTLS, local bool) (replicas, members []string) {
	for _, node := range nodes {
		for _, endpoint := range node.ClientURLs {
			address, scheme, err := ParseEndpoint(endpoint)
			switch {
			case err != nil || (scheme == "https") != withTLS || isLocal(address) != local:
			case len(node.PeerURLs) == 0:
				replicas = append(replicas, address)
			case !node.IsLearner:
				members = append(members, address)
			}
		}
	}
	return replicas, members
}

func isLocal(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip := net.ParseIP(host)
	return strings.EqualFold(host, "localhost") || ip.IsLoopback() || ip.IsUnspecified()
}

// checkCluster guards against an address that has passed to another cluster since it was learnt or
// looked up. A successor of the client's own will do.
func (l *Link) checkCluster(ctx context.Context) error {
	own := l.router.cluster.Load()
	if own == 0 {
		return nil
	}
	var list pb.MemberListResponse
	var header metadata.MD
	if err := l.invoke(ctx, nil, pb.Cluster_MemberList_FullMethodName, &pb.MemberListRequest{}, &list, grpc.Header(&header)); err != nil {
		return err
	}
	isSuccessor := func(named string) bool {
		return Generation(named).Supersedes(l.router.Generation(own)) || Generation(named) == l.router.Generation(own)
	}
	if found := list.Header.GetClusterId(); found != own && !slices.ContainsFunc(header[generationHeader], isSuccessor) {
		return fmt.Errorf("it belongs to cluster %x, not %x", found, own)
	}
	return nil
}

// ParseEndpoint takes host:port, alone or after http:// or https://.
func ParseEndpoint(endpoint string) (address, scheme string, err error) {
	text := strings.TrimSpace(endpoint)
	if !strings.Contains(text, "://") {
		text = "//" + text
	}
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.Port() == "" || u.User != nil || strings.Trim(u.Path, "/") != "" ||
		u.Scheme != "" && u.Scheme != "http" && u.Scheme != "https" {
		return "", "", fmt.Errorf("%q is not host:port, or an http or https URL with a port", endpoint)
	}
	return u.Host, u.Scheme, nil
}
