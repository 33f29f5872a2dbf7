package catalog

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"ration/internal/bucket"
)

// nightlyHistory loads each day by itself, so that no two pages of days are alike.
func nightlyHistory(t testing.TB, days int) *feedLog {
	l := newFeedLog(t)
	for night := range days {
		l.load(0, "north", bucket.Replace, nights(night, night))
		l.checkpoint()
	}
	return l
}

func (d *Dataset) countPages() int {
	distinct := map[*dayPage]bool{}
	for _, after := range d.daysAfter {
		for _, page := range after.list {
			distinct[page] = true
		}
	}
	return len(distinct)
}

var loadsOfAllDays = map[string]bucket.Kind{"erasures": bucket.Erase, "replacements": bucket.Replace}

func TestOldLoadsOfAllDaysKeepFewPages(t *testing.T) {
	const days = 365
	for name, kind := range loadsOfAllDays {
		l := nightlyHistory(t, days)
		for range recentLoads {
			l.load(0, "", kind, nights(0, days-1))
			l.checkpoint()
		}
		if copies := l.dataset().countPages() / len(l.dataset().days.list); copies > recentLoads/10 {
			t.Errorf("%d %s keep %d copies of the days", recentLoads, name, copies)
		}
	}
}

func TestTheDaysAsOfEachRecentLoadNeverChange(t *testing.T) {
	l, random := nightlyHistory(t, 100), rand.New(rand.NewPCG(1, 2))
	kinds, then := []bucket.Kind{bucket.Append, bucket.Replace, bucket.Delete, bucket.Erase}, map[uint64]*Dataset{}
	for range 2 * recentLoads {
		first := random.IntN(120)
		l.load(random.IntN(2), []string{"", "north", "south"}[random.IntN(3)], kinds[random.IntN(len(kinds))], nights(first, first+random.IntN(1<<random.IntN(7))))
		if then[l.view.Version] = l.dataset(); random.IntN(5) == 0 {
			l.checkpoint()
		}
	}
	now := l.dataset()
	for _, d := range []*Dataset{now, then[now.Loads[len(now.Loads)-300].Version]} {
		for _, load := range d.Loads {
			if !reflect.DeepEqual(d.AsOf(load.Version).days, then[load.Version].days) {
				t.Fatalf("the days as of version %d have changed", load.Version)
			}
		}
	}
	for _, span := range now.Spans() {
		if pin := span.Load.Version; then[pin] != nil && pin > now.Loads[0].Version && &now.AsOf(pin).days.list[0] != &then[pin].days.list[0] {
			t.Errorf("each job on %v has its days worked out again", span.Days)
		}
	}
}

// BenchmarkLoadsOfAllDays reports the memory that a thousand of them keep, after ten years of nightly loads.
func BenchmarkLoadsOfAllDays(b *testing.B) {
	for name, kind := range loadsOfAllDays {
		b.Run(name, func(b *testing.B) {
			l := nightlyHistory(b, 3650)
			l.entries = nil
			heap := heapBytes()
			for b.Loop() {
				for range 1000 {
					l.load(0, "", kind, nights(0, 3649))
					l.checkpoint()
					l.entries = nil
				}
			}
			b.ReportMetric((heapBytes()-heap)/1e6, "heap-MB")
			runtime.KeepAlive(l)
		})
	}
}
