package tidewatertest

import (
	"context"
	"net"
	"sync"
	"testing"

	"tidewater"
	"tidewater/internal/conn"
	"tidewater/internal/wake"
)

// Path is a client's own way to a store, which a test can cut.
type Path struct {
	endpoints []string
	ctx       context.Context

	changed wake.Signal
	mu      sync.Mutex
	isCut   bool
}

// NewPath returns a path to the endpoints, which ends with the test.
func NewPath(t testing.TB, endpoints []string) *Path {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	p := &Path{ctx: ctx}
	for _, endpoint := range endpoints {
		node, _, err := conn.ParseEndpoint(endpoint)
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		p.endpoints = append(p.endpoints, listener.Addr().String())
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go p.forward(client, node)
			}
		}()
	}
	return p
}

// Config is for a client that has no other way to the store.
func (p *Path) Config() tidewater.Config {
	return tidewater.Config{Endpoints: p.endpoints, FixedEndpoints: true}
}

// Cut lets nothing pass and closes nothing, as when packets are dropped. Grants fall into doubt,
// views turn stale, and after a TTL sessions expire.
func (p *Path) Cut() { p.set(true) }

// Heal delivers what was held up, and all that follows.
func (p *Path) Heal() { p.set(false) }

func (p *Path) set(isCut bool) {
	p.mu.Lock()
	p.isCut = isCut
	p.mu.Unlock()
	p.changed.Fire()
}

func (p *Path) awaitHealed() bool {
	for {
		changed := p.changed.Next()
		p.mu.Lock()
		isCut := p.isCut
		p.mu.Unlock()
		if !isCut {
			return true
		}
		select {
		case <-changed:
		case <-p.ctx.Done():
			return false
		}
	}
}

func (p *Path) forward(client net.Conn, address string) {
	defer client.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer node.Close()
	ended := make(chan struct{}, 2)
	pass := func(to, from net.Conn) {
		defer func() { ended <- struct{}{} }()
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			if !p.awaitHealed() || err != nil {
				return
			}
			if _, err := to.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go pass(node, client)
	go pass(client, node)
	select {
	case <-ended:
	case <-p.ctx.Done():
	}
}
