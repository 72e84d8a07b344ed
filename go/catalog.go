package tidewater

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// ReasonNotListed is the reason of an instance whose record says that it is up, but which has no
// listing. Its session may just have ended, with one view a moment ahead of another.
const ReasonNotListed = "not listed"

// ServiceInstance is one instance of a service, as a [Plan] registers it or [ReadCatalog] finds it.
type ServiceInstance struct {
	Service, ID string
	Record
	// Bare is set by [ReadCatalog] if the instance has only a listing, and no record of its own.
	Bare bool
}

// Records is the range of a service's instance records.
func Records(name string) Range { return Prefix(recordKey(name, "")) }

// Drains is the range of a service's drains, which "tidewater drain" writes.
func Drains(name string) Range { return Prefix(drainKey(name, "")) }

func recordKey(name, id string) string { return "/instances/" + name + "/" + id }

func drainKey(name, id string) string { return "/drains/" + name + "/" + id }

// ReadCatalog combines the keys of [Service], [Records] and [Drains] into a service's instances in
// every state, ordered by id. An instance is up exactly if it has a key in [Service]. A value that
// cannot be read is treated as missing, and has an error in skipped.
func ReadCatalog(name string, kvs ...[]*mvccpb.KeyValue) (instances []ServiceInstance, skipped []error) {
	byID := map[string][3]*mvccpb.KeyValue{}
	prefixes := []string{ServiceKey(name, ""), recordKey(name, ""), drainKey(name, "")}
	for _, kv := range slices.Concat(kvs...) {
		for kind, prefix := range prefixes {
			if id, ok := strings.CutPrefix(string(kv.Key), prefix); ok {
				entries := byID[id]
				entries[kind] = kv
				byID[id] = entries
			}
		}
	}
	parse := func(kv *mvccpb.KeyValue) (Record, bool) {
		if kv == nil {
			return Record{}, false
		}
		record, err := ParseRecord(kv.Value)
		if err != nil {
			skipped = append(skipped, fmt.Errorf("%q: %w", kv.Key, err))
		}
		return record, err == nil
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		listing, stored, drain := byID[id][0], byID[id][1], byID[id][2]
		listed, isListed := parse(listing)
		record, hasRecord := parse(stored)
		instance := ServiceInstance{Service: name, ID: id, Record: record}
		switch {
		case isListed:
			// A record under another lease was left by an earlier process with the same id.
			if !hasRecord || stored.Lease != listing.Lease || record.Endpoint() != listed.Endpoint() {
				instance.Record, instance.Bare = listed, true
			}
			instance.State, instance.Reason = Up, ""
		case !hasRecord:
			continue
		case drain != nil:
			instance.State, instance.Reason = Drained, string(drain.Value)
		case record.State == Up:
			instance.State, instance.Reason = Starting, ReasonNotListed
		}
		instances = append(instances, instance)
	}
	return instances, skipped
}

func (i ServiceInstance) check() error {
	record := i.withDefaults()
	switch {
	case i.Service == "" || strings.Contains(i.Service, "/") || i.ID == "":
		return invalid("an instance needs an id, and a service's name without a slash")
	case record.State != Up:
		return invalid("a plan's instance is always up: use Standby until it is ready")
	}
	return record.check()
}
