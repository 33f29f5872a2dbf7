package upload_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/day"
)

// A span's key fixes its patient and its source. Its value of n names the key and its position in modelSpans.
const modelSpanKeys, modelSpansPerYear, firstModelYear, lastModelYear = 12, 2, 2018, 2020

// modelSpans has the first and the last year of each span that a key may have.
var modelSpans = [][2]int{{2018, 2018}, {2017, 2019}, {2018, 2022}, {2019, 2019}, {2019, 2020}, {2020, 2020}, {2016, 2017}}

// A storedSpan has a copy in so many years, from its first loaded one on.
type storedSpan struct{ edition, years int }

func wholeSpan(edition int) storedSpan {
	return storedSpan{edition, min(lastModelYear, modelSpans[edition][1]) - max(firstModelYear, modelSpans[edition][0]) + 1}
}

func (s storedSpan) nextYear() int { return max(firstModelYear, modelSpans[s.edition][0]) + s.years }

// storedSpans returns the spans by key, and how many each patient has in each year. It checks that a span's copies agree, and leave no gap.
func (c *cluster) storedSpans() (stored map[int]storedSpan, taken map[[2]int]int) {
	stored, taken = map[int]storedSpan{}, map[[2]int]int{}
	for year := firstModelYear; year <= lastModelYear; year++ {
		for _, n := range c.values(c.catalogs.Catalog(1).View().Dataset("members"), day.Date(year, 1, 1)) {
			key := int(n) / len(modelSpans)
			span := storedSpan{int(n) % len(modelSpans), stored[key].years}
			if span.nextYear() != year || span.years > 0 && span != stored[key] {
				c.Fatalf("the key %d has the span %v in %d, after %+v", key, modelSpans[span.edition], year, stored[key])
			}
			stored[key] = storedSpan{span.edition, span.years + 1}
			taken[[2]int{key % modelPatients, year}]++
		}
	}
	return stored, taken
}

// randomSpans has most of a source's stored spans, some of them with other dates, and some new ones.
func randomSpans(random *rand.Rand, source int, stored map[int]storedSpan) (file map[int]storedSpan, rows []string) {
	file = map[int]storedSpan{}
	for key := source; key < modelSpanKeys; key += len(modelSources) {
		span, isStored := stored[key]
		switch draw := random.IntN(10); {
		case isStored && draw == 0 || !isStored && draw < 4:
			continue
		case !isStored || draw < 4:
			span.edition = random.IntN(len(modelSpans))
		}
		years := modelSpans[span.edition]
		file[key] = wholeSpan(span.edition)
		rows = append(rows, fmt.Sprintf("%d,%d,%d-03-01,%d-09-30,V%d", key%modelPatients, key*len(modelSpans)+span.edition, years[0], years[1], key))
	}
	return file, rows
}

func TestRandomLoadsOfSpansRemoveOnlyWhatTheirFlagsSay(t *testing.T) {
	t.Parallel()
	c := newMembers(t, fmt.Sprintf(`{span: {start: began, end: ended}, rows_per_year: %d, key: plan,
		columns: {n: {type: integer, min: 0, max: 99}, began: %s, ended: %[2]s, plan: {type: id}}}`, modelSpansPerYear, dateColumn), "id,n,began,ended,plan")
	random, outcomes, before := rand.New(rand.NewPCG(*modelSeed, 2)), map[string]int{}, map[int]storedSpan{}
	c.loaded(c.loadMembers(load.Options{}, endOf2020))
	for step := range cmp.Or(*modelSteps, 16) { // each takes a merge of three years
		source, kind := random.IntN(len(modelSources)), random.IntN(12)
		options := load.Options{Source: modelSources[source], Correct: kind < 4, Delete: kind == 4, AllowFewer: kind == 5, Append: kind > 9, Repeats: load.SkipRepeats}
		file, rows := randomSpans(random, source, before)
		_, err := c.loadMembers(options, endOf2020, rows...)
		after, taken := c.storedSpans()
		if err != nil {
			outcomes["stopped"]++
			if !apitypes.HasCode(err, apitypes.CodeFewerRows) && !apitypes.HasCode(err, apitypes.CodeUnsureRepeats) || !maps.Equal(before, after) {
				t.Fatalf("step %d: %v turned %v into %v", step, err, before, after)
			}
			continue
		}
		for key := range modelSpanKeys {
			old, now := before[key], after[key]
			sent, isSent := file[key]
			isSent = isSent && (sent.years > 0 || options.Correct || options.Delete) // other loads skip other years
			mayGo := options.AllowFewer && (source == 0 || key%len(modelSources) == source)
			outcome, isRight := "untouched", now == old
			switch {
			case isSent && (options.Delete || sent.years == 0) || !isSent && mayGo:
				outcome, isRight = "removed", now.years == 0
			case isSent && now == sent:
				outcome, isRight = "stored", true
			case isSent:
				kept := storedSpan{sent.edition, now.years}
				isFull := taken[[2]int{key % modelPatients, kept.nextYear()}] == modelSpansPerYear
				losesAYear := old.years > 0 && (now.years == 0 || kept.nextYear() < old.nextYear())
				outcome, isRight = "dropped", (now == kept || now.years == 0) && isFull && (mayGo || !losesAYear)
			}
			if outcomes[outcome]++; !isRight {
				t.Fatalf("step %d, of kind %d by %q: the key %d is not %s as it should be: %v turned %v into %v", step, kind, options.Source, key, outcome, file, before, after)
			}
		}
		before = after
	}
	if min(outcomes["stopped"], outcomes["removed"], outcomes["stored"], outcomes["dropped"]) == 0 {
		t.Errorf("the loads tried too little: %v", outcomes)
	}
}
