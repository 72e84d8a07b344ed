package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const (
	viaGRPC = "gRPC"
	viaJSON = "JSON"

	// readAhead is how many messages of a stream may wait for their check.
	readAhead = 4096
)

// A caller is one client with its own connections. It times a call until the reply's last byte, so
// decoding and checking are not charged to the server. After its first error it makes no more calls.
type caller struct {
	*store
	// client makes the calls that only prepare or check, and lends its connection to timed ones.
	client *clientv3.Client
	web    *http.Client
	number int
	random *rand.Rand

	ctx   context.Context
	via   string
	token string
	waits []wait
	err   error
}

// A wait is one timed call. Its label is the method's name, then perhaps a comma and a remark.
type wait struct {
	label string
	took  time.Duration
}

type message[T any] interface {
	*T
	proto.Message
}

func (c *caller) must(err error) {
	if c.err == nil {
		c.err = err
	}
}

func want[T comparable](c *caller, what string, got, expected T) {
	if got != expected {
		c.must(fmt.Errorf("%s is %.60v, expected %.60v", what, got, expected))
	}
}

// call makes and times a call that has one reply.
func call[T any, M message[T]](c *caller, label string, request proto.Message) M {
	reply := M(new(T))
	if c.err != nil {
		return reply
	}
	encoded := c.encode(request)
	started := time.Now()
	body, err := c.exchange(routeOf(label), encoded)
	c.waits = append(c.waits, wait{label, time.Since(started)})
	if err != nil {
		c.must(fmt.Errorf("%s: %w", label, err))
	}
	c.must(c.decode(body, reply))
	return reply
}

// stream times a streaming call up to the message for which last returns true.
func stream[T any, M message[T]](c *caller, label string, request proto.Message, last func(M) bool) {
	if c.err != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	type arrival struct {
		body []byte
		err  error
		at   time.Time
	}
	arrivals, encoded := make(chan arrival, readAhead), c.encode(request)
	started := time.Now()
	next, err := c.open(ctx, routeOf(label), encoded)
	if c.must(err); err != nil {
		return
	}
	go func() {
		defer close(arrivals)
		for err := error(nil); err == nil && ctx.Err() == nil; {
			var body []byte
			body, err = next()
			select {
			case arrivals <- arrival{body, err, time.Now()}:
			case <-ctx.Done():
			}
		}
	}()
	for got := range arrivals {
		if c.must(got.err); c.via == viaJSON && c.err == nil {
			var line struct{ Result json.RawMessage }
			c.must(json.Unmarshal(got.body, &line))
			got.body = line.Result
		}
		reply := M(new(T))
		if c.must(c.decode(got.body, reply)); c.err != nil || last(reply) {
			c.waits = append(c.waits, wait{label, got.at.Sub(started)})
			return
		}
	}
	c.waits = append(c.waits, wait{label, time.Since(started)})
	c.must(ctx.Err())
}

func (c *caller) encode(request proto.Message) []byte {
	marshal := proto.Marshal
	if c.via == viaJSON {
		marshal = protojson.Marshal
	}
	encoded, err := marshal(request)
	c.must(err)
	return encoded
}

func (c *caller) decode(body []byte, reply proto.Message) error {
	if c.via == viaJSON {
		return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, reply)
	}
	return proto.Unmarshal(body, reply)
}

func (c *caller) exchange(to route, request []byte) (reply []byte, err error) {
	if c.via == viaGRPC {
		ctx := c.ctx
		if c.token != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "token", c.token)
		}
		err = c.client.ActiveConnection().Invoke(ctx, to.method, request, &reply, anySize, grpc.ForceCodec(verbatim{}))
		return reply, err
	}
	body, err := c.post(c.ctx, to, request)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// open starts a stream, which ends with the context, and returns the function that reads a message.
func (c *caller) open(ctx context.Context, to route, request []byte) (func() ([]byte, error), error) {
	if c.via == viaGRPC {
		both := &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}
		opened, err := c.client.ActiveConnection().NewStream(ctx, both, to.method, anySize, grpc.ForceCodec(verbatim{}))
		if err != nil {
			return nil, err
		}
		return func() (body []byte, err error) {
			err = opened.RecvMsg(&body)
			return body, err
		}, errors.Join(opened.SendMsg(request), opened.CloseSend())
	}
	body, err := c.post(ctx, to, request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { body.Close() })
	lines := bufio.NewReader(body)
	return func() ([]byte, error) { return lines.ReadBytes('\n') }, nil
}

func (c *caller) post(ctx context.Context, to route, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.node.ClientURL+"/v3/"+to.path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.token != "" {
		request.Header.Set("Authorization", c.token)
	}
	response, err := c.web.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		return nil, errors.Join(errors.New(strings.TrimSpace(string(text))), err)
	}
	return response.Body, nil
}

// verbatim passes messages that are already encoded.
type verbatim struct{}

func (verbatim) Name() string                  { return "proto" }
func (verbatim) Marshal(v any) ([]byte, error) { return v.([]byte), nil }
func (verbatim) Unmarshal(data []byte, v any) error {
	*v.(*[]byte) = data
	return nil
}
