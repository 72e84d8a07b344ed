package conn

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"tidewater/internal/wake"
)

// recallAfter is how long a dial that knows a name's last hosts waits for new ones.
const recallAfter = time.Second

// dial returns the first of an address's hosts to greet. A name may stand for several nodes, and a
// paused one would win a race that ended with the TCP handshake.
func (r *Router) dial(ctx context.Context, address string) (*Link, error) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	untried, err := r.resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	// One address in each family is one node.
	inV6 := strings.Count(strings.Join(untried, ""), "[")
	hasSiblings := max(inV6, len(untried)-inV6) > 1
	results := make(chan dialled)
	var standIn <-chan string
	for inFlight := 0; inFlight+len(untried) > 0; {
		if len(untried) > 0 && inFlight < maxDialsInFlight {
			host := untried[0]
			go report(ctx, results, host, func() (*Link, error) { return r.dialHost(ctx, address, host) })
			untried, inFlight = untried[1:], inFlight+1
			standIn = r.knocks.findStandIn(ctx, knockAfter, knockPatience, host, untried, knockOn)
		}
		select {
		case result := <-results:
			if err, inFlight = result.err, inFlight-1; err == nil {
				result.link.hasSiblings = hasSiblings
				return result.link, nil
			}
		case host := <-standIn:
			untried = toFront(untried, host)
		case <-time.After(headStartAmong(inFlight)):
		case <-ctx.Done():
			return nil, errNoGreeting
		}
	}
	return nil, err
}

// resolve begins after the host that the client was on last.
func (r *Router) resolve(ctx context.Context, address string) ([]string, error) {
	hosts, err := r.lookUpOrRecall(ctx, address)
	next := slices.Index(hosts, r.nodes.lastHost()) + 1
	return slices.Concat(hosts[next:], hosts[:next]), err
}

// lookUpOrRecall gives the last hosts if the name server fails or is silent. It forgets them once the
// name is said to have none, since another server may have them then.
func (r *Router) lookUpOrRecall(ctx context.Context, address string) ([]string, error) {
	outcome := wake.NewOutcome()
	// It outlasts the dial, so that the next one has a slow answer.
	go func() {
		hosts, err := r.lookUp(r.ctx, address)
		if denial, ok := errors.AsType[*net.DNSError](err); ok && denial.IsNotFound {
			r.lastHosts.Delete(address)
		} else if err == nil {
			r.lastHosts.Store(address, hosts)
		}
		outcome.Set(err)
	}()
	if _, isKnown := r.lastHosts.Load(address); isKnown {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, recallAfter)
		defer cancel()
	}
	err := outcome.Wait(ctx)
	if last, isKnown := r.lastHosts.Load(address); isKnown {
		return last.([]string), nil
	}
	return nil, cmp.Or(err, errNoAnswer)
}

// lookUp returns IP addresses, each with the port.
func lookUp(ctx context.Context, address string) (hosts []string, err error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, socketTimeout)
	defer cancel()
	ips, err := net.DefaultResolver.LookupHost(ctx, name)
	for _, ip := range ips {
		hosts = append(hosts, net.JoinHostPort(ip, port))
	}
	return hosts, err
}
