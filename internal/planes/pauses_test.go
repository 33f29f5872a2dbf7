package planes_test

import (
	"testing"

	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/segment"
)

func TestWorkOnALargeTablePausesAsOftenAsADelay(t *testing.T) {
	// A pause is due after at most so many cells, rows or words.
	const groups, cells, between = 1000, 1000 * 1000, 2 * planes.PauseTime
	table, each := scantest.TableOf(-groups, -groups, 100_000), []scan.Band{{Last: groups - 1, Width: 1}}
	keys := []scan.Key{{Column: 0, Groups: groups, Bands: each}, {Column: 1, Groups: groups, Bands: each}}
	marked := []scan.Key{{Groups: 500, Bands: []scan.Band{{Last: groups - 1, Width: 2}}}}
	patients := scan.Measure{Kind: scan.Distinct}
	for name, c := range map[string]struct {
		keys                 []scan.Key
		measure              scan.Measure
		rows, round          int
		start, added, finish int // the least work of each stage
	}{
		"counts":        {keys: keys, rows: 10, added: cells / 2, finish: cells},
		"sums":          {keys: keys, measure: scan.Measure{Kind: scan.Sum, Column: 2}, rows: 10, added: cells, finish: cells},
		"many rows":     {keys: keys, rows: 300_000, added: cells, finish: cells},
		"listed groups": {keys: keys, measure: patients, rows: 10, start: 100_000, finish: 3 * cells},
		"listed rows":   {keys: keys[:1], measure: patients, rows: 300_000, added: 300_000, finish: 3 * 300_000},
		"marks":         {keys: marked, measure: patients, rows: 10, finish: 50_000 * 8},
		"a later round": {keys: keys, measure: patients, rows: 10, round: 1, start: 2 * cells},
	} {
		checked, pauses := must(scan.Check(table, &scan.Scan{Keys: c.keys, Measures: []scan.Measure{c.measure}})), 0
		check := func(stage string, work int, err error) {
			if err != nil || pauses < work/between {
				t.Errorf("%s: %s paused %d times, and not %d: %v", name, stage, pauses, work/between, err)
			}
			pauses = 0
		}
		pass := segment.NewScanner(checked).StartRound(checked.NewPartial(), 50_000, c.round, 1+c.round, func() bool { pauses++; return true })
		check("Start", c.start, nil)
		check("Add", c.added, pass.Add(oneDay(table, c.rows, 200)))
		check("Finish", c.finish, pass.Finish())
	}
}
