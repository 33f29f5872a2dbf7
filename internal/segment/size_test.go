package segment

import (
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// bytesRead returns what a scan of a segment's first day reads from the disk, if its second day has so many rows.
func bytesRead(t *testing.T, seed byte, rows int) (bytes int) {
	table := &schema.Schema{Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: 16, DaysPerYear: 100, Burst: 14}, OnSegments: true}
	built, err := Build(table, Header{Days: day.Range{Last: 27}, Patients: 2, Seed: [16]byte{seed}}, map[day.Day]Rows{1: {Patients: make([]uint32, rows)}})
	if err != nil {
		t.Fatal(err)
	}
	reader, err := NewReader(table, day.Range{}, column.Choice{})
	if err == nil {
		err = reader.Read(built.From(func(offset, length int, _ func([]byte) error) ([]byte, error) {
			bytes += length
			return built.Bytes()[offset:][:length], nil
		}), func(*Batch) bool { return true })
	}
	if err != nil {
		t.Fatal(err)
	}
	return bytes
}

func TestAPatientWithManyRowsRarelyChangesASegmentsSize(t *testing.T) {
	t.Parallel()
	const seeds, others, own = 200, 4448, 20 * 16
	changed := 0
	for seed := range byte(seeds) {
		if bytesRead(t, seed, others) != bytesRead(t, seed, others+own) {
			changed++
		}
	}
	if changed > seeds/50 {
		t.Errorf("the patient changed %d of %d sizes", changed, seeds)
	}
}

func TestKnownAScanReadsMoreIfOtherDaysHaveMoreRows(t *testing.T) {
	t.Parallel()
	if bytesRead(t, 0, 0) == bytesRead(t, 0, 8*column.PageBytes) {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: a day that the job does not pay for changes how much it reads")
}
