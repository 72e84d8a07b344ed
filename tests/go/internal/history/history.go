// Package history is the record of a fault test: everything that clients asked and were told.
//
// The load writes the record and the checkers read it; neither knows the other. All times come
// from one monotonic clock in the test process, so the servers' clocks play no part.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"time"
)

// Time counts from the start of the record.
type Time = time.Duration

// Record is all that one run observed.
type Record struct {
	// Began is the wall-clock time of Time zero, for finding the place in a server's log.
	Began time.Time
	// Prefix holds every key that the recorded calls touch. It was empty at the start.
	Prefix string
	Ops    []Op
	// Log is a watch on every key that compaction was never allowed to overtake. It tells what
	// each revision did, and every other observation must agree with it.
	Log     *Watch
	Watches []*Watch
	Faults  []Fault
}

// Kind says which call an Op was.
type Kind string

// The kinds of call. Every write stores a Value that no other write uses, so the log shows
// whether and when a write took effect, even if its reply was lost.
const (
	Put Kind = "put"
	// Swap puts Value if Key holds Expect. An empty Expect means that the key is absent.
	Swap Kind = "swap"
	// Delete deletes the range and, in the same transaction, puts Value under another key.
	Delete Kind = "delete"
	// Get reads the range at revision At, or at the newest if At is zero.
	Get Kind = "get"
	// WatchNow opens a watch with no start revision and notes the revision where it starts.
	WatchNow Kind = "watch-now"
	// Look is no call: a view showed the range at Revision, and said that it had every change
	// from before Call.
	Look Kind = "look"
	// Compact discards history before At.
	Compact Kind = "compact"

	Grant  Kind = "grant"
	Renew  Kind = "renew"
	Revoke Kind = "revoke"
	// Inspect asks for a lease's time to live.
	Inspect Kind = "inspect"
	// Lose is no call: a client that meant to keep its session found it ended.
	Lose Kind = "lose"

	// Acquire wins the lock or election whose queue is the prefix Queue, with the key Holder.
	Acquire Kind = "acquire"
	// Fenced puts Value if the key Holder still has the creation revision Token.
	Fenced  Kind = "fenced"
	Release Kind = "release"
	// Hold is no call: a client said that it was safe to act as the holder with the Token.
	Hold Kind = "hold"
	// Work is no call: a job showed that it was running under the lock Queue with the Token. The
	// jobs of one lock write to one pipe, so these are recorded in their true order.
	Work Kind = "work"

	// Status asks a node for its View.
	Status Kind = "status"
	// Date asks for the time and the Cause of revision At.
	Date Kind = "date"
	// Limit bounds the Use of the range, which is still empty. Only an upgraded cluster takes it.
	Limit Kind = "limit"
	// Usage asks for the Use of the range.
	Usage Kind = "usage"
)

// Outcome says what the client knows of a call's effect.
type Outcome string

// The outcomes. All but OK and Unknown are refusals, which promise that nothing was applied.
const (
	OK             Outcome = "ok"
	Unknown        Outcome = "unknown"
	Refused        Outcome = "refused"
	NoLease        Outcome = "no-lease"
	Compacted      Outcome = "compacted"
	FutureRevision Outcome = "future-revision"
	OverLimit      Outcome = "over-limit"
)

// Op is one call and its reply.
type Op struct {
	Kind Kind
	// Node is the endpoint that was asked, or empty if the client had several.
	Node         string `json:",omitempty"`
	Call, Return Time

	Range
	Value        string `json:",omitempty"`
	Expect       string `json:",omitempty"`
	At           int64  `json:",omitempty"`
	Serializable bool   `json:",omitempty"`
	Lease        int64  `json:",omitempty"`
	Queue        string `json:",omitempty"`
	Holder       string `json:",omitempty"`
	Token        int64  `json:",omitempty"`
	// Shape, if set, holds a read's options, and has Count and More checked too.
	Shape *Shape `json:",omitempty"`

	Outcome Outcome
	Error   string `json:",omitempty"`
	// Revision is the one in the reply's header.
	Revision int64 `json:",omitempty"`
	// Failed means that a transaction's condition did not hold.
	Failed bool       `json:",omitempty"`
	TTL    Time       `json:",omitempty"`
	KVs    []KeyValue `json:",omitempty"`
	Count  int64      `json:",omitempty"`
	More   bool       `json:",omitempty"`
	View   *View      `json:",omitempty"`
	// Age, if set, is how stale a node that was cut off said that its answer may be.
	Age Time `json:",omitempty"`
	// Seconds is a revision's wall-clock time, or zero if the node does not know it.
	Seconds uint64 `json:",omitempty"`
	Cause   Cause  `json:",omitempty"`
	Use     *Use   `json:",omitempty"`
}

