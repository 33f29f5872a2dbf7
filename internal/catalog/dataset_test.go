package catalog

import (
	"testing"

	"pgregory.net/rapid"

	"ration/internal/day"
)

// Every Dataset of a line, the older ones too, must agree with a map of days.
func TestResolveAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges := rapid.Custom(func(t *rapid.T) day.Range {
			first := day.Day(rapid.IntRange(-70, 70).Draw(t, "first"))
			return day.Range{First: first, Last: first + day.Day(rapid.IntRange(0, 80).Draw(t, "more"))}
		})
		loads := rapid.SliceOfN(ranges, 1, 12).Draw(t, "loads")
		line := []Dataset{{}}
		for i, days := range loads {
			next := line[i]
			next.add(Load{Version: uint64(i + 1), Days: days}, true)
			line = append(line, next)
		}
		asked, versions := ranges.Draw(t, "asked"), map[day.Day]uint64{}
		for i, days := range loads {
			for d := days.First; d <= days.Last; d++ {
				versions[d] = uint64(i + 1)
			}
			spans, version, missing := line[rapid.IntRange(i+1, len(loads)).Draw(t, "later")].AsOf(uint64(i + 1)).Resolve(asked)
			got := map[day.Day]uint64{}
			for _, span := range spans {
				if span.Days.Intersect(asked) != span.Days {
					t.Fatalf("%v is outside %v", span.Days, asked)
				}
				for d := span.Days.First; d <= span.Days.Last; d++ {
					got[d] += span.Load.Version
				}
			}
			var wantVersion uint64
			var wantMissing *day.Day
			for d := asked.Last; d >= asked.First; d-- {
				if got[d] != versions[d] {
					t.Fatalf("%v has version %d, want %d", d, got[d], versions[d])
				}
				if wantVersion = max(wantVersion, versions[d]); versions[d] == 0 {
					wantMissing = new(d)
				}
			}
			if version != wantVersion || (missing == nil) != (wantMissing == nil) || missing != nil && *missing != *wantMissing {
				t.Fatalf("got %d and %v, want %d and %v", version, missing, wantVersion, wantMissing)
			}
		}
	})
}
