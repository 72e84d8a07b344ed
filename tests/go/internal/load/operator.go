package load

import (
	"context"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"tidewater/tests/internal/history"
)

// The resources of limits.proto.
const resourceBytes, resourceLeases = 1, 3

// tenantLimit is tight enough that each part of it refuses writes many times a minute.
var tenantLimit = history.Use{Bytes: 6000, Leases: 4}

// message is encoded protobuf. Tidewater's own calls have no generated Go code.
type message []byte

func (m message) withNumber(field protowire.Number, value uint64) message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), value)
}

func (m message) withBytes(field protowire.Number, value []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

// values returns each value of a field, still encoded. gRPC has checked that the message is whole.
func (m message) values(field protowire.Number) (found []message) {
	for len(m) > 0 {
		number, _, length := protowire.ConsumeField(m)
		if number == field {
			found = append(found, m[protowire.SizeTag(number):length])
		}
		m = m[length:]
	}
	return found
}

func (m message) number(field protowire.Number) (value uint64) {
	for _, encoded := range m.values(field) {
		value, _ = protowire.ConsumeVarint(encoded)
	}
	return value
}

func (m message) parts(field protowire.Number) []message {
	parts := m.values(field)
	for i, encoded := range parts {
		parts[i], _ = protowire.ConsumeBytes(encoded)
	}
	return parts
}

// operate records a call of the Operator service. Every reply is a header and then a list.
func (c *Client) operate(ctx context.Context, op history.Op, method string, request message, note func(*history.Op, message)) history.Op {
	return c.call(ctx, op, func(ctx context.Context, op *history.Op) error {
		var sent, reply emptypb.Empty
		sent.ProtoReflect().SetUnknown([]byte(request))
		if err := c.Etcd.ActiveConnection().Invoke(ctx, "/tidewaterpb.Operator/"+method, &sent, &reply); err != nil {
			return err
		}
		fields := message(reply.ProtoReflect().GetUnknown())
		op.Revision = int64(fields.parts(1)[0].number(3))
		for _, item := range fields.parts(2) {
			note(op, item)
		}
		return nil
	})
}

func (c *Client) date(ctx context.Context, revision int64) {
	request := message{}.withNumber(1, uint64(revision))
	c.operate(ctx, history.Op{Kind: history.Date, At: revision}, "DateRevisions", request, func(op *history.Op, date message) {
		op.Seconds, op.Cause = date.number(1), history.Cause(date.number(2))
	})
}

func (c *Client) limit(ctx context.Context, prefix string, most history.Use) history.Op {
	var request message
	for resource, amount := range map[uint64]int{resourceBytes: most.Bytes, resourceLeases: most.Leases} {
		request = request.withBytes(1, message{}.withBytes(2, []byte(prefix)).withNumber(3, resource).withNumber(4, uint64(amount)))
	}
	return c.operate(ctx, history.Op{Kind: history.Limit, Range: history.Prefixed(prefix), Use: &most}, "LimitSet", request, nil)
}

func (c *Client) usage(ctx context.Context, prefix string) {
	op := history.Op{Kind: history.Usage, Range: history.Prefixed(prefix), Use: &history.Use{}}
	c.operate(ctx, op, "LimitList", nil, func(op *history.Op, use message) {
		limit := use.parts(1)[0]
		switch tenant := limit.parts(2); {
		case len(tenant) == 0 || string(tenant[0]) != prefix: // An earlier run's.
		case limit.number(3) == resourceBytes:
			op.Use.Bytes = int(use.number(2))
		case limit.number(3) == resourceLeases:
			op.Use.Leases = int(use.number(2))
		}
	})
}

// Dates keeps asking a few nodes for the time and the cause of the same past revision.
func (l *Load) Dates(pause time.Duration) {
	for range l.Endpoints() {
		l.Go(func(ctx context.Context) {
			for l.dawdle(ctx, 3*pause) {
				revision := l.pastRevision()
				for range 3 {
					l.Any().date(ctx, revision)
				}
			}
		})
	}
}

// Tenant limits a prefix as soon as the cluster allows, and then runs into that on every node.
func (l *Load) Tenant(pause time.Duration) {
	prefix := l.Key("tenant/")
	l.Go(func(ctx context.Context) {
		for Sleep(ctx, time.Second) && l.Any().limit(ctx, prefix, tenantLimit).Outcome != history.OK {
		}
		for position := range l.Endpoints() {
			l.Go(func(ctx context.Context) {
				for l.dawdle(ctx, pause) {
					c, key := l.slot(position), l.Key("tenant/%d", l.random.IntN(registerCount))
					switch l.random.IntN(10) {
					case 0:
						c.Delete(ctx, history.Range{Key: key})
					case 1:
						if grant := c.Grant(ctx, shortTTL); grant.Outcome == history.OK {
							c.Put(ctx, l.Key("tenant/leased/%x", grant.Lease), 0, grant.Lease)
						}
					case 2, 3:
						c.usage(ctx, prefix)
					default:
						c.Put(ctx, key, l.random.IntN(tenantLimit.Bytes/4), 0)
					}
				}
			})
		}
	})
}
