package conn

import (
	"net"
	"sync"
	"time"
)

const (
	// gatherFor is long enough for the goroutines that one timer or one packet has woken.
	gatherFor = time.Millisecond
	// More than this fills its packets anyway.
	mostGatheredBytes = 4 << 10
)

// gatheringSocket lets requests that different goroutines are about to make share a packet.
type gatheringSocket struct {
	net.Conn
	// writing keeps the bytes in order. It is taken before mu, which is never held during a write.
	writing     sync.Mutex
	mu          sync.Mutex
	isGathering bool
	gathered    []byte
}

// Gather holds back what is written in the next moment, and sends it together.
func (s *gatheringSocket) Gather() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isGathering {
		s.isGathering = true
		time.AfterFunc(gatherFor, func() {
			s.writing.Lock()
			defer s.writing.Unlock()
			// The reader sees a failure too.
			_ = s.flush()
		})
	}
}

func (s *gatheringSocket) Write(data []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.hold(data) {
		return len(data), nil
	}
	if err := s.flush(); err != nil {
		return 0, err
	}
	return s.Conn.Write(data)
}

func (s *gatheringSocket) hold(data []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isGathering || len(s.gathered)+len(data) > mostGatheredBytes {
		return false
	}
	s.gathered = append(s.gathered, data...)
	return true
}

// flush needs s.writing.
func (s *gatheringSocket) flush() (err error) {
	s.mu.Lock()
	gathered := s.gathered
	s.isGathering, s.gathered = false, nil
	s.mu.Unlock()
	if len(gathered) > 0 {
		_, err = s.Conn.Write(gathered)
	}
	return err
}
