package catalog

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ration/internal/day"
	"ration/internal/schema"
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

func TestDerivedColumnsAreReadOtherwiseThanBeforeLossesWereMeasured(t *testing.T) {
	columns := []schema.Column{{Name: "cost"}, {Name: "stay", DaysBetween: []string{"came", "left"}}}
	d := Dataset{schemaHistory: schemaHistory{Schema: &schema.Dataset{Tables: []*schema.Schema{{Columns: columns}}}}}
	d.add(Load{Version: 1, Days: day.Range{First: 1, Last: 1}}, false)
	d.add(Load{Version: 2, Days: day.Range{First: 2, Last: 2}}, true)
	if before, since := d.RereadColumns(0, 1), d.RereadColumns(0, 2); !slices.Equal(before, []int{1}) || since != nil {
		t.Errorf("got %v and %v", before, since)
	}
}
