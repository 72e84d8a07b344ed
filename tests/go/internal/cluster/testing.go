package cluster

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// DialT is Dial for a client that ends with the test.
func DialT(t testing.TB, endpoints ...string) *clientv3.Client {
	client, err := Dial(endpoints...)
	if err != nil {
		t.Fatalf("dial: %v", err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

// StartEdgeT starts an edge with these further flags, and waits until it serves.
func (c *Cluster) StartEdgeT(t testing.TB, sources []*Node, flags ...string) *Node {
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	edge, err := c.NewEdge(sources)
	if err == nil {
		edge.Flags = append(edge.Flags, flags...)
		err = edge.Start()
	}
	if err == nil {
		err = edge.WaitReady(ctx)
	}
	if err != nil {
		t.Fatalf("start an edge: %v", err)
	}
	return edge
}

// SecureT restarts the nodes with mutual TLS.
func (c *Cluster) SecureT(t testing.TB) Credentials {
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	Kill(c.Nodes()...)
	files, err := c.RequireCertificates()
	if err == nil {
		err = c.StartAll()
	}
	if err == nil {
		err = c.WaitReady(ctx)
	}
	if err != nil {
		t.Fatalf("restart with TLS: %v", err)
	}
	return files
}
