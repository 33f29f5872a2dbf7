package shape

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/privacy"
)

// This file computes a patient's exact Rényi loss to all the noisy counts of a history. It knows nothing of the tree.
// It sees only each count's exact part, and which draws of noise are added to it. Each count has at most one draw that
// no earlier count had. So the draws that would give the neighbour the same counts follow one by one, and the loss is
// the sum of the divergences of shifted discrete Gaussians. If no draws would do that, the loss is infinite.

// An event is one step of a history, for the patient whom the neighbours differ in.
type event byte

const (
	idle     event = '.' // a load with only other patients' rows
	visit    event = 'v' // a new day that is full in every table
	stay     event = 's' // five of them
	replace  event = 'r' // a load that removes all of their rows, as a correction or a retirement can
	resend   event = 'a' // a load that fills all of their kept days again
	erase    event = 'e'
	cut      event = 'c'
	lose     event = 'l' // every copy of the bucket's record is lost, and the rows are restored
	addTable event = 't' // an update adds a table with many rows a day
)

var allEvents = []event{idle, visit, stay, replace, resend, erase, cut, lose, addTable}

// A mistake is planted in the model's use of a counter, or in the prices.
type mistake string

const (
	noMistake         mistake = ""
	lowersClass       mistake = "a class falls with the rows"
	erasureUncounts   mistake = "an erasure takes the patient out of the counts"
	skipsIdleLoads    mistake = "a load that raises nobody in the bucket is no step"
	partsShareName    mistake = "both parts of a cut have the same noise"
	forgetsLosses     mistake = "a start after a loss is priced as the first"
	restartKeepsNoise mistake = "a start after a loss repeats the first noise"
	equalCuts         mistake = "every cut is priced as the first"
	fixedLevels       mistake = "the tree is priced for a fixed number of levels"
	lowTable          mistake = "an added table has fewer slots for a day than it has rows"
	paysByNextRung    mistake = "a class is paid for by the days that fill it"
	dayAsPatient      mistake = "a patient-day is priced as a patient"
	dayCountsOnce     mistake = "a patient-day is taken only to add to counts"
)

// A node is a draw of noise for each class.
type node struct {
	seed  privacy.Seed
	parts float64
}

// A release is one state of a bucket, as an analyst who could read its noisy counts would see it.
type release struct {
	exact Census
	nodes []node
}

// A world is one of two neighbouring datasets.
type world struct {
	mistake
	protectsDay bool
	// has says whether the patient has the rows of their nth visit or stay in this world.
	has func(n int) bool

	ladder                *Ladder
	counter               Counter
	arrivals, loads, cuts int
	losses                uint32
	keptDays, fullDays    int
	erased                bool
	highest               Class
	releases              []release
}

func (w *world) run(history []event) {
	w.setLadder(false)
	w.counter = Start([]byte("first"), nil, 0, Census{})
	w.show(w.counter)
	for _, e := range history {
		switch e {
		case cut:
			w.cut()
		case lose:
			w.lose()
		default:
			w.load(e)
		}
		w.show(w.counter)
	}
}

func (w *world) setLadder(added bool) {
	w.ladder = smallLadders()[[2]bool{w.protectsDay, added}]
}

func (w *world) class() Class {
	rows := make([]int, len(w.ladder.tables))
	for i, table := range w.ladder.tables {
		rows[i] = w.fullDays * table.Unit.RowsPerDay
	}
	if last := len(rows) - 1; w.mistake == lowTable && w.ladder == smallLadders()[[2]bool{w.protectsDay, true}] {
		low := *w.ladder.tables[last]
		low.SlotsPerDay, low.Unit.RowsPerDay = 3, 3
		return max(w.ladder.ClassOf(rows), ClassIn(&low, rows[last]))
	}
	return w.ladder.ClassOf(rows)
}

func (w *world) census() (census Census) {
	census[w.highest]++
	return census
}

