package bucket

import (
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

func TestWhichSegmentsALoadRewritesFollowsFromItsRangeAlone(t *testing.T) {
	t.Parallel()
	files, dataset := newFiles(), newDataset(24, 8)
	visits, before := dataset.Tables[0], Empty(allHashes)
	for _, table := range dataset.Tables {
		before = restarted(must(before.Apply(loadOf(table, Append, files, visitsOf(5, 7), visitsOf(40, 8), visitsOf(70, 8)), files)), files)
	}
	twoRuns := func(kind Kind, patients ...uint64) Load {
		return loadOf(visits, kind, files, visitsOf(5, patients...), visitsOf(30))
	}
	retirement := func(through day.Day) Load {
		return Load{Kind: Retire, Days: day.Range{Last: through}, Revisions: []*schema.Dataset{dataset}}
	}
	for name, c := range map[string]struct {
		loads []Load
		want  []partKey
	}{
		"appends":     {[]Load{twoRuns(Append), twoRuns(Append, 7), twoRuns(Append, 7, 9)}, []partKey{{0, 0}, {0, 1}}},
		"reloads":     {[]Load{twoRuns(ReplaceAll), twoRuns(ReplaceAll, 7), twoRuns(Replace, 7)}, []partKey{{0, 0}, {0, 1}}},
		"corrections": {[]Load{twoRuns(Correct), twoRuns(Correct, 9), twoRuns(Delete)}, []partKey{{0, 0}, {0, 1}}},
		"erasures":    {[]Load{erasureOf(files, 7, dataset), erasureOf(files, 8, dataset), erasureOf(files, 9, dataset)}, before.partKeys()},
		"retirements": {[]Load{retirement(4), retirement(5)}, []partKey{{0, 0}, {1, 0}}},
	} {
		for i, load := range c.loads {
			load.Stamp = 1
			after := restarted(must(before.Apply(load, files)), files)
			rewritten := slices.DeleteFunc(after.partKeys(), func(key partKey) bool { return after.parts[key].file == before.parts[key].file })
			if !slices.Equal(rewritten, c.want) {
				t.Errorf("number %d of the %s rewrote %v, and not %v", i, name, rewritten, c.want)
			}
		}
	}
}
