package conn

import (
	"context"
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
