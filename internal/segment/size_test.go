package segment

import (
	"testing"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/schema"
)

// bytesRead returns what a scan of a segment's first day reads from the disk, if its second day has so many rows.
func bytesRead(t *testing.T, seed byte, rows int) int {
	return bytesReadOf(t, Header{Seed: [16]byte{seed}, DrawsRoomAfresh: true}, rows)
}

func bytesReadOf(t *testing.T, h Header, rows int) (bytes int) {
	h.Days, h.Patients = day.Range{Last: 27}, 2
	table := &schema.Schema{Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: 16, DaysPerYear: 100, Burst: 14}}
	built, err := Build(table, h, map[day.Day]Rows{1: {Patients: make([]uint32, rows)}})
	if err != nil {
		t.Fatal(err)
	}
	reader, err := NewReader(table, day.Range{}, planes.Choice{})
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

func TestASizeChangesAsOftenInALoadOfNoRowsAsInOneOfAPatient(t *testing.T) {
	t.Parallel()
	const loads, others, own = 200, 8800, 20 * 16
	var changes [2]int
	for stamp := range uint64(loads) {
		before := bytesReadOf(t, Header{Stamp: 2 * stamp, DrawsRoomAfresh: true}, others)
		for patients := range changes {
			if bytesReadOf(t, Header{Stamp: 2*stamp + 1, DrawsRoomAfresh: true}, others+patients*own) != before {
				changes[patients]++
			}
		}
	}
	if changes[0] == 0 || changes[1] > changes[0]*5/4 {
		t.Errorf("the size changed in %d loads without the patient, and in %d with them", changes[0], changes[1])
	}
}

func TestSpareRoomIsNeverNearZeroAndManyLoadsDoNotAverageItAway(t *testing.T) {
	t.Parallel()
	const mean, loads = 32_000, 100
	least, lowestMean, highestMean := mean, mean, mean
	for seed := range byte(200) {
		sum := 0
		for stamp := range uint64(loads) {
			spare := (&Header{Seed: [16]byte{seed}, Stamp: stamp, DrawsRoomAfresh: true}).spareRows(mean / 2)
			least, sum = min(least, spare), sum+spare
		}
		lowestMean, highestMean = min(lowestMean, sum/loads), max(highestMean, sum/loads)
	}
	if least < mean/4 || highestMean-lowestMean < mean/2 {
		t.Errorf("the least room is %d, and segments have %d to %d on average", least, lowestMean, highestMean)
	}
}

func TestBothFormatsKeepTheirSpareRoom(t *testing.T) {
	t.Parallel()
	for afresh, want := range map[bool]int{false: 3344, true: 3092} {
		h := Header{Days: day.Range{Last: 27}, Stamp: 7, Seed: [16]byte{1}, DrawsRoomAfresh: afresh}
		built, err := Build(&schema.Schema{Unit: schema.Unit{RowsPerDay: 1}}, h, nil)
		if err == nil {
			built, err = Open(built.Bytes())
		}
		if err != nil || built.Header != h || h.spareRows(0) != want {
			t.Errorf("format %d has %d spare rows, and the error %v", h.format(), h.spareRows(0), err)
		}
	}
}

func TestKnownAScanReadsMoreIfOtherDaysHaveMoreRows(t *testing.T) {
	t.Parallel()
	if bytesRead(t, 0, 0) == bytesRead(t, 0, 8*planes.PageBytes) {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: a day that the job does not pay for changes how much it reads")
}
