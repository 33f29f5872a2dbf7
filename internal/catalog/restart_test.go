package catalog

import (
	"testing"

	"ration/internal/day"
)

func TestARestartedCatalogFillsAGapOnlyOnAShardThatHasKeptItsLog(t *testing.T) {
	d := new(Dataset)
	d.add(Load{Version: 1, Days: day.Range{First: 1, Last: 2}}, false)
	d.add(Load{Version: 2, Days: day.Range{First: 4, Last: 5}}, false)
	view, all := &draft{View{WindsDown: true, Members: Members{Shards: 1}, datasetList: datasetList{datasets: []*Dataset{d}}}}, day.Range{First: 1, Last: 5}
	if err := view.CheckNewDays(d, all); err != nil {
		t.Error(err)
	}
	if view.CheckNewDays(d, day.Range{First: 1, Last: 6}) == nil {
		t.Error("a later day is taken")
	}
	if view.forfeit(0); view.CheckNewDays(view.datasets[0], all) == nil {
		t.Error("a restarted shard gets a fresh cap")
	}
}
