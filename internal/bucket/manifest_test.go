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
		half, _, err := splitAt(after, dataset, 1<<63, files)
		if err != nil || !isNew(after) || !isNew(half) || isNew(must(old.Apply(visits, files))) {
			t.Errorf("after a load of kind %d, some segment has the wrong format, or there is the error %v", load.Kind, err)
		}
	}
}

func TestABucketStaysCompactThroughARestartAnErasureAndACut(t *testing.T) {
	t.Parallel()
	files, dataset := newFiles(), newDataset(24, 8)
	visits := loadOf(dataset.Tables[0], Append, files, visitsOf(1, 7, 8))
	s := restarted(must(Empty(allHashes).Apply(visits, files)), files)
	visits.Rules = UsualRules | RulesOf060
	s = restarted(must(restarted(must(s.Apply(visits, files)), files).Apply(erasureOf(files, 7, dataset), files)), files)
	for i, part := range must(s.Split(dataset, []Range{{0, 7}, {8, 8}, {9, allHashes.Last}}, files)) {
		if stored := must(part.parts[partKey{0, day.Day(1).Run()}].readFile(files)); !stored.IsPacked() || part.Rows() != int64(i%2) {
			t.Errorf("part %d has %d rows, and the header %+v", i, part.Rows(), stored.Header)
		}
	}
}
