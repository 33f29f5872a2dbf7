package column

import (
	"math/bits"
	"slices"
	"testing"

	"ration/internal/day"
)

func TestOnlyARowThatCountsLeavesTheWarmMarks(t *testing.T) {
	const rows, groups = 3000, 64
	table, numbers := tableOf(groups-1, 1<<19-1), make([]uint32, rows)
	for row := range numbers {
		numbers[row] = uint32(1 + 171*row)
	}
	period := &Period{Shape: ShapeOf(table), Orders: ShapeOf(table).Orders(), DayStarts: []uint32{0, rows}, Patients: 1 << 19}
	for _, passing := range []uint32{0, 1 << 18} {
		scan := &Scan{Days: day.Range{}, Where: In(1, Span{0, passing}), Keys: []Key{{Column: 0, Groups: groups}}, Measures: []Measure{{Kind: Distinct}}}
		scanner, k := NewScanner(must(Check(table, scan))), portable
		pass := scanner.Start(scanner.checked.NewPartial(), period.Patients, func() bool { return true })
		var dealt []uint32
		k.deal = func(p *maskedPlanes, chunk int, lanes []uint32) {
			deal(p, chunk, lanes)
			dealt = append(dealt, lanes...)
		}
		scanner.kernels = &k
		must(0, pass.Add(period, samePlanes{period, numbers}))
		isCold := func(lane uint32) bool { return int(lane>>1)/64 >= pass.distinct[0].(*patientMarks).warm }
		if slices.ContainsFunc(dealt, func(lane uint32) bool { return lane&1 == 0 && isCold(lane) }) || slices.ContainsFunc(dealt, isCold) != (passing > 0) {
			t.Errorf("where the numbers of %d bits pass, the wrong rows left the warm marks", bits.Len32(passing))
		}
	}
}
