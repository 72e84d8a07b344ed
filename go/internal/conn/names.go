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

const (
	// recallAfter is how long a dial that has a host to turn to waits for the name server.
	recallAfter = time.Second
	// answerLasts is how long a slow answer serves the dials that follow.
	answerLasts = 5 * time.Second
)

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

// answer is what a name stood for.
type answer struct {
	hosts []string
	at    time.Time
}

// lookUpOrRecall gives the host that the client was on if the name server fails or is silent, unless the
// name is known to have left it. The name's other hosts may have passed to another cluster long ago.
func (r *Router) lookUpOrRecall(ctx context.Context, address string) ([]string, error) {
	outcome := wake.NewOutcome()
	// It outlasts the dial, so that the next one has a slow answer.
	go func() {
		hosts, err := r.lookUp(r.ctx, address)
		if denial, ok := errors.AsType[*net.DNSError](err); ok && denial.IsNotFound {
			r.answers.Delete(address)
		} else if err == nil {
			r.answers.Store(address, answer{hosts, time.Now()})
		}
		outcome.Set(err)
	}()
	briefly, cancel := context.WithTimeout(ctx, recallAfter)
	defer cancel()
	_ = outcome.Wait(briefly)
	if hosts := r.recall(address); hosts != nil {
		return hosts, nil
	}
	err := outcome.Wait(ctx)
	if hosts := r.recall(address); hosts != nil {
		return hosts, nil
	}
	return nil, cmp.Or(err, errNoAnswer)
}

func (r *Router) recall(address string) []string {
	stored, _ := r.answers.Load(address)
	last, _ := stored.(answer)
	if time.Since(last.at) < answerLasts {
		return last.hosts
	}
	if host := r.nodes.lastHost(); slices.Contains(last.hosts, host) {
		return []string{host}
	}
	return nil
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
