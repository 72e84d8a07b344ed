package tidewater

import (
	"time"

	"tidewater/internal/attach"
	"tidewater/internal/conn"
)

// A renewal that has waited for this share of the TTL, while more than these bytes came, is behind
// long lists on a narrow link.
const crowdedDivisor, crowdingBytes = 8, 16 << 10

// renewAttached renews over Attach, until that stream breaks or the session ends. It fails with
// attach.ErrDeclined if the session needs a stream of its own.
func (s *Session) renewAttached(stream *attach.Stream, renewed func()) error {
	if stream == nil {
		return attach.ErrDeclined
	}
	leave := stream.Seat()
	if leave == nil {
		return attach.ErrDeclined
	}
	link := stream.Link
	for {
		if s.run.Load().link == link {
			select {
			case <-time.After(s.untilRenewal()):
			case <-stream.Done():
				leave()
				return stream.Err()
			case <-s.ctx.Done():
				leave()
				return nil
			}
		}
		link.NoteRenewing()
		renewal := stream.Renew(int64(s.id))
		if isDone, err := s.awaitRenewal(link, renewal); !isDone {
			// Its seat is taken for as long as the node has the request.
			go func() {
				<-renewal.Done
				leave()
			}()
			return err
		}
		if renewal.Err != nil || !s.heed(link, renewal.Sent, renewal.Cluster, renewal.TTL) {
			leave()
			return renewal.Err
		}
		renewed()
	}
}

func (s *Session) awaitRenewal(link *conn.Link, renewal *attach.Request) (isDone bool, err error) {
	late, crowded, received := time.NewTicker(s.told.ttl/lateDivisor), time.NewTicker(s.ttl/crowdedDivisor), link.Received()
	defer late.Stop()
	defer crowded.Stop()
	for {
		select {
		case <-renewal.Done:
			return true, nil
		case <-s.ctx.Done():
			return false, nil
		case <-late.C:
			link.NoteLateRenewal(renewal.Done)
		case <-crowded.C:
			if link.IsProxied() || link.Received()-received > crowdingBytes {
				return false, attach.ErrDeclined
			}
			received = link.Received()
		}
	}
}
