package conn

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/grpc/metadata"
)

const generationHeader = "tidewater-generation"

// newestGeneration keeps a client from going back to a cluster that a restore has superseded. A
// restored cluster names its generation in each reply, as text that sorts by age. The client sends
// the greatest that it has seen, and older clusters refuse such calls.
type newestGeneration struct {
	mu   sync.Mutex
	text string
}

func (g *newestGeneration) learnFrom(reply metadata.MD) {
	for _, named := range reply[generationHeader] {
		g.mu.Lock()
		g.text = max(g.text, named)
		g.mu.Unlock()
	}
}

func (g *newestGeneration) addTo(ctx context.Context) context.Context {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.text == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, generationHeader, g.text)
}

// Generation is that of a cluster which has just answered, and so is not superseded.
func (r *Router) Generation(cluster uint64) Generation {
	r.generation.mu.Lock()
	defer r.generation.mu.Unlock()
	return Generation(cmp.Or(r.generation.text, fmt.Sprintf("%016x-%016x", 0, cluster)))
}

// Generation is a cluster's epoch, a dash, and the id of the first cluster of its line.
type Generation string

// Supersedes reports whether restores or takeovers have led from the former to this one.
func (g Generation) Supersedes(former Generation) bool {
	_, line, _ := strings.Cut(string(g), "-")
	return g > former && strings.HasSuffix(string(former), "-"+line)
}
