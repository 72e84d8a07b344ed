package conn

import (
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type recordingSocket struct {
	net.Conn
	writes []string
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	s.writes = append(s.writes, string(data))
	return len(data), nil
}

func TestGatheredWritesLeaveTogetherAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, long := &recordingSocket{}, strings.Repeat("x", mostGatheredBytes)
		socket := &gatheringSocket{Conn: far}
		write := func(texts ...string) {
			for _, text := range texts {
				_, err := socket.Write([]byte(text))
				require.NoError(t, err)
			}
		}
		socket.Gather()
		write("a", "b")
		time.Sleep(2 * gatherFor)
		write("c")
		socket.Gather()
		write("d", long, "e")
		require.Equal(t, []string{"ab", "c", "d", long, "e"}, far.writes)
	})
}
