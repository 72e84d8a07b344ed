package conn

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"tidewater/internal/clock"
)

const (
	// A node that answers a knock gets a head start before the next is dialled beside it. Each further
	// one gets longer, since in a storm every dial costs a node a descriptor and a handshake.
	firstHeadStart   = 900 * time.Millisecond
	headStartGrowth  = 4
	maxDialsInFlight = 3
	// A refused connection costs a node no handshake, so the next dial can come soon.
	longestPauseAfterRefusal = 160 * time.Millisecond
	// Rounds are shuffled, so with spaced dials almost two rounds can pass between two dials of a node.
	leastTimeForSpacing = 4 * longestPause
	// The kernel's own retries of a SYN soon come too seldom to notice a machine that is back.
	socketTimeout   = 2500 * time.Millisecond
	greetingTimeout = 10 * time.Second
	// Fixed windows also spare the node gRPC's ping after each burst of data.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 16 << 20
)

var (
	errHungUp     = errors.New("the connection was closed")
	errNoGreeting = errors.New("the node did not greet")
)

// connect returns nil if ctx ends first. It begins with the standIn, unless that is empty.
func (r *Router) connect(ctx context.Context, standIn string) *Link {
	next := round{isStranded: true, first: standIn}
	for failures := 0; ctx.Err() == nil; failures++ {
		if link := r.dialAny(ctx, &next); link != nil {
			return link
		}
		if _, cause := r.current(); ctx.Err() == nil && r.Unreachable.Set(cause) {
			r.Log.Warn("cannot reach the store", "cause", cause)
		}
		pause := pauseAfter(failures + 2)
		// While every port is closed, the pause is spread between the dials. The client then finds a
		// cluster that is back much sooner, for the same packets. A session near doubt cannot wait
		// for a node's turn, so it keeps dialling them all together.
		var spacing time.Duration
		if next.dials > 0 && next.refusals == next.dials && r.sessions.timeLeft() > leastTimeForSpacing {
			spacing = min(pause/time.Duration(next.dials), clock.Jitter(longestPauseAfterRefusal))
			pause = spacing
		}
		next = round{isStranded: true, spacing: spacing}
		clock.Sleep(ctx, r.sessions.shorten(pause))
	}
	return nil
}

// round is one pass over the nodes.
type round struct {
	// isStranded means that the client has no node that serves it.
	isStranded bool
	// first, if not empty, is the address to begin with.
	first string
	// spacing is the pause between a refused connection and the next dial.
	spacing time.Duration

	// These count the dials that failed, and those of them that found the port closed.
	dials, refusals int
}

type dialled struct {
	address string
	link    *Link
	err     error
}

// report runs one dial of a race, and hangs up if the race is over by then.
func report(race context.Context, results chan<- dialled, address string, dial func() (*Link, error)) {
	link, err := dial()
	select {
	case results <- dialled{address, link, err}:
	case <-race.Done():
		if link != nil {
			link.leave(errHungUp)
		}
	}
}

