package conn

import (
	"context"
	"testing"
	"time"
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
