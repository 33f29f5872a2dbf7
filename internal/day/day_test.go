package day

import "testing"

func TestDaysBefore1970RoundTrip(t *testing.T) {
	d, err := Parse("1969-12-31")
	if err != nil || d != -1 || d.String() != "1969-12-31" {
		t.Fatalf("got %d (%s), %v", d, d, err)
	}
}

func TestRunsPartitionARange(t *testing.T) {
	whole := Range{-57, 60}
	next := whole.First
	for run, days := range whole.Runs() {
		if days.First != next || days.First.Run() != run || days.Last.Run() != run {
			t.Fatalf("run %d has %v, want it to start on %v", run, days, next)
		}
		if shard := run.Shard(3); shard < 0 || shard > 2 {
			t.Fatalf("run %d is on shard %d", run, shard)
		}
		next = days.Last + 1
	}
	if next != whole.Last+1 {
		t.Fatalf("runs end before %v", next)
	}
}
