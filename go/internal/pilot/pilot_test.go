package pilot

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater/internal/clock"
)

const (
	ms = time.Millisecond
	// No story lasts this long.
	forever = 100 * time.Hour
	epoch   = clock.Moment(time.Hour)
)

// node says how long a dial takes to be accepted, and from then to be greeted, and how long a knock takes.
type node struct {
	accepts, greets, knock time.Duration
	isClosed, resetsKnocks bool
}

var (
	sound  = node{greets: ms}
	full   = node{greets: forever}
	frozen = node{greets: forever, knock: forever}
	dark   = node{accepts: forever}
	closed = node{isClosed: true}
)

// world plays a pilot against nodes, which its dials reach in turn.
type world struct {
	*Pilot
	nodes   []node
	clock   clock.Moment
	traffic Traffic
	late    time.Duration
	// probeTakes is how long the link's node takes to answer a probe.
	probeTakes time.Duration

	events []event
	open   map[*Attempt]node
	counts map[Kind]int
	// mostOpen is the most dials that there have been at once, and story has each order with its time.
	mostOpen int
	story    []string
}

type event struct {
	at clock.Moment
	do func()
}

func newWorld(nodes ...node) *world {
	return &world{Pilot: New(0), nodes: nodes, clock: epoch, open: map[*Attempt]node{}, counts: map[Kind]int{}}
}

// connected has a client on a node, which then goes silent.
func connected(others ...node) *world {
	w := newWorld(others...)
	w.Greeted(epoch, nil)
	w.traffic, w.probeTakes = Traffic{Heard: epoch - 1, Answered: 1}, forever
	return w
}

func (w *world) after(span time.Duration, do func()) {
	w.events = append(w.events, event{w.clock + clock.Moment(span), do})
	slices.SortStableFunc(w.events, func(a, b event) int { return int(a.at - b.at) })
}

func (w *world) note(what string) {
	w.story = append(w.story, fmt.Sprint(time.Duration(w.clock-epoch).Milliseconds(), " ", what))
}

// ask makes a request whose answer takes so long.
func (w *world) ask(takes time.Duration) {
	w.traffic.Asked, w.traffic.OwedSince = w.clock, w.clock
	w.after(takes, func() { w.traffic = Traffic{Heard: w.clock, Answered: w.clock} })
}

func (w *world) obey(order Order) {
	w.counts[order.Kind]++
	w.note([]string{"probe", "suspect", "trust", "look", "drop", "dial", "knock", "hang up"}[order.Kind])
	d := order.Dial
	ifOpen := func(span time.Duration, do func()) {
		w.after(span, func() {
			if _, isOpen := w.open[d]; isOpen {
				do()
			}
		})
	}
	switch order.Kind {
	case Probe:
		w.after(w.probeTakes+1, func() { w.traffic.Heard = w.clock })
	case Drop:
		w.Lost()
	case HangUp:
		delete(w.open, d)
	case Knock:
		ifOpen(w.open[d].knock+1, func() {
			if w.open[d].resetsKnocks {
				w.Rebuffed(d)
			} else {
				w.Alive(w.clock, d)
			}
		})
	case Dial:
		n := w.nodes[(w.counts[Dial]-1)%len(w.nodes)]
		w.open[d] = n
		w.mostOpen = max(w.mostOpen, len(w.open))
		if n.isClosed {
			ifOpen(0, func() {
				delete(w.open, d)
				w.Refused(d, len(w.nodes))
			})
			return
		}
		ifOpen(n.accepts, func() { w.Accepted(w.clock, d, min(n.accepts, 400*ms)) })
		ifOpen(n.accepts+n.greets, func() {
			delete(w.open, d)
			w.Greeted(w.clock, d)
			w.traffic = Traffic{Heard: w.clock}
			w.note("greeted")
		})
	}
}

func (w *world) run(span time.Duration) *world {
	for end := w.clock + clock.Moment(span); ; {
		orders, wait := w.Step(w.clock, w.traffic, w.late)
		for _, order := range orders {
			w.obey(order)
		}
		next := w.clock + clock.Moment(min(wait, forever))
		if len(w.events) > 0 && w.events[0].at <= min(next, end) {
			event := w.events[0]
			w.events, w.clock = w.events[1:], event.at
			event.do()
		} else if w.clock = min(next, end); next > end {
			return w
		}
	}
}

