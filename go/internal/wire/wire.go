// Package wire writes and reads the protocol buffers of Tidewater's own services. They are too small to
// be worth a build step with protoc.
package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
)

// Message is an encoded protocol buffer.
type Message []byte

// Of returns what gRPC has received into a message that knows no field.
func Of(received *emptypb.Empty) Message { return Message(received.ProtoReflect().GetUnknown()) }

// Proto returns what gRPC sends as this message.
func (m Message) Proto() *emptypb.Empty {
	sent := &emptypb.Empty{}
	sent.ProtoReflect().SetUnknown([]byte(m))
	return sent
}

// WithNumber adds a field.
func (m Message) WithNumber(field protowire.Number, value int64) Message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), uint64(value))
}

// WithBytes adds a field.
func (m Message) WithBytes(field protowire.Number, value []byte) Message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

// Each gives every field's value as a number or as bytes, and the other as zero.
func (m Message) Each(visit func(field protowire.Number, number int64, bytes []byte) error) error {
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
