package tidewater

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// Plan describes an instance for [Client.Join].
type Plan struct {
	// TTL is how long the instance's keys and leaderships outlive it. It may be left out if there
	// are none, and then no session is opened.
	TTL time.Duration
	// Keys are put under the session, and replace any that exist.
	Keys map[string]string
	// Follow has the ranges to keep views of.
	Follow []Range
	// Elections has the names to stand for, each with the value that observers see if it leads. Call
	// [Candidacy.Lead] for each, or the instance may hold a leadership and do nothing with it.
	Elections map[string]string

	// Standby has Join take only the views. Call [Instance.Register] once the service is warm.
	Standby bool

	// ViewFile, if set, keeps the views in a private file. If the store is down at the next start,
	// Join returns them at once, marked as stale, and joins in the background.
	ViewFile string
	// MaxFileAge is the age past which that file is ignored. It is required with ViewFile.
	MaxFileAge time.Duration
}

func (p Plan) check() error {
	_, hasEmptyKey := p.Keys[""]
	_, hasEmptyName := p.Elections[""]
	if hasEmptyKey || hasEmptyName {
		return invalid("a key or an election has no name")
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(p.Keys)), maps.Keys(p.Elections))
	for election := range p.Elections {
		if at := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, election+"/") }); at >= 0 {
			return invalid("%q would stand in the queue of the election %q: choose a name outside it", names[at], election)
		}
	}
	for _, keys := range p.Follow {
		if err := keys.check(); err != nil {
			return err
		}
	}
	if p.ViewFile != "" && (p.MaxFileAge < time.Second || len(p.Follow) == 0) {
		return invalid("a ViewFile needs something to follow, and a MaxFileAge of at least 1s")
	}
	if p.TTL != 0 || len(p.Keys)+len(p.Elections) > 0 {
		return checkTTL(p.TTL)
	}
	return nil
}