func (w *world) told() string { return strings.Join(w.story, ", ") }

func (w *world) spent() *world {
	w.span = mostPatience
	return w
}

func TestAFirstConnection(t *testing.T) {
	far := node{accepts: 300 * ms, greets: 600 * ms, knock: 600 * ms}
	starved := node{greets: 1500 * ms, knock: 250 * ms}
	for name, story := range map[string]struct {
		nodes []node
		want  string
	}{
		"a sound node":     {[]node{sound}, "0 dial, 1 greeted"},
		"closed ports":     {[]node{closed, closed, sound}, "0 dial, 0 dial, 0 dial, 1 greeted"},
		"two dark":         {[]node{dark, dark, sound}, "0 dial, 100 dial, 300 hang up, 300 dial, 301 greeted, 301 hang up"},
		"two frozen":       {[]node{frozen, frozen, sound}, "0 dial, 100 knock, 200 dial, 400 knock, 600 hang up, 600 dial, 601 greeted, 601 hang up"},
		"a late greeting":  {[]node{{greets: 1800 * ms}}, "0 dial, 100 knock, 1800 greeted"},
		"frozen, and full": {[]node{frozen, {greets: 1800 * ms}}, "0 dial, 100 knock, 200 dial, 400 knock, 400 hang up, 2000 greeted"},
		"room elsewhere":   {[]node{full, sound}, "0 dial, 100 knock, 2100 dial, 2101 greeted, 2101 hang up"},
		"a reset knock":    {[]node{{greets: forever, resetsKnocks: true}, sound}, "0 dial, 100 knock, 100 dial, 101 greeted, 101 hang up"},
		"a starved node":   {[]node{starved}, "0 dial, 100 knock, 200 dial, 350 hang up, 1500 greeted"},
		"a long path":      {[]node{far}, "0 dial, 100 dial, 300 hang up, 900 greeted"},
	} {
		require.Equal(t, story.want, newWorld(story.nodes...).run(time.Minute).told(), name)
	}
}

func TestAClientOfFullNodesKeepsItsPlaceAndSeldomLooksElsewhere(t *testing.T) {
	w := newWorld(full).run(time.Second)
	first := w.dials[0]
	w.run(time.Minute)
	require.Equal(t, []*Attempt{first}, w.dials)
	require.Equal(t, 6, w.counts[Dial])
	require.Equal(t, 1, w.counts[Knock])
}

func TestClosedPortsAreDialledAtAnEvenPace(t *testing.T) {
	w := newWorld(closed, closed, closed, closed, closed).run(40 * time.Second)
	require.Equal(t, 5+int(40*time.Second/closedPortPause), w.counts[Dial])
	require.Equal(t, leastPatience, w.span)
}

func TestAMachineThatIsBackIsFoundWithinASecond(t *testing.T) {
	for outage := 100 * ms; outage <= 2*time.Minute; outage += 700 * ms {
		w := newWorld(dark).run(outage)
		w.nodes = []node{sound}
		require.False(t, w.run(time.Second).IsSearching(), outage)
	}
}

func TestARequest(t *testing.T) {
	for name, story := range map[string]struct {
		answer, probe time.Duration
		others        []node
		want          string
	}{
		"a quick answer":    {99 * ms, forever, []node{sound}, ""},
		"a late answer":     {1900 * ms, ms, []node{sound}, "100 probe"},
		"a long line":       {30 * time.Second, ms, []node{sound}, "100 probe, 2101 probe, 6102 probe, 14103 probe"},
		"a silent node":     {forever, forever, []node{sound}, "100 probe, 200 suspect, 200 dial, 201 greeted"},
		"two silent nodes":  {forever, forever, []node{frozen, sound}, "100 probe, 200 suspect, 200 dial, 400 knock, 600 dial, 601 greeted, 601 hang up"},
		"a stall, and full": {time.Second, forever, []node{full}, "100 probe, 200 suspect, 200 dial, 400 knock, 1000 trust, 1000 hang up"},
	} {
		w := connected(story.others...)
		w.probeTakes = story.probe
		w.ask(story.answer)
		require.Equal(t, story.want, w.run(time.Minute).told(), name)
	}
}

