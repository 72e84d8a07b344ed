package conn

import (
	"time"

	"google.golang.org/grpc"
)

// LongPoll is the option for a call whose answer the node may put off. The node owes that answer
// only after Wait, so until then its silence causes no probe and no repeat.
type LongPoll struct {
	grpc.EmptyCallOption
	Wait time.Duration
}

func longPollWait(options []grpc.CallOption) time.Duration {
	for _, option := range options {
		if poll, ok := option.(LongPoll); ok {
			return poll.Wait
		}
	}
	return 0
}

// expectAfter is Expect for an answer that is owed only after a wait.
func (l *liveness) expectAfter(wait time.Duration) (answered func()) {
	if wait == 0 {
		return l.Expect()
	}
	owed := make(chan func(), 1)
	timer := time.AfterFunc(wait, func() { owed <- l.Expect() })
	return func() {
		if !timer.Stop() {
			(<-owed)()
		}
	}
}
