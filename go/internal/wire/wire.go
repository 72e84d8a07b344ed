// Package wire writes and reads the protocol buffers of Tidewater's own services. They are too small to
// be worth a build step with protoc.
package wire

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// Message is an encoded protocol buffer.
type Message []byte

// AsIs is the option for a call whose requests are Messages, and whose replies are pointers to them.
var AsIs = grpc.ForceCodecV2(codec{})

type codec struct{}

func (codec) Marshal(request any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(request.(Message))}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, reply any) error {
	*reply.(*Message) = data.Materialize()
	return nil
}

// Name is empty, so that the content type is that of any other call.
func (codec) Name() string { return "" }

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