func TestAClientThatHasStalledFirstReadsWhatHasCome(t *testing.T) {
	for answer, want := range map[time.Duration]string{1500 * ms: "100 probe", forever: "100 probe, 2200 suspect, 2200 dial, 2201 greeted"} {
		w := connected(sound)
		w.ask(answer)
		w.run(150 * ms).clock += clock.Moment(1050 * ms)
		require.Equal(t, want, w.run(time.Minute).told())
	}
}

func TestOnlyAnswersRestoreThePatience(t *testing.T) {
	w := connected(sound).spent().run(time.Hour)
	require.Equal(t, mostPatience, w.span)
	for range 100 {
		w.ask(ms)
		w.run(5 * ms)
	}
	require.Equal(t, mostPatience*9/10, w.span, "answers that come together count once")
	for range 33 {
		w.ask(ms)
		w.run(time.Second)
	}
	require.Equal(t, leastPatience, w.span)
}

// Below the patience's ceiling, the client's own steps stay a small part of its work.
func TestStepsAreBoundedByAnswers(t *testing.T) {
	const requests = 300
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := connected(sound, frozen, full, dark)
		for range requests {
			w.probeTakes = time.Duration(random.Int64N(int64(mostPatience / 2)))
			w.ask(w.probeTakes)
			w.run(3 * time.Second)
		}
		require.LessOrEqual(t, w.counts[Probe]+w.counts[Knock], 5+requests/6, "seed %d", seed)
		require.LessOrEqual(t, w.mostOpen, 2)
	}
}

// A session of 8 s is late after 4 s, and in doubt after 6.4 s.
func TestALateSessionPassesTwoSilentNodesWithNoBudgetLeft(t *testing.T) {
	w := connected(frozen, sound).spent()
	w.ask(forever)
	w.after(2*time.Second, func() { w.late = 8 * time.Second })
	require.Equal(t, "2000 probe, 2250 suspect, 2250 dial, 2500 dial, 2501 greeted, 2501 hang up", w.run(time.Minute).told())
}

// The lease may expire 6 s after this renewal.
func TestALateSessionPassesTwoSilentNodesWithItsLoanSpentToo(t *testing.T) {
	w := connected(frozen, sound).spent()
	w.owed = refillsPerLoan
	w.ask(forever)
	w.after(2*time.Second, func() { w.late = 8 * time.Second })
	require.Equal(t, "2000 probe, 4000 suspect, 4000 dial, 4250 dial, 4251 greeted, 4251 hang up", w.run(time.Minute).told())
}

func TestFrozenNodesDoNotKeepALateSessionFromThoseThatHaveRestarted(t *testing.T) {
	for _, nodes := range [][]node{
		{frozen, frozen, closed, closed, closed}, {closed, frozen, closed, frozen, closed}, {frozen, frozen, dark, dark, dark},
	} {
		for outage := 30 * time.Second; outage < 45*time.Second; outage += 100 * ms {
			w := newWorld(slices.Clone(nodes)...)
			w.late = 8 * time.Second
			w.run(outage)
			for i, n := range nodes {
				if n != frozen {
					w.nodes[i] = sound
				}
			}
			require.False(t, w.run(2*time.Second+map[node]time.Duration{closed: closedPortPause, dark: w.pace()}[nodes[4]]+ms).IsSearching(), outage)
		}
	}
}

// Nodes that are too starved to answer a probe or a knock in time would get a dial a second from each client.
func TestALateSessionSoonWaitsAtNodesThatAreOnlyStarved(t *testing.T) {
	starved := node{greets: forever, knock: 3 * time.Second}
	for _, nodes := range [][]node{{starved}, {closed, starved, starved, starved, starved}, {frozen, starved, starved, starved, starved}} {
		w := connected(nodes...).spent()
		w.ask(forever)
		w.late = 8 * time.Second
		early := w.run(20 * time.Second).counts[Dial]
		require.LessOrEqual(t, early, 22)
		require.LessOrEqual(t, w.run(10 * time.Minute).counts[Dial]-early, 8)
	}
}

// A knock there reaches another node than the dial did. Doubt begins 4.4 s after this renewal.
func TestALateSessionPassesFrozenNodesBehindABalancer(t *testing.T) {
	w := connected(append(slices.Repeat([]node{full}, hastyPerLoan), sound)...)
	w.ask(forever)
	w.after(2*time.Second, func() { w.late = 8 * time.Second })
	require.False(t, w.run(4*time.Second).IsSearching(), w.told())
}

