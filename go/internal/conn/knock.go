package conn

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater/internal/clock"
)

// A node that has no room puts off handshakes and withholds its greeting, and a frozen node's kernel
// accepts connections. The two look alike, and a client that dialled another node whenever it had
// waited briefly would double the handshakes of a burst.
//
// A knock tells them apart: the client opens a TCP connection and closes its own half, having sent
// nothing. Any server that is running then closes the other half, which a kernel alone never does.
// That costs the server no handshake, and needs no support from it.
const (
	// knockAfter is how long a dial waits for a greeting before its node is knocked on.
	knockAfter = 100 * time.Millisecond
	// knockPatience is how long a knock may go unanswered before other nodes are knocked on, and how
	// much longer once one of them has answered.
	knockPatience = 50 * time.Millisecond
	// With this many others, one answers unless three nodes have failed.
	maxOthersKnocked = 2
	// knockCost is how long each knock counts against the client. Under overload every search makes
	// three knocks in vain, and without this limit they slowed a burst by a fifth (journal/silent-nodes.md).
	knockCost = 10 * time.Second
)

// knockBudget lets a client begin a search only while at most one earlier knock counts against it.
type knockBudget struct {
	mu sync.Mutex
	// paidAt is when no knock will count any more.
	paidAt time.Time
}

func (b *knockBudget) allowsSearch() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Until(b.paidAt) <= knockCost
}

func (b *knockBudget) charge(knocks int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.paidAt = time.Now().Add(max(time.Until(b.paidAt), 0) + time.Duration(knocks)*knockCost)
}

// knockOn reports whether a running process answers at an IP address and port before ctx ends.
func knockOn(ctx context.Context, host string) bool {
	socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", host)
	if err != nil {
		return false
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if socket.(*net.TCPConn).CloseWrite() != nil {
		return false
	}
	// Some servers greet without waiting for the client.
	_, err = socket.Read(make([]byte, 1))
	return err == nil || err == io.EOF
}

// knock is knockOn for the host that a dial of the address would begin with.
func (r *Router) knock(ctx context.Context, address string) bool {
	hosts, err := r.resolve(ctx, address)
	return err == nil && len(hosts) > 0 && knockOn(ctx, hosts[0])
}

// findStandIn knocks on the suspect after a delay. If that goes unanswered while one of the other
// nodes answers, the result yields the first such node in their order. Otherwise it yields nothing,
// so long paths, a stalled client and a cluster that is slow all over cause no dial.
func (b *knockBudget) findStandIn(
	ctx context.Context, delay, patience time.Duration, suspect string, others []string, knock func(context.Context, string) bool,
) <-chan string {
	standIn := make(chan string, 1)
	if others = slices.Clone(others[:min(len(others), maxOthersKnocked)]); len(others) == 0 {
		return nil
	}
	go func() {
		if !clock.Sleep(ctx, delay) || !b.allowsSearch() {
			return
		}
		b.charge(1)
		// This context also ends when the suspect answers.
		ctx, cancel := context.WithTimeout(ctx, socketTimeout)
		defer cancel()
		go func() {
			if knock(ctx, suspect) {
				cancel()
			}
		}()
		if !clock.Sleep(ctx, patience) {
			return
		}
		b.charge(len(others))
		began, answers := time.Now(), make(chan int, len(others))
		for i, other := range others {
			go func() {
				if knock(ctx, other) {
					answers <- i
				}
			}()
		}
		select {
		case first := <-answers:
			if clock.Sleep(ctx, patience+2*time.Since(began)) {
				for range len(answers) {
					first = min(first, <-answers)
				}
				standIn <- others[first]
			}
		case <-ctx.Done():
		}
	}()
	return standIn
}

// toFront moves the address to the front of the list, if it is there.
func toFront(addresses []string, address string) []string {
	if at := slices.Index(addresses, address); at > 0 {
		return slices.Concat([]string{address}, addresses[:at], addresses[at+1:])
	}
	return addresses
}
