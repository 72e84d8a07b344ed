package sharing

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/wire"
)

func parseReply(encoded []byte) (*Reply, error) {
	reply := &Reply{}
	if err := wire.Message(encoded).Each(reply.set); err != nil {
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
		return wire.Message(bytes).Each(r.Partitions[len(r.Partitions)-1].set)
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
