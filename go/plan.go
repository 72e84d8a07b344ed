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
	// Services are registered with their records, and listed unless they are drained.
	Services []ServiceInstance
	// Follow has the ranges to keep views of.
	Follow []Range
	// Patient names those of them whose changes may come up to 3 s late. The node then sends them
	// with the answers to renewals, which spares it and the network most of their packets.
	Patient []Range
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

// allKeys returns Keys with the services' listings and records, and the key of each listing's drain.
func (p Plan) allKeys() (values, drains map[string]string) {
	values, drains = map[string]string{}, map[string]string{}
	maps.Copy(values, p.Keys)
	for _, instance := range p.Services {
		listing := ServiceKey(instance.Service, instance.ID)
		values[listing], drains[listing] = instance.Endpoint(), drainKey(instance.Service, instance.ID)
		values[recordKey(instance.Service, instance.ID)] = instance.withDefaults().encode()
	}
	return values, drains
}

// records returns the key of each listing's record.
func (p Plan) records() map[string]string {
	records := map[string]string{}
	for _, instance := range p.Services {
		records[ServiceKey(instance.Service, instance.ID)] = recordKey(instance.Service, instance.ID)
	}
	return records
}

func (p Plan) check() error {
	for _, instance := range p.Services {
		if err := instance.check(); err != nil {
			return err
		}
	}
	p.Keys, _ = p.allKeys()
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
	for _, keys := range p.Patient {
		if !slices.Contains(p.Follow, keys) {
			return invalid("the patient range %v is not in Follow", keys)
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
