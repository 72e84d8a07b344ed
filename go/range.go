package tidewater

import (
	"cmp"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Range is the key Key or, if End is set, the keys from Key up to but not including End.
type Range struct{ Key, End string }

// Key is the range of one key.
func Key(key string) Range { return Range{Key: key} }

// Prefix is the range of the keys that begin with prefix.
func Prefix(prefix string) Range {
	return Range{Key: cmp.Or(prefix, "\x00"), End: clientv3.GetPrefixRangeEnd(prefix)}
}

// Service is the range of a service's instances. See [ServiceKey].
func Service(name string) Range { return Prefix(ServiceKey(name, "")) }

// ServiceKey is the key under which an instance of a service is found, by "tidewater discover" too.
// Its value is usually the instance's address. The name must not contain a slash.
func ServiceKey(name, id string) string { return "/services/" + name + "/" + id }

// Election is the range of those who hold or wait for a name. See [Snapshot.Leader].
func Election(name string) Range { return Prefix(name + "/") }

func (r Range) String() string {
	switch r.End {
	case "":
		return fmt.Sprintf("%q", r.Key)
	case clientv3.GetPrefixRangeEnd(r.Key):
		return fmt.Sprintf("%q...", r.Key)
	}
	return fmt.Sprintf("[%q, %q)", r.Key, r.End)
}

func (r Range) check() error {
	if r.Key == "" || r.End != "" && r.End != "\x00" && r.End <= r.Key {
		return invalid("the range %v is empty", r)
	}
	return nil
}