func TestASessionThatIsLateAgainAndAgainGetsFewLoans(t *testing.T) {
	const renewals = 100
	w := connected(frozen).spent()
	for range renewals {
		w.ask(3500 * ms)
		w.run(2 * time.Second).late = 8 * time.Second
		w.run(1500 * ms).late = 0
		w.run(ms)
	}
	require.LessOrEqual(t, w.counts[Dial], renewals/2)
}

func TestAClientThatIsGreetedButKeptInLineLooksForRoom(t *testing.T) {
	late := node{greets: 1800 * ms}
	for hasWrites, want := range map[bool]int{false: 3, true: 1} {
		w := newWorld(late, late, sound).run(1800 * ms)
		w.ask(forever)
		w.traffic.HasWrites = hasWrites
		require.Equal(t, want, w.run(time.Minute).counts[Dial])
		require.Equal(t, !hasWrites, strings.HasSuffix(w.told(), "17800 look, 17800 dial, 17801 greeted"), w.told())
	}
}

func TestALateSessionWaitsInTwoLines(t *testing.T) {
	w := newWorld(full, node{greets: 1800 * ms})
	w.late, w.owed = 8*time.Second, refillsPerLoan
	require.Equal(t, "0 dial, 100 knock, 250 dial, 2050 greeted, 2050 hang up", w.run(time.Minute).told())
}

// After a long outage a whole fleet is late, and no line would move if each client gave up its place.
func TestALateSessionKeepsItsPlaceToo(t *testing.T) {
	w := newWorld(full)
	w.late = 8 * time.Second
	first := w.run(time.Second).dials[0]
	require.Equal(t, []*Attempt{first}, w.run(time.Minute).dials)
	require.LessOrEqual(t, w.counts[Dial], 6+hastyPerLoan)
}

func TestAdviceThatEveryNodeGivesIsSoonTakenOnlySeldom(t *testing.T) {
	w := connected(sound)
	w.refilled = 1
	var taken []time.Duration
	for range 600 {
		if w.Advise(w.clock, false) {
			taken = append(taken, time.Duration(w.clock-epoch))
		}
		w.run(100 * ms)
	}
	require.Equal(t, []time.Duration{0, 100 * ms, 200 * ms, 8200 * ms, 24200 * ms, 56200 * ms}, taken)
}

// Nodes that are cut off greet for a moment longer, so a client can meet several.
func TestALateSessionsLoanPaysForSomeAdvice(t *testing.T) {
	w := connected(sound)
	w.late, w.lastDial = 8*time.Second, epoch
	w.run(0).spent()
	taken := 0
	for range 100 {
		if w.Advise(w.clock, false) {
			taken++
		}
		w.run(10 * ms)
	}
	require.Equal(t, hastyPerLoan-1, taken)
}

func TestASearchOnAdviceEndsByItselfOrWhenThatIsWithdrawn(t *testing.T) {
	w := connected(full)
	require.True(t, w.Advise(w.clock, false))
	require.Equal(t, "0 dial, 200 knock, 3000 hang up", w.run(time.Minute).told())
	require.True(t, w.Advise(w.clock, false))
	w.run(ms).Withdraw()
	require.Empty(t, w.run(0).open)
}

func TestALateSessionThatActsOnAdviceLooksOncePastANodeThatDoesNotGreet(t *testing.T) {
	for next, want := range map[node]string{
		sound: "0 dial, 200 knock, 250 dial, 251 greeted, 251 hang up",
		full:  "0 dial, 200 knock, 250 dial, 2250 hang up, 3000 hang up",
	} {
		w := connected(full, next)
		w.late, w.owed = 8*time.Second, refillsPerLoan
		require.True(t, w.run(0).Advise(w.clock, false))
		require.Equal(t, want, w.run(time.Minute).told())
	}
}

func TestANodeThatHangsUpOnEveryClientIsDialledAboutOnceASecond(t *testing.T) {
	w := newWorld(sound)
	for range 6000 {
		if !w.run(10 * ms).IsSearching() {
			w.Lost()
		}
	}
	require.InDelta(t, int(time.Minute/longestPace), w.counts[Dial], 3)
}