// dialAny returns the first node to greet, or nil once all have failed.
//
// A client that isStranded turns last to the nodes that asked it to stay away, but only for the sake
// of a session. A starting fleet that did so would undo the nodes' admission.
//
// For that sake it also makes one more dial whenever half of the time until doubt has gone, even to
// an address that it is dialling already. A balancer may send that one to a node that is not paused,
// and after lost packets it is sooner than the kernel's next try.
//
// The given address that it has just left may be a proxy, with the learnt nodes behind a firewall. So
// while those are silent, it is dialled beside each further one.
func (r *Router) dialAny(ctx context.Context, round *round) *Link {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialled)
	candidates := func() []string {
		welcoming, avoided := r.nodes.inOrder()
		if round.isStranded && r.sessions.any() {
			return append(welcoming, avoided...)
		}
		return welcoming
	}
	var inFlight []string
	start := func(address string) {
		go report(ctx, results, address, func() (*Link, error) { return r.dial(ctx, address) })
		inFlight = append(inFlight, address)
	}
	var halfTime <-chan time.Time
	// On a long path a search outlasts the first head start, so the one before the latest is still heard out.
	var standIn, earlierStandIn <-chan string
	isDue := true
	for untried, room := toFront(candidates(), round.first), maxDialsInFlight; len(inFlight)+len(untried) > 0; {
		if isDue && len(untried) > 0 && len(inFlight) < room {
			address := untried[0]
			learntAreSilent := r.nodes.isLearnt(address) && slices.ContainsFunc(inFlight, r.nodes.isLearnt)
			untried = untried[1:]
			start(address)
			// A node that has just come up is not frozen, and has a whole fleet at its door.
			if earlierStandIn, standIn = standIn, nil; !r.wasDown[address] {
				standIn = r.knocks.findStandIn(ctx, knockAfter, knockPatience, address, r.nodes.inOrderOfKnocks(untried), r.knock)
			}
			if last, ok := r.nodes.lastGiven(); ok && round.isStranded && learntAreSilent && slices.Contains(untried, last) {
				room++
				start(last)
			}
			if round.isStranded {
				halfTime = time.After(max(r.sessions.timeLeft()/2, leastHeadStart))
			}
		}
		isDue = true
		select {
		case result := <-results:
			at := slices.Index(inFlight, result.address)
			if result.err == nil {
				r.nodes.demote(inFlight[:at]...)
				r.willQueue.CompareAndSwap(false, r.wasDown[result.address])
				r.wasDown = nil
				return result.link
			}
			r.Log.Debug("cannot connect", "node", result.address, "cause", result.err)
			r.note(fmt.Errorf("%s: %w", result.address, result.err))
			inFlight, untried = slices.Delete(inFlight, at, at+1), r.nodes.afterFailure(untried, result.address)
			if round.dials++; errors.Is(result.err, syscall.ECONNREFUSED) {
				if round.refusals++; r.wasDown != nil {
					r.wasDown[result.address] = true
				}
				if len(inFlight) == 0 && len(untried) > 0 {
					clock.Sleep(ctx, round.spacing)
				}
			}
		case address := <-standIn:
			untried = toFront(untried, address)
		case address := <-earlierStandIn:
			untried, isDue = toFront(untried, address), slices.Contains(untried, address)
		case <-time.After(clock.Jitter(r.headStart(inFlight))):
			untried = r.nodes.afterFailure(untried, inFlight...)
			// A node that is starting, or whose hint has run out, must not wait for a silent one.
			if len(untried) == 0 {
				untried = slices.DeleteFunc(candidates(), func(address string) bool { return slices.Contains(inFlight, address) })
			}
		case <-halfTime:
			untried = r.nodes.afterFailure(untried, inFlight...)
			if room = max(room, len(inFlight)+1); len(untried) == 0 {
				untried = candidates()
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func headStartAmong(inFlight int) time.Duration {
	span := firstHeadStart
	for range min(inFlight, maxDialsInFlight) - 1 {
		span *= headStartGrowth
	}
	return span
}

func (r *Router) headStart(inFlight []string) time.Duration {
	span := headStartAmong(len(inFlight))
	if len(inFlight) > 0 && r.wasDown[inFlight[0]] {
		span *= headStartGrowth
	}
	return span
}

// dialHost returns once the node has sent its HTTP/2 settings. The kernel accepts connections for a
// paused process too, and a write sent there would have an unknown outcome.
func (r *Router) dialHost(ctx context.Context, address, host string) (*Link, error) {
	began := time.Now()
	socket, err := (&net.Dialer{Timeout: socketTimeout}).DialContext(ctx, "tcp", host)
	if err != nil {
		return nil, err
	}
	link := newLink(r, address, host, socket)
	link.roundTrip = min(time.Since(began), longestRoundTrip)
	if link.conn, err = grpc.NewClient("passthrough:///"+address, r.dialOptions(link)...); err != nil {
		link.leave(err)
		return nil, errors.Join(err, socket.Close())
	}
	context.AfterFunc(link.ctx, link.close)
	err = link.awaitGreeting(ctx)
	if err == nil && !slices.Contains(r.Addresses, address) {
		err = link.checkCluster(ctx, r.nodes.learntFrom())
	}
	if err != nil {
		link.leave(err)
		return nil, err
	}
	go func() {
		link.conn.WaitForStateChange(link.ctx, connectivity.Ready)
		link.leave(errHungUp)
	}()
	return link, nil
}

// dialOptions give gRPC the one socket, and leave it no decisions.
func (r *Router) dialOptions(link *Link) []grpc.DialOption {
	security := insecure.NewCredentials()
	if r.TLS != nil {
		security = credentials.NewTLS(r.TLS())
	}
	unused := make(chan net.Conn, 1)
	unused <- link.socket
	return []grpc.DialOption{
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			select {
			case socket := <-unused:
				return socket, nil
			default:
				return nil, errHungUp
			}
		}),
		grpc.WithTransportCredentials(overhearing{security, link.streams}),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
	}
}

func (l *Link) awaitGreeting(ctx context.Context) error {
	l.conn.Connect()
	for state := l.conn.GetState(); state != connectivity.Ready; state = l.conn.GetState() {
		if state == connectivity.TransientFailure {
			// gRPC names the cause, such as a bad certificate, only to a call.
			return fmt.Errorf("%w: %v", errNoGreeting, l.checkHealth(ctx))
		}
		if !l.conn.WaitForStateChange(ctx, state) {
			return errNoGreeting
		}
	}
	return nil
}
