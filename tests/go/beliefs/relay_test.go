//go:build thirdparty

package beliefs

import (
	"net"
	"sync"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

// relay is one process's own path to every node. While it is cut, nothing passes and nothing is
// closed, as when packets are dropped.
type relay struct {
	endpoints []string
	// passage is locked for the length of a cut.
	passage sync.RWMutex
	isCut   bool
}

func (r *rig) relay() *relay {
	path := &relay{}
	r.t.Cleanup(path.heal)
	for _, node := range r.Nodes() {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(r.t, err)
		r.t.Cleanup(func() { listener.Close() })
		path.endpoints = append(path.endpoints, listener.Addr().String())
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go path.forward(conn, cluster.Address(node.ClientURL))
			}
		}()
	}
	return path
}

func (r *relay) cut() {
	r.passage.Lock()
	r.isCut = true
}

func (r *relay) heal() {
	if r.isCut {
		r.isCut = false
		r.passage.Unlock()
	}
}

func (r *relay) forward(conn net.Conn, address string) {
	node, err := net.Dial("tcp", address)
	if err != nil {
		conn.Close()
		return
	}
	go r.copy(node, conn)
	r.copy(conn, node)
}

func (r *relay) copy(to, from net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 8192); ; {
		n, readErr := from.Read(buffer)
		r.awaitPassage()
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

func (r *relay) awaitPassage() {
	r.passage.RLock()
	defer r.passage.RUnlock()
}
