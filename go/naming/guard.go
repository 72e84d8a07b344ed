package naming

import (
	"maps"
	"slices"
	"time"
)

// hold outlasts the return of a fleet that has lost its sessions.
const hold = time.Minute

// guard keeps a service's addresses while most of them have just vanished. Leases run out one by
// one, so it counts all that have gone within the hold.
type guard struct {
	listed, shown []string
	vanished      map[string]time.Time
}

// update takes the sorted addresses that are listed now. It returns those to use, and the time after
// which that may change by itself, or zero.
func (g *guard) update(listed []string, now time.Time) (shown []string, reviewAfter time.Duration) {
	if g.vanished == nil {
		g.vanished = map[string]time.Time{}
	}
	for _, address := range g.listed {
		g.vanished[address] = now
	}
	maps.DeleteFunc(g.vanished, func(address string, at time.Time) bool {
		_, isListed := slices.BinarySearch(listed, address)
		return isListed || now.Sub(at) >= hold
	})
	g.listed = listed
	switch {
	case len(g.vanished) > len(listed):
		g.shown = slices.AppendSeq(slices.Clone(listed), maps.Keys(g.vanished))
		slices.Sort(g.shown)
		if len(listed) > 0 {
			reviewAfter = hold - now.Sub(slices.MinFunc(slices.Collect(maps.Values(g.vanished)), time.Time.Compare))
		}
	case len(listed) > 0:
		g.shown = listed
	}
	return g.shown, reviewAfter
}

// restart begins each hold again. Instances cannot be seen to return while the store is out of reach.
func (g *guard) restart(now time.Time) {
	for address := range g.vanished {
		g.vanished[address] = now
	}
}

// forget stops holding the addresses that were withdrawn on purpose. The next update shows those of
// them that are listed all the same, by another instance.
func (g *guard) forget(withdrawn map[string]bool) {
	isWithdrawn := func(address string) bool { return withdrawn[address] }
	g.listed = slices.DeleteFunc(slices.Clone(g.listed), isWithdrawn)
	g.shown = slices.DeleteFunc(slices.Clone(g.shown), isWithdrawn)
	maps.DeleteFunc(g.vanished, func(address string, _ time.Time) bool { return withdrawn[address] })
}
