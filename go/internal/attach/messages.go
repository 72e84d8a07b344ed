package attach

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/wire"
)

// Answer is what a node says to a renewal or a join.
type Answer struct {
	Cluster  uint64
	Revision int64
	// TTL is in seconds, and is zero if the lease is gone.
	TTL int64
	// These are a join's.
	Lease, GrantedAt int64
	Txn              *pb.TxnResponse
}

type response struct {
	Answer
	answers int64
	updates []update
	// isPartial means that only the views with updates reach the revision.
	isPartial bool
}

type update struct {
	view    int64
	base    *mvccpb.KeyValue
	entries []byte
	ended   string
}

func (r *response) set(field protowire.Number, number int64, bytes []byte) error {
	switch field {
	case 1:
		return wire.Message(bytes).Each(r.setHeader)
	case 2:
		r.answers = number
	case 3:
		r.TTL = number
	case 4:
		return wire.Message(bytes).Each(r.setJoined)
	case 5:
		r.updates = append(r.updates, update{})
		return wire.Message(bytes).Each(r.updates[len(r.updates)-1].set)
	case 6:
		r.isPartial = number != 0
	}
	return nil
}

func (a *Answer) setHeader(field protowire.Number, number int64, _ []byte) error {
	switch field {
	case 1:
		a.Cluster = uint64(number)
	case 3:
		a.Revision = number
	}
	return nil
}

func (a *Answer) setJoined(field protowire.Number, number int64, bytes []byte) error {
	switch field {
	case 1:
		a.Lease = number
	case 2:
		a.GrantedAt = number
	case 3:
		a.Txn = &pb.TxnResponse{}
		return proto.Unmarshal(bytes, a.Txn)
	}
	return nil
}

func (u *update) set(field protowire.Number, number int64, bytes []byte) error {
	switch field {
	case 1:
		u.view = number
	case 2:
		u.base = &mvccpb.KeyValue{}
		return proto.Unmarshal(bytes, u.base)
	case 3:
		u.entries = bytes
	case 4:
		u.ended = string(bytes)
	}
	return nil
}

// NewLease stands in a join's transaction for its lease, and for the revision after the grant's.
const NewLease = -1

// Join is the grant of a lease, and a transaction that uses it.
type Join struct {
	// TTL is in seconds.
	TTL int64
	// Txn is an encoded TxnRequest, or empty.
	Txn []byte
	// ID is a positive random number that all attempts share.
	ID int64
	// Attempt counts the earlier ones that went unanswered.
	Attempt int64
	// Witnesses are the keys by which a repeat finds the lease of an earlier attempt.
	Witnesses []string
}

func (j *Join) encode() wire.Message {
	encoded := wire.Message{}.WithNumber(1, j.TTL)
	if len(j.Txn) > 0 {
		encoded = encoded.WithBytes(2, j.Txn)
	}
	encoded = protowire.AppendFixed64(protowire.AppendTag(encoded, 3, protowire.Fixed64Type), uint64(j.ID))
	encoded = encoded.WithNumber(4, j.Attempt)
	for _, key := range j.Witnesses {
		encoded = encoded.WithBytes(5, []byte(key))
	}
	return encoded
}

func (v *View) encode(into wire.Message) wire.Message {
	into = into.WithNumber(1, v.number).WithBytes(2, []byte(v.Key))
	if v.End != "" {
		into = into.WithBytes(3, []byte(v.End))
	}
	if v.Known != 0 {
		into = into.WithNumber(4, v.Known)
	}
	if v.Patient {
		into = into.WithNumber(5, 1)
	}
	return into
}
