package conn

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"tidewater/internal/wake"
)

// recallAfter is how long a dial that has hosts to turn to waits for the name server.
const recallAfter = time.Second

// resolve gives a name's last hosts if the name server fails or is slow. Those isRemembered, and may
// have passed to another cluster since.
func (r *Router) resolve(ctx context.Context, address string) (hosts []string, isRemembered bool, err error) {
	if _, err := netip.ParseAddrPort(address); err == nil {
		return []string{address}, false, nil
	}
	outcome := wake.NewOutcome()
	var found []string
	// It outlasts the dial, so that the next one has a slow answer.
	go func() {
		var err error
		found, err = r.lookUp(r.ctx, address)
		if denial, ok := errors.AsType[*net.DNSError](err); ok && denial.IsNotFound {
			r.answers.Delete(address)
		} else if err == nil {
			r.answers.Store(address, found)
		}
		outcome.Set(err)
	}()
	if _, isKnown := r.answers.Load(address); isKnown {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, recallAfter)
		defer cancel()
	}
	if err = outcome.Wait(ctx); err == nil {
		return found, false, nil
	}
	if last, isKnown := r.answers.Load(address); isKnown {
		return last.([]string), true, nil
	}
	return nil, false, err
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