func (w *world) load(e event) {
	switch {
	case e == addTable:
		w.setLadder(true)
	case e == erase, w.erased:
		w.erased, w.fullDays = true, 0
	case e == visit, e == stay:
		if days := map[event]int{visit: 1, stay: 5}[e]; w.has(w.arrivals) {
			w.keptDays, w.fullDays = w.keptDays+days, w.fullDays+days
		}
		w.arrivals++
	case e == replace:
		w.fullDays = 0
	case e == resend:
		w.fullDays = w.keptDays
	}
	w.loads++
	rise := Rise{w.highest, w.class()}
	if w.mistake != skipsIdleLoads || rise.To > rise.From {
		w.counter = w.counter.Step(fmt.Append(nil, "load", w.loads), []Rise{rise})
	}
	w.highest = max(rise.From, rise.To)
	if w.mistake == lowersClass || w.mistake == erasureUncounts && w.erased {
		w.highest = rise.To
		w.counter.census = w.census()
	}
}

func (w *world) cut() {
	if w.cuts++; w.erased {
		w.highest = None
	}
	other, own := fmt.Append(nil, "other", w.cuts), fmt.Append(nil, "own", w.cuts)
	if w.mistake == partsShareName {
		other = own
	}
	w.show(w.counter.Cut(other, Census{}))
	w.counter = w.counter.Cut(own, w.census())
}

func (w *world) lose() {
	w.losses++
	w.highest = w.class()
	w.counter = Start([]byte("first"), nil, w.losses, w.census())
	switch w.mistake {
	case forgetsLosses:
		w.counter.losses = 0
	case restartKeepsNoise:
		w.counter.seeds = Start([]byte("first"), nil, 0, Census{}).seeds
	}
}

func (w *world) show(c Counter) {
	if w.mistake == equalCuts {
		c.cuts = min(c.cuts, 1)
	}
	r := release{exact: c.census.orAbove()}
	for i, end := range nodeEnds(c.steps) {
		if w.mistake == fixedLevels && end > 4 && bits.OnesCount64(end) > 1 {
			end = 5
		}
		r.nodes = append(r.nodes, node{c.seeds[i], c.parts(end)})
	}
	w.releases = append(w.releases, r)
}

func (w *world) budget(class Class) float64 {
	switch {
	case w.mistake == paysByNextRung:
		return w.ladder.budget(min(class+1, Top))
	case w.mistake == dayAsPatient:
		wrong := *w.ladder
		wrong.protectsPatient = true
		return wrong.budget(class)
	case w.mistake == dayCountsOnce && w.protectsDay:
		return 2 * w.ladder.budget(class)
	}
	return w.ladder.budget(class)
}

// exactLoss returns the Rényi divergence between the releases of two worlds, over its order.
func exactLoss(a, b *world) (loss float64) {
	shifts := map[privacy.Seed]Census{}
	for i, r := range a.releases {
		if !slices.Equal(r.nodes, b.releases[i].nodes) {
			return math.Inf(1) // which noise there is depends on the patient
		}
		var left Census
		for class := range left {
			left[class] = r.exact[class] - b.releases[i].exact[class]
			for _, n := range r.nodes {
				left[class] -= shifts[n.seed][class]
			}
		}
		newest := r.nodes[len(r.nodes)-1]
		if _, seen := shifts[newest.seed]; seen {
			if left != (Census{}) {
				return math.Inf(1)
			}
			continue
		}
		shifts[newest.seed] = left
		for class, shift := range left {
			if shift != 0 {
				loss += divergence(noise(newest.parts, a.budget(Class(class))).Scale, shift)
			}
		}
	}
	return loss
}

var divergences = map[[2]float64]float64{}

// divergence adds up the terms of the Rényi divergence between a discrete Gaussian and its shifted copy.
// Under wide noise it takes only 200 evenly spaced terms of each deviation, which changes no digit.
func divergence(scale float64, shift int) float64 {
	const order = 4.291
	key := [2]float64{scale, float64(shift)}
	if _, ok := divergences[key]; !ok {
		logWeight := func(x float64) float64 { return -x * x / (2 * scale * scale) }
		all, excess := 0.0, 0.0
		for x := -math.Ceil(12*scale) - 20; x <= 12*scale+20; x += math.Ceil(scale / 200) {
			all += math.Exp(logWeight(x))
			excess += math.Exp(order*logWeight(x)+(1-order)*logWeight(x-float64(shift))) - math.Exp(logWeight(x))
		}
		divergences[key] = math.Log1p(excess/all) / (order * (order - 1))
	}
	return divergences[key]
}

// A neighbour is one of the relations that the manual gives a bound for.
type neighbour int

