package upload_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/day"
)

// A visit's key fixes its patient and its source. Its value of n names the key and the edition, so a scan shows which rows are stored.
const modelKeys, modelEditions, modelPatients, modelDays = 24, 4, 2, 3

var modelSources = []string{"", "north", "south"}

var (
	modelSeed  = flag.Uint64("model.seed", 1, "of the random loads")
	modelSteps = flag.Int("model.steps", 0, "how many random loads each model makes, if not its usual number")
)

type modelVisit struct {
	day     day.Day
	edition int
}

// storedVisits returns the visits by key, and checks that none is stored twice.
func (c *cluster) storedVisits() map[int]modelVisit {
	stored := map[int]modelVisit{}
	for of := first; of < first+modelDays; of++ {
		for _, n := range c.values(c.dataset(), of) {
			key := int(n) / modelEditions
			if _, isTwice := stored[key]; isTwice {
				c.Fatalf("the key %d is stored twice", key)
			}
			stored[key] = modelVisit{of, int(n) % modelEditions}
		}
	}
	return stored
}

// randomFile has most of a source's stored visits, some of them changed or moved, and some new ones.
func randomFile(random *rand.Rand, source int, stored map[int]modelVisit) (file map[int]modelVisit, rows []string) {
	file = map[int]modelVisit{}
	for key := source; key < modelKeys; key += len(modelSources) {
		visit, isStored := stored[key]
		switch draw := random.IntN(12); {
		case isStored && draw == 0 || !isStored && draw < 6:
			continue
		case !isStored || draw == 1:
			visit.day = first + day.Day(random.IntN(modelDays))
		case draw == 2:
			visit.edition = random.IntN(modelEditions)
		}
		file[key], rows = visit, append(rows, fmt.Sprintf("%d,%s,%d,V%d", key%modelPatients, visit.day, key*modelEditions+visit.edition, key))
	}
	return file, rows
}

func TestRandomLoadsRemoveOnlyWhatTheirFlagsSay(t *testing.T) {
	t.Parallel()
	c, random, outcomes := newKeyedCluster(t), rand.New(rand.NewPCG(*modelSeed, 2)), map[string]int{}
	c.loaded(c.load(t.Context(), modelDays, false))
	for step, before := 0, c.storedVisits(); step < cmp.Or(*modelSteps, 150); step++ {
		source, kind := random.IntN(len(modelSources)), random.IntN(10)
		c.options = load.Options{Source: modelSources[source], Correct: kind < 3, Delete: kind == 3, AllowFewer: kind == 4, Repeats: load.SkipRepeats}
		file, rows := randomFile(random, source, before)
		_, err := c.load(t.Context(), modelDays, kind > 7, rows...)
		after := c.storedVisits()
		if err != nil {
			outcomes["stopped"]++
			if !apitypes.HasCode(err, apitypes.CodeFewerRows) && !apitypes.HasCode(err, apitypes.CodeUnsureRepeats) || !maps.Equal(before, after) {
				t.Fatalf("step %d: %v turned %v into %v", step, err, before, after)
			}
			continue
		}
		taken := map[[2]int]int{}
		for key, visit := range after {
			taken[[2]int{key % modelPatients, int(visit.day)}]++
		}
		for key := range modelKeys {
			old, wasStored := before[key]
			sent, isSent := file[key]
			now, isStored := after[key]
			mayGo := c.options.AllowFewer && (source == 0 || key%len(modelSources) == source)
			outcome, isRight := "untouched", isStored == wasStored && now == old
			switch {
			case isSent && c.options.Delete || !isSent && mayGo:
				outcome, isRight = "removed", !isStored
			case isSent && isStored:
				outcome, isRight = "stored", now == sent
			case isSent:
				isFull := taken[[2]int{key % modelPatients, int(sent.day)}] == c.dataset().Schema.Tables[0].Unit.RowsPerDay
				outcome, isRight = "dropped", isFull && (!wasStored || mayGo && old.day != sent.day)
			}
			if outcomes[outcome]++; !isRight {
				t.Fatalf("step %d, with %+v: the key %d is not %s as it should be: %v turned %v into %v", step, c.options, key, outcome, file, before, after)
			}
		}
		before = after
	}
	if min(outcomes["stopped"], outcomes["removed"], outcomes["stored"], outcomes["dropped"]) < 10 {
		t.Errorf("the loads tried too little: %v", outcomes)
	}
}
