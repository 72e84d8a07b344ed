package conn

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/clock"
)

func TestOnlyAFewReadsAreRepeatedUntilARenewalOvertakesThem(t *testing.T) {
	var link Link
	link.isProxied.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for repeat := range 2 * mostBlindRepeats {
		if link.AdmitRepeat(ctx, 1) != (repeat < mostBlindRepeats) {
			t.Fatalf("repeat %d was judged wrongly", repeat)
		}
	}
	link.NoteRenewal(2)
	if !link.AdmitRepeat(ctx, 1) {
		t.Fatal("an overtaken read was not repeated")
	}
	cancel()
	for end := time.Now().Add(time.Minute); !link.AdmitRepeat(t.Context(), 3); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("repeats that have ended still count")
		}
	}
}

func TestARequestIsInAQueueOnlyWhileEarlierOnesAreBeingAnswered(t *testing.T) {
	var seen answers
	const span = time.Hour
	sent := clock.Now() - clock.Moment(leastBacklog)
	for range queueAnswers {
		if seen.showQueue(sent, 0, span) {
			t.Fatal("a few answers made a queue")
		}
		seen.note(sent)
	}
	if !seen.showQueue(sent, 0, span) {
		t.Fatal("many answers made no queue")
	}
	if seen.showQueue(sent, 0, 0) {
		t.Fatal("answers that have stopped made a queue")
	}
	if seen.note(sent + clock.Moment(span)); seen.showQueue(sent, 0, span) {
		t.Fatal("a request that was overtaken is in a queue")
	}
}