// Cause says why a revision deleted keys, as numbered on the wire.
type Cause uint64

// The causes.
const (
	UnknownCause Cause = iota
	Deleted
	Revoked
	Expired
)

// Use is what a tenant's keys count against its limits.
type Use struct {
	Bytes, Leases int
}

// View is what a node says of its cluster. Leader is zero if it knows of none.
type View struct {
	Cluster, Term, Leader uint64
}

// Shape says which part of a range a read returns. The zero value asks for all of it.
type Shape struct {
	KeysOnly, CountOnly, Descending bool
	Limit                           int64
	// MinMod leaves out the keys that were last changed before this revision.
	MinMod int64
}

// Writes reports whether the call asks to store its Value.
func (op Op) Writes() bool {
	return op.Kind == Put || op.Kind == Swap || op.Kind == Delete || op.Kind == Fenced
}

// Wrote reports whether the reply said that the Value is stored.
func (op Op) Wrote() bool { return op.Writes() && op.Outcome == OK && !op.Failed }

func (op Op) String() string {
	op.KVs = nil
	text, _ := json.Marshal(op) // An Op holds nothing that JSON cannot.
	return fmt.Sprintf("[%v..%v] %s", op.Call.Round(time.Millisecond), op.Return.Round(time.Millisecond), text)
}

// Range is one key or, if End is set, the keys from Key up to End. End "\x00" has no bound.
type Range struct {
	Key string `json:",omitempty"`
	End string `json:",omitempty"`
}

// Everything is the range of all keys.
var Everything = Range{Key: "\x00", End: "\x00"}

// Prefixed returns the range of keys that start with prefix, whose last byte must be ASCII.
func Prefixed(prefix string) Range {
	last := len(prefix) - 1
	return Range{Key: prefix, End: prefix[:last] + string(prefix[last]+1)}
}

// Contains reports whether key lies in the range.
func (r Range) Contains(key string) bool {
	if r.End == "" {
		return key == r.Key
	}
	return key >= r.Key && (r.End == Everything.End || key < r.End)
}

// KeyValue is one version of a key. Version zero is a deletion.
type KeyValue struct {
	Key string
	// Value is the Digest of the stored bytes.
	Value                string
	Create, Mod, Version int64
	Lease                int64
}

// Deleted reports whether this version is a deletion.
func (kv KeyValue) Deleted() bool { return kv.Version == 0 }

// Digest shortens a long value to its start, length and checksum.
func Digest(value []byte) string {
	const kept = 16
	if len(value) <= kept {
		return string(value)
	}
	return fmt.Sprintf("%s#%d#%08x", value[:kept], len(value), crc32.ChecksumIEEE(value))
}

// Size returns the length of the value that has the digest.
func Size(digest string) int {
	_, rest, _ := strings.Cut(digest, "#")
	size := len(digest)
	_, _ = fmt.Sscanf(rest, "%d#", &size) // A short value is its own digest.
	return size
}

// Watch is one reader's view of a range, across however many connections it took.
type Watch struct {
	Name string
	Range
	Start  int64
	PrevKV bool
	// NoPuts and NoDeletes are the filters.
	NoPuts, NoDeletes bool
	Replies           []Reply
	// Owed, if set, is a revision that the reader waited for on a healthy cluster.
	Owed int64
}

// Wants reports whether a change is one for this watch.
func (w *Watch) Wants(change KeyValue) bool {
	filtered := w.NoPuts
	if change.Deleted() {
		filtered = w.NoDeletes
	}
	return !filtered && w.Contains(change.Key)
}

// Reply is one message to a watch: events, a progress notice or the compacted error.
type Reply struct {
	At        Time
	Node      string  `json:",omitempty"`
	Events    []Event `json:",omitempty"`
	Progress  int64   `json:",omitempty"`
	Compacted int64   `json:",omitempty"`
}

// Event is one change to one key.
type Event struct {
	KeyValue
	Prev *KeyValue `json:",omitempty"`
}

// Fault is something that was done to the cluster.
type Fault struct {
	At   Time
	What string
	// Stopped holds the endpoints of the nodes that the fault left dead.
	Stopped []string `json:",omitempty"`
}

// Save writes the record as gzipped JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zip).Encode(r), zip.Close(), file.Close())
}

// Load reads a record that Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var record Record
	return &record, json.NewDecoder(zip).Decode(&record)
}
