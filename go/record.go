package tidewater

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The Rust client has the same limits. Both are tested against testdata/records.json.
const (
	maxRecordBytes = 32 << 10
	maxHostBytes   = 253
	maxTags        = 64
	maxNameBytes   = 128
	maxReasonBytes = 512
)

// State says whether an instance should get traffic. Only one that is [Up] should.
type State string

const (
	// Up means that the instance passes its health checks, or has none.
	Up State = "up"
	// Starting means that the instance has not passed its health checks yet.
	Starting State = "starting"
	// Failing means that the instance fails a health check.
	Failing State = "failing"
	// Drained means that an operator has taken the instance out of service.
	Drained State = "drained"
)

// Record is what is known about one instance of a service.
type Record struct {
	// Address is an IP address, without brackets, or a host name.
	Address string `json:"address"`
	// Port is 0 if the instance has none.
	Port uint16 `json:"port,omitempty"`
	// Site is the datacenter or zone.
	Site string `json:"site,omitempty"`
	// Weight is the instance's share of the traffic relative to the others. In a plan, 0 means 1.
	Weight uint16 `json:"weight"`
	// Tags are labels by which consumers choose instances.
	Tags []string `json:"tags,omitempty"`
	// State may be left out in a plan, whose instances are up unless they are drained.
	State State `json:"state"`
	// Reason says why the instance is failing or drained. It may hold any characters.
	Reason string `json:"reason,omitempty"`
}

// Endpoint returns what to dial: host:port, [ipv6]:port, or the host alone if there is no port.
func (r Record) Endpoint() string {
	if r.Port == 0 {
		return r.Address
	}
	return net.JoinHostPort(r.Address, strconv.Itoa(int(r.Port)))
}

// ParseRecord reads a stored value: a record in JSON, a bare address, or the {"Addr": …} of etcd's
// endpoint manager. Unknown fields are ignored, so that later releases can add some.
func ParseRecord(value []byte) (Record, error) {
	if len(value) > maxRecordBytes || !utf8.Valid(value) {
		return Record{}, invalid("the value must be UTF-8 of at most %d bytes", maxRecordBytes)
	}
	if value = bytes.Trim(value, " \t\n\f\r"); !bytes.HasPrefix(value, []byte("{")) {
		return parseEndpoint(string(value))
	}
	stored := struct {
		Record
		Port *uint16 `json:"port"`
		Addr string
	}{Record: Record{Weight: 1, State: Up}}
	switch err := json.Unmarshal(value, &stored); {
	case err != nil:
		return Record{}, invalid("%v", err)
	case stored.Address == "" && stored.Addr != "":
		return parseEndpoint(stored.Addr)
	case stored.Port != nil:
		if stored.Record.Port = *stored.Port; *stored.Port == 0 {
			return Record{}, invalid("the port must be from 1 to 65535")
		}
	}
	return stored.Record, stored.check()
}

func parseEndpoint(endpoint string) (Record, error) {
	record := Record{Address: endpoint, Weight: 1, State: Up}
	if strings.Contains(endpoint, ":") && !isIP(endpoint) {
		hasPort := !strings.HasSuffix(endpoint, "]")
		if !hasPort {
			endpoint += ":0"
		}
		host, digits, _ := net.SplitHostPort(endpoint) // After an error, digits is empty.
		port, err := strconv.ParseUint(digits, 10, 16)
		if err != nil || hasPort && port == 0 || strings.HasPrefix(endpoint, "[") != strings.Contains(host, ":") {
			return Record{}, invalid("expected HOST, HOST:PORT or [IPV6]:PORT, with a port from 1 to 65535")
		}
		record.Address, record.Port = host, uint16(port)
	}
	return record, record.check()
}

func (r Record) check() error {
	isBadName := func(name string) bool {
		return name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl)
	}
	switch {
	case !isIP(r.Address) && !isHostName(r.Address):
		return invalid("the address is neither an IP address nor a host name")
	case r.Weight == 0:
		return invalid("the weight must be from 1 to 65535")
	case r.Site != "" && isBadName(r.Site), slices.ContainsFunc(r.Tags, isBadName):
		return invalid("a site or a tag must have 1 to %d bytes, and no control character", maxNameBytes)
	case len(r.Tags) > maxTags:
		return invalid("there are more than %d tags", maxTags)
	case !slices.Contains([]State{Up, Starting, Failing, Drained}, r.State):
		return invalid("the state is unknown")
	case len(r.Reason) > maxReasonBytes:
		return invalid("the reason is longer than %d bytes", maxReasonBytes)
	}
	return nil
}

func (r Record) withDefaults() Record {
	r.Weight, r.State = cmp.Or(r.Weight, 1), cmp.Or(r.State, Up)
	return r
}

func (r Record) encode() string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // The escapes could take a valid record past maxRecordBytes.
	_ = encoder.Encode(r)        // A record is plain data.
	return strings.TrimSpace(text.String())
}

func isIP(address string) bool {
	ip, err := netip.ParseAddr(address)
	return err == nil && ip.Zone() == ""
}

var hostName = regexp.MustCompile(`^([\w-]{1,63}\.)*[\w-]{1,63}$`)

// isHostName takes a name whose last label is a number, such as 10.0.0.256, for a mistyped IP address.
func isHostName(name string) bool {
	name = strings.TrimSuffix(name, ".")
	lastLabel := name[strings.LastIndex(name, ".")+1:]
	return len(name) <= maxHostBytes && hostName.MatchString(name) && strings.Trim(lastLabel, "0123456789") != ""
}
