package bucket

import (
	"testing"

	"ration/internal/day"
)

func TestABucketWritesTheNewFormatFromItsFirstLoadWithTheRule(t *testing.T) {
	t.Parallel()
	files, dataset := newFiles(), newDataset(24, 8)
	isNew := func(s *State) bool {
		return must(restarted(s, files).parts[partKey{0, day.Day(1).Run()}].readFile(files)).DrawsRoomAfresh
	}
	visits := loadOf(dataset.Tables[0], Append, files, visitsOf(1, 7, 8))
	old := restarted(must(Empty(allHashes).Apply(visits, files)), files)
	for _, load := range []Load{visits, erasureOf(files, 7, dataset)} {
		load.Rules = DrawsRoom
		after := restarted(must(old.Apply(load, files)), files)
		half, _, err := after.Split(dataset, 1<<63, files)
		if err != nil || !isNew(after) || !isNew(half) || isNew(must(old.Apply(visits, files))) {
			t.Errorf("after a load of kind %d, some segment has the wrong format, or there is the error %v", load.Kind, err)
		}
	}
}
