package sharing

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// message is an encoded protocol buffer. The service is too small to be worth a build step with protoc.
type message []byte

func (m message) withNumber(field protowire.Number, value int64) message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), uint64(value))
}

func (m message) withBytes(field protowire.Number, value []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

// each gives every field's value as a number or as bytes, and the other as zero.
func (m message) each(visit func(field protowire.Number, number int64, bytes []byte) error) error {
	for len(m) > 0 {
		field, kind, length := protowire.ConsumeField(m)
		if length < 0 {
			return protowire.ParseError(length)
		}
		var (
			_, _, tagLength = protowire.ConsumeTag(m)
			number          uint64
			bytes           []byte
		)
		switch kind {
		case protowire.VarintType:
			number, _ = protowire.ConsumeVarint(m[tagLength:])
		case protowire.BytesType:
			bytes, _ = protowire.ConsumeBytes(m[tagLength:])
		}
		if err := visit(field, int64(number), bytes); err != nil {
			return err
		}
		m = m[length:]
	}
	return nil
}

func parseReply(encoded []byte) (*Reply, error) {
	reply := &Reply{}
	if err := message(encoded).each(reply.set); err != nil {
		return nil, fmt.Errorf("tidewater: cannot parse the store's reply: %w", err)
	}
	return reply, nil
}

func (r *Reply) set(field protowire.Number, number int64, bytes []byte) error {
	switch field {
	case 1:
		return proto.Unmarshal(bytes, &r.Header)
	case 2:
		r.Standing = Standing(number)
	case 3:
		r.Partitions = append(r.Partitions, Partition{})
		return message(bytes).each(r.Partitions[len(r.Partitions)-1].set)
	case 4:
		r.Digest = number
	}
	return nil
}

func (p *Partition) set(field protowire.Number, number int64, bytes []byte) error {
	switch field {
	case 1:
		p.Number = int(number)
	case 2:
		p.Key = string(bytes)
	case 3:
		p.Token = number
	case 4:
		p.ShouldRelease = number != 0
	}
	return nil
}
