package vault

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"ration/internal/tally"
)

func withBatchesOf(t *testing.T, names int) {
	usual := mostBatchNames
	mostBatchNames = names
	t.Cleanup(func() { mostBatchNames = usual })
}

func answerAt(moment time.Time, number int) string {
	millis := uint64(moment.UnixMilli())
	return fmt.Sprintf("%s%d_%d", AnswersOf(tally.PeriodOf(LowestAnswerLevel, millis)), millis, number)
}

func TestASpansPrefixesCoverEachOfItsFiles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		answers, names := noAnswers, []string{}
		start := rapid.Uint64Range(0, 1<<42).Draw(t, "start")
		for _, later := range rapid.SliceOfN(rapid.Uint64Range(0, 1<<36), 1, 4).Draw(t, "later") {
			period := tally.PeriodOf(rapid.IntRange(0, tally.TopLevel).Draw(t, "level"), start+later)
			names = append(names, fmt.Sprint(AnswersOf(period), start+later, "_"))
			answers = answers.with(spanOf(names[len(names)-1]))
		}
		for _, name := range names {
			if !slices.ContainsFunc(answers.prefixes(), func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				t.Fatalf("%s is under none of %v", name, answers.prefixes())
			}
		}
	})
}

// An oldVault is three stores with an answer for each hour of a year.
type oldVault struct {
	*Vault
	t      *testing.T
	stores []*Memory
	// These count in all stores. listed is of answers' names.
	listed, reads atomic.Int64
	// fails is asked about each call to the third store.
	fails atomic.Pointer[func(Operation, string) bool]
}

const oldAnswers = 365 * 24

func inOldVault(t *testing.T, test func(*oldVault)) {
	withBatchesOf(t, 500)
	onOneThread(t, func(t *testing.T) {
		v := &oldVault{t: t, stores: []*Memory{NewMemory(), NewMemory(), NewMemory()}}
		v.Vault = newVault([]Store{v.stores[0], v.stores[1], v.stores[2]}, "", keyOf(1))
		expect(t, "founding", v.three.found(t.Context(), ""), nil)
		v.survey()
		v.Narrow()
		for hours := range oldAnswers {
			v.write(time.Duration(hours) * time.Hour)
		}
		for index, store := range v.stores {
			store.SetFault(func(operation Operation, name string) (bool, error) {
				if fails := v.fails.Load(); index == 2 && fails != nil && (*fails)(operation, name) {
					return false, errSimulated
				}
				v.count(store, operation, name)
				return false, nil
			})
		}
		test(v)
		time.Sleep(time.Minute)
	})
}

func (v *oldVault) count(store *Memory, operation Operation, prefix string) {
	if !strings.HasPrefix(prefix, answersFolder) {
		return
	}
	if operation == Get {
		v.reads.Add(1)
	}
	if operation == List {
		count := 0
		for name := range store.files {
			if strings.HasPrefix(name, prefix) {
				count++
			}
		}
		v.listed.Add(int64(min(count, mostBatchNames)))
	}
}

// survey first lets time pass, since no call takes any here, and an earlier reading of a label would pass for a new one.
func (v *oldVault) survey() {
	time.Sleep(time.Millisecond)
	v.Survey(v.t.Context())
}

func (v *oldVault) failIf(fails func(Operation, string) bool) { v.fails.Store(&fails) }

func (v *oldVault) write(age time.Duration) {
	expect(v.t, "writing", v.Put(Thorough(v.t.Context()), answerAt(time.Now().Add(-age), 0), nil), nil)
}

// heal catches up until all stores are sound, and demands that they then have the same answers.
func (v *oldVault) heal() {
	v.t.Helper()
	for tries := 0; tries == 0 || !v.IsSound(); tries++ {
		if time.Sleep(emptyPatience); tries > 200 {
			v.t.Fatalf("the stores stay %v", v.Stores())
		}
		_ = v.Publish(v.t.Context())
		v.survey()
		_, _ = v.CatchUp(v.t.Context(), Care{MayRefill: func(int) bool { return true }})
		v.survey()
	}
	answersIn := func(store *Memory) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys((&simulatedStore{Memory: store}).snapshot())), mayBeDeleted)
	}
	if first, third := answersIn(v.stores[0]), answersIn(v.stores[2]); !slices.Equal(first, third) {
		v.t.Fatalf("the third store has %d of %d answers", len(third), len(first))
	}
}

func (v *oldVault) miss(age time.Duration) {
	v.failIf(func(operation Operation, _ string) bool { return operation == Put })
	v.write(age)
	time.Sleep(5 * time.Second)
	v.fails.Store(nil)
}

func TestACatchUpListsOnlyTheAnswersAroundThoseThatWereMissed(t *testing.T) {
	inOldVault(t, func(v *oldVault) {
		for _, age := range []time.Duration{time.Minute, 200*24*time.Hour + time.Minute} {
			v.miss(age)
			v.heal()
		}
		v.Compare(time.Now())
		if v.heal(); v.listed.Load() > oldAnswers/50 {
			v.t.Errorf("%d names were listed", v.listed.Load())
		}
	})
}

func TestAMissDuringACatchUpKeepsItsOwnSpan(t *testing.T) {
	inOldVault(t, func(v *oldVault) {
		v.miss(time.Minute)
		expect(v.t, "publishing", v.Publish(v.t.Context()), nil)
		v.survey()
		v.failIf(func(operation Operation, _ string) bool { return operation == Put })
		if _, err := v.CatchUp(v.t.Context(), Care{}); err == nil {
			v.t.Fatal("the catch-up has ended")
		}
		v.miss(100*24*time.Hour + time.Minute)
		v.heal()
	})
}

func TestALagWithNoSpanCoversAllAnswers(t *testing.T) {
	inOldVault(t, func(v *oldVault) {
		expect(v.t, "deleting", v.stores[2].Delete(v.t.Context(), answerAt(time.Now().Add(-1000*time.Hour), 0)), nil)
		must(v.three.editLabels(v.t.Context(), v.three.now().born, func(label *storeLabel) { label.Lags[2].Wanted++ })) // as release 0.6.0 does
		v.miss(time.Minute)
		v.heal()
	})
}

func TestAComparisonCarriesOnWhereItStopped(t *testing.T) {
	for way, begin := range map[string]func(*oldVault){
		"a catch-up": func(v *oldVault) { v.Compare(time.Time{}) },
		"a revival":  func(v *oldVault) { expect(v.t, "emptying", v.stores[2].Delete(v.t.Context(), labelName), nil) },
	} {
		t.Run(way, func(t *testing.T) {
			inOldVault(t, func(v *oldVault) {
				var listings atomic.Int64
				v.failIf(func(operation Operation, _ string) bool { return operation == List && listings.Add(1)%40 < 10 })
				begin(v)
				if v.heal(); v.reads.Load() > oldAnswers {
					v.t.Errorf("%d files were read", v.reads.Load())
				}
			})
		})
	}
}
