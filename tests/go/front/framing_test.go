package front

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"tidewater/tests/internal/cluster"
)

const (
	defaultWindow = 65_535
	maxFrame      = 16 << 10
)

// framer is an HTTP/2 client that writes its frames itself, for one call at a time. It goes by
// the widest stream window that it has ever had, as a client may that takes window for a frame,
// acknowledges new settings, and only then writes the frame.
type framer struct {
	*http2.Framer
	r         *rig
	conn      net.Conn
	authority string
	stream    uint32
	widest    int
	// What the server has added to the windows, less what has been sent.
	streamCredit, connectionCredit int
	status                         string
	// data is all that the server has sent on any stream.
	data    []byte
	hasPong bool
}

func (r *rig) framer(authority string) *framer {
	conn, err := net.Dial("tcp", strings.TrimPrefix(r.first.ClientURL, "http://"))
	r.must(err)
	r.t.Cleanup(func() { conn.Close() })
	r.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, http2.ClientPreface)
	r.must(err)
	f := &framer{Framer: http2.NewFramer(conn, conn), r: r, conn: conn, authority: authority, stream: 1, widest: defaultWindow}
	f.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	r.must(f.WriteSettings())
	return f
}

func (f *framer) read() {
	frame, err := f.ReadFrame()
	f.r.must(err)
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		window, _ := frame.Value(http2.SettingInitialWindowSize)
		f.widest = max(f.widest, int(window))
		if !frame.IsAck() {
			f.r.must(f.WriteSettingsAck())
		}
	case *http2.WindowUpdateFrame:
		switch frame.StreamID {
		case 0:
			f.connectionCredit += int(frame.Increment)
		case f.stream:
			f.streamCredit += int(frame.Increment)
		}
	case *http2.DataFrame:
		f.data = append(f.data, frame.Data()...)
	case *http2.PingFrame:
		f.hasPong = frame.IsAck()
	case *http2.RSTStreamFrame:
		require.Equal(f.r.t, http2.ErrCodeNo, frame.ErrCode)
	case *http2.MetaHeadersFrame:
		for _, field := range frame.Fields {
			if field.Name == "grpc-status" {
				f.status = field.Value
			}
		}
	}
}

// settle acknowledges all the settings that the server has sent.
func (f *framer) settle() {
	f.r.must(f.WritePing(false, [8]byte{}))
	for f.hasPong = false; !f.hasPong; {
		f.read()
	}
}

func (f *framer) encodeHead(encoder *hpack.Encoder, path string) {
	contentType := "application/grpc"
	if strings.HasPrefix(path, "/v3/") {
		contentType = "application/json"
	}
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", path},
		{":authority", f.authority}, {"content-type", contentType},
	} {
		f.r.must(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
}

// put returns the call's gRPC status.
func (f *framer) put(value string) string {
	message, err := proto.Marshal(&pb.PutRequest{Key: []byte("key"), Value: []byte(value)})
	f.r.must(err)
	rest := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	var block bytes.Buffer
	f.encodeHead(hpack.NewEncoder(&block), "/etcdserverpb.KV/Put")
	f.stream, f.streamCredit, f.status = f.stream+2, 0, ""
	window := f.widest
	f.r.must(f.WriteHeaders(http2.HeadersFrameParam{StreamID: f.stream, BlockFragment: block.Bytes(), EndHeaders: true}))
	for f.status == "" {
		length := min(len(rest), maxFrame, window+f.streamCredit, defaultWindow+f.connectionCredit)
		if length == 0 {
			f.read()
			continue
		}
		f.r.must(f.WriteData(f.stream, length == len(rest), rest[:length]))
		rest, f.streamCredit, f.connectionCredit = rest[length:], f.streamCredit-length, f.connectionCredit-length
	}
	return f.status
}

func TestClientMayUseWindowThatItHadBeforeNewSettings(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	r.count(r.client(r.first), "key")
	client := r.framer("localhost")
	for range 2 {
		client.settle()
		require.Equal(t, "0", client.put(mebibyte))
		// Time for a node to take back what it gave for the upload.
		time.Sleep(2500 * time.Millisecond)
	}
}

func TestCallMayHaveAnyAuthority(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	r.count(r.client(r.first), "key")
	for _, authority := range []string{
		"10.0.0.1:2379,10.0.0.2:2379", "#initially=[10.0.0.1:2379;10.0.0.2:2379]",
		"http://10.0.0.1:2379", "outbound|2379||etcd", "/run/etcd.sock", "",
	} {
		require.Equal(t, "0", r.framer(authority).put("value"), authority)
	}
}

// Each refusal repeats a path that its request names in one byte, so one read asks for 13 MB.
func TestFloodOfLongRefusalsIsAnsweredAsItIsRead(t *testing.T) {
	r := newRig(t, cluster.Config{Size: 1})
	r.count(r.client(r.first), "key")
	client := r.framer("localhost")
	client.settle()
	const calls = 1500
	var flood, block bytes.Buffer
	frames, encoder := http2.NewFramer(&flood, nil), hpack.NewEncoder(&block)
	for range calls {
		block.Reset()
		client.encodeHead(encoder, "/"+strings.Repeat("%", 3000))
		client.stream += 2
		r.must(frames.WriteHeaders(http2.HeadersFrameParam{StreamID: client.stream, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	}
	_, err := client.conn.Write(flood.Bytes())
	r.must(err)
	for range calls {
		for client.status = ""; client.status == ""; {
			client.read()
		}
		require.Equal(t, "12", client.status)
	}
}
