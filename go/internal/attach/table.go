package attach

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	mostSlots     = 4096
	mostTextBytes = 1 << 20

	emptySlot, knownKey, wholeKey = 0, 1, 2
)

var errBadEntries = errors.New("a view's entries are malformed")

// table is a view as its node numbers it. attach.proto has the encoding.
type table struct {
	base  *mvccpb.KeyValue
	slots []*mvccpb.KeyValue
}

// Change is one update of a view. Make all the removals first, since a key may be in both lists.
type Change struct {
	Removed, Put []*mvccpb.KeyValue
	// Known are keys that have not changed since the revision that the view began from. Each has only
	// its Key and ModRevision.
	Known []*mvccpb.KeyValue
}

// apply uses scratch, and leaves the table unusable if it fails.
func (t *table) apply(entries []byte, scratch *[]byte) (change Change, err error) {
	r := reader{rest: entries}
	for len(r.rest) > 0 && !r.hasFailed {
		head := r.number()
		slot, kind := head/4, head%4
		if slot >= mostSlots || kind > wholeKey {
			return change, errBadEntries
		}
		for int(slot) >= len(t.slots) {
			t.slots = append(t.slots, nil)
		}
		if former := t.slots[slot]; former != nil {
			change.Removed = append(change.Removed, former)
		}
		switch t.slots[slot] = nil; kind {
		case knownKey:
			t.slots[slot] = t.read(&r, false, scratch)
			change.Known = append(change.Known, t.slots[slot])
		case wholeKey:
			t.slots[slot] = t.read(&r, true, scratch)
			change.Put = append(change.Put, t.slots[slot])
		}
	}
	if r.hasFailed {
		return change, errBadEntries
	}
	return change, nil
}

// read gives the key and the value one allocation.
func (t *table) read(r *reader, isWhole bool, scratch *[]byte) *mvccpb.KeyValue {
	kv, texts := &mvccpb.KeyValue{}, r.text((*scratch)[:0], t.base.GetKey())
	keyBytes := len(texts)
	if kv.ModRevision = t.base.GetModRevision() + protowire.DecodeZigZag(r.number()); isWhole {
		kv.CreateRevision = kv.ModRevision - int64(r.number())
		kv.Version = int64(r.number())
		kv.Lease = t.base.GetLease() + protowire.DecodeZigZag(r.number())
		texts = r.text(texts, t.base.GetValue())
	}
	own := make([]byte, len(texts))
	copy(own, texts)
	if *scratch, kv.Key = texts, own[:keyBytes:keyBytes]; len(own) > keyBytes {
		kv.Value = own[keyBytes:]
	}
	return kv
}

// reader yields zeros once it has failed.
type reader struct {
	rest      []byte
	hasFailed bool
}

func (r *reader) fail() { r.rest, r.hasFailed = nil, true }

func (r *reader) number() uint64 {
	number, length := binary.Uvarint(r.rest)
	if length <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[length:]
	return number
}

// text appends a text to into.
func (r *reader) text(into, base []byte) []byte {
	for from, began := uint64(0), len(into); len(into)-began <= mostTextBytes; {
		literals := r.number()
		if literals > uint64(len(r.rest)) {
			break
		}
		into, r.rest, from = append(into, r.rest[:literals]...), r.rest[literals:], from+literals
		head := r.number()
		if head == 0 {
			return into
		}
		if head%2 == 1 {
			from = r.number()
		}
		if from > uint64(len(base)) || head/2 > uint64(len(base))-from {
			break
		}
		into, from = append(into, base[from:from+head/2]...), from+head/2
	}
	r.fail()
	return into
}
