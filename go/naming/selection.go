package naming

import (
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/resolver"

	"tidewater"
)

// query is what a target asks for.
type query struct {
	service, site string
	tags          []string
	weighted      bool
}

// selection is a query's result.
type selection struct {
	// weights has the addresses that should get traffic.
	weights map[string]uint16
	// withdrawn has the addresses whose records or drains say that they should not.
	withdrawn map[string]bool
	// owners has an id for each address in weights, and drained the ids that have a drain.
	owners  map[string]string
	drained map[string]bool
	skipped []error
}

func parseTarget(target resolver.Target) (query, error) {
	options, err := url.ParseQuery(target.URL.RawQuery)
	q := query{service: target.Endpoint(), site: options.Get("site"), tags: options["tag"], weighted: options.Has("weighted")}
	isValid := err == nil && q.service != "" && !strings.Contains(q.service, "/") && target.URL.Host == ""
	for name, values := range options {
		isValid = isValid && (name == "tag" || len(values) == 1 && (name == "site" && q.site != "" || name == "weighted" && values[0] == ""))
	}
	if !isValid {
		return q, fmt.Errorf("%w: the target %q is not %s:///SERVICE[?site=SITE&tag=TAG&weighted]", tidewater.ErrInvalid, target.URL.String(), Scheme)
	}
	return q, nil
}

func (q query) needsRecords() bool { return q.site != "" || len(q.tags) > 0 || q.weighted }

func (q query) matches(record tidewater.Record) bool {
	lacks := func(tag string) bool { return !slices.Contains(record.Tags, tag) }
	return (q.site == "" || q.site == record.Site) && !slices.ContainsFunc(q.tags, lacks)
}

// selectFrom takes the service's listings, and its records and drains if those are being followed.
func (q query) selectFrom(listings, details []*mvccpb.KeyValue) selection {
	found := selection{weights: map[string]uint16{}, withdrawn: map[string]bool{}, owners: map[string]string{}, drained: map[string]bool{}}
	for _, kv := range details {
		if id, isDrain := strings.CutPrefix(string(kv.Key), "/drains/"+q.service+"/"); isDrain {
			found.drained[id] = true
		}
	}
	listings = slices.DeleteFunc(slices.Clone(listings), func(kv *mvccpb.KeyValue) bool {
		address, ok := grpcOnlyAddress(kv.Value)
		if ok && q.matches(tidewater.Record{}) {
			found.weights[address] = 1
			found.owners[address] = strings.TrimPrefix(string(kv.Key), tidewater.ServiceKey(q.service, ""))
		}
		return ok
	})
	var instances []tidewater.ServiceInstance
	instances, found.skipped = tidewater.ReadCatalog(q.service, listings, details)
	for _, instance := range instances {
		switch address := instance.Endpoint(); {
		case instance.State == tidewater.Up && q.matches(instance.Record):
			found.weights[address] = max(found.weights[address], instance.Weight)
			found.owners[address] = instance.ID
		// While a session ends, one of its two keys may be seen without the other.
		case !instance.Bare && (instance.State != tidewater.Starting || instance.Reason != tidewater.ReasonNotListed):
			found.withdrawn[address] = true
		}
	}
	return found
}

// grpcOnlyAddress recognises what gRPC can dial but a record cannot hold, such as unix:///run/a,
// host:https or :8080.
func grpcOnlyAddress(value []byte) (string, bool) {
	if _, err := tidewater.ParseRecord(value); err == nil {
		return "", false
	}
	var endpoint struct{ Addr string }
	if json.Unmarshal(value, &endpoint) != nil {
		endpoint.Addr = strings.TrimSpace(string(value))
	}
	_, _, err := net.SplitHostPort(endpoint.Addr)
	return endpoint.Addr, strings.HasPrefix(endpoint.Addr, "unix:") || err == nil && !strings.ContainsAny(endpoint.Addr, `{"/ `)
}
