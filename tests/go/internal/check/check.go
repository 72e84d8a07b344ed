// Package check judges a record against the promises.
//
// The record's log says what each revision did. Replaying it gives the store's content at every
// revision, and nearly every check is then a comparison: this read with the content at its
// revision, this watch with a slice of the log, this grant with the queue of its lock. The log
// came from the servers too, so it is checked in turn: it must be gapless, and must hold each
// acknowledged write once and no write that was refused or never sent.
//
// Each checker is sound: it reports only what no correct store could have done, however slow
// the store or the client was.
package check

import (
	"fmt"

	"tidewater/tests/internal/history"
)

// violationsPerPromise bounds the report, since one lost revision can contradict every later read.
const violationsPerPromise = 5

// Violation is one broken promise.
type Violation struct {
	Promise string
	Detail  string
}

func (v Violation) Error() string { return v.Promise + ": " + v.Detail }

type reporter func(format string, args ...any)

var checkers = []struct {
	promise string
	check   func(*model, reporter)
}{
	{"P1", acknowledgedWritesSurvive},
	{"P2", revisionsFormOneSequence},
	{"P2", oneClusterHasOneLeaderInATerm},
	{"P3", onlyCommittedWritesShow},
	{"P3", readsMatchTheirRevision},
	{"P4", revisionsFollowRealTime},
	{"P4", registersAreLinearizable},
	{"P4", staleReadsAreAsFreshAsTheySay},
	{"P5", watchesAreComplete},
	{"P5", viewsAreAsFreshAsTheySay},
	{"P6", grantsGoToTheOldest},
	{"P6", holdersStopInTime},
	{"P6", fencesHold},
	{"P6", releasesTakeEffect},
	{"P6", jobsNeverOverlap},
	{"P7", leasesLastTheirTTL},
	{"P7", leasesEndAtOnce},
	{"P7", endedLeasesStayEnded},
	{"P9", amnesiacsCatchUpFirst},
	{"P9", nodesNeverGoBack},
	{"Times", revisionsHaveOneDate},
	{"Causes", causesAreTrue},
	{"Limits", limitsAreExact},
}

// Safety checks the promises that hold under any fault: all but P8.
func Safety(record *history.Record) []Violation {
	m := newModel(record)
	var violations []Violation
	counts := map[string]int{}
	for _, checker := range checkers {
		checker.check(m, func(format string, args ...any) {
			if counts[checker.promise]++; counts[checker.promise] <= violationsPerPromise {
				violations = append(violations, Violation{checker.promise, fmt.Sprintf(format, args...)})
			}
		})
	}
	return violations
}