const (
	wholePatient neighbour = iota
	otherRows              // the patient has the same days, and needs less room on every second one
	oneDay                 // under a cap for one patient-day
	neighbours
)

// usedPart returns the loss of a history, as a part of what the reserve allows.
func usedPart(history []event, relation neighbour, m mistake) float64 {
	with := &world{mistake: m, protectsDay: relation == oneDay, has: func(int) bool { return true }}
	without := *with
	without.has = map[neighbour]func(int) bool{
		wholePatient: func(int) bool { return false },
		otherRows:    func(n int) bool { return n%2 == 1 },
		oneDay:       func(n int) bool { return n > 0 }, // a whole stay too, which is only harder
	}[relation]
	with.run(history)
	without.run(history)
	reserves := map[neighbour]int{wholePatient: with.keptDays, otherRows: 4 * with.keptDays, oneDay: 1}[relation]
	loss := exactLoss(with, &without)
	if loss == 0 {
		return 0
	}
	return loss / (float64(reserves) * ReservedShare * with.ladder.dayCap.Float64())
}

// histories yields all short histories, some long random ones, and those that are worst for each part of the price.
func histories(yield func([]event) bool) {
	const shortLength, randomCount = 4, 300
	worst := []string{
		"v" + strings.Repeat(strings.Repeat("c", 60)+"l", 10),
		"sss" + strings.Repeat("c", 60) + strings.Repeat("rlaccc", 4),
		strings.Repeat(".", 256) + "v" + strings.Repeat(".", 256) + strings.Repeat("c", 40),
		strings.Repeat(".", 256) + "ssssssvv" + strings.Repeat(".", 256) + "e.",
		strings.Repeat("v", 1100) + strings.Repeat(".", 1000),
		climbAfterCuts(),
	}
	for _, history := range worst {
		if !yield([]event(history)) {
			return
		}
	}
	for number := range int(math.Pow(float64(len(allEvents)), shortLength)) {
		history := make([]event, shortLength)
		for i := range history {
			history[i], number = allEvents[number%len(allEvents)], number/len(allEvents)
		}
		if !yield(history) {
			return
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range randomCount {
		mix := []event{idle, idle, visit}
		for range random.IntN(6) {
			mix = append(mix, allEvents[random.IntN(len(allEvents))])
		}
		history := make([]event, 5+random.IntN(60))
		for i := range history {
			history[i] = mix[random.IntN(len(mix))]
		}
		if !yield(history) {
			return
		}
	}
}

// climbAfterCuts returns a history in which one day less delays each class from the first step after a cut to the second.
func climbAfterCuts() string {
	history, days := "v", 1
	for _, rung := range rungs {
		if lacking := rung - days; lacking >= 0 {
			history, days = history+strings.Repeat("s", lacking/5)+strings.Repeat("v", lacking%5)+"cvv", rung+2
		}
	}
	return history
}

func TestNoHistoryLosesMoreThanTheReserve(t *testing.T) {
	for relation := range neighbours {
		most := 0.0
		for history := range histories {
			part := usedPart(history, relation, noMistake)
			if most = max(most, part); !(part <= 1) {
				t.Fatalf("neighbours of kind %d lose %v reserves in %s", relation, part, history)
			}
		}
		t.Logf("neighbours of kind %d lose at most %.3f of their reserve", relation, most)
		if relation == wholePatient && most < 0.95 {
			t.Errorf("the worst history uses only %v of the reserve, so the test would miss a small mistake", most)
		}
	}
}

func TestModelCatchesPlantedMistakes(t *testing.T) {
	for m, relation := range map[mistake]neighbour{
		lowersClass: wholePatient, erasureUncounts: wholePatient, skipsIdleLoads: wholePatient, partsShareName: wholePatient,
		forgetsLosses: wholePatient, restartKeepsNoise: wholePatient, equalCuts: wholePatient, fixedLevels: wholePatient,
		lowTable: wholePatient, paysByNextRung: wholePatient, dayAsPatient: oneDay, dayCountsOnce: oneDay,
	} {
		caught := false
		for history := range histories {
			if part := usedPart(history, relation, m); part > 1 {
				t.Logf("%s: %.3g reserves in %.40s", m, part, history)
				caught = true
				break
			}
		}
		if !caught {
			t.Errorf("no history shows that %s", m)
		}
	}
}
