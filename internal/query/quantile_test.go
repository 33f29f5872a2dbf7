package query

import (
	"math"
	"math/rand/v2"
	"testing"

	"ration/internal/column"
	"ration/internal/privacy"
)

func TestBandsTileTheirCodes(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	for range 2000 {
		a, b := random.Uint32N(4e9)>>random.IntN(32), random.Uint32N(4e9)>>random.IntN(32)
		codes, most := column.Span{First: min(a, b), Last: max(a, b)}, minBuckets+random.IntN(maxBuckets-minBuckets)
		key := bandedKey(codes, most, a%2 == 0)
		next, groups := min(key.Bands[0].First, codes.First), uint32(0)
		for _, band := range key.Bands {
			if band.First != next || band.Group != groups || band.First%band.Width != 0 {
				t.Fatalf("%+v: bands %+v", codes, key.Bands)
			}
			next, groups = band.Last+1, groups+(band.Last-band.First)/band.Width+1
		}
		if next != codes.Last+1 || int(groups) != key.Groups || key.Groups > most {
			t.Fatalf("%+v in %d: %d buckets in %+v", codes, most, key.Groups, key.Bands)
		}
	}
}

func TestPercentilesOfAWideColumnAreCloseAndHonest(t *testing.T) {
	const trials, sql = 1000, "SELECT MEDIAN(cost), PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY cost) FROM visits"
	data := clinicData(10, 200)
	var costs []float64
	for _, row := range data.naiveRows() {
		if cost, ok := row["cost"].(float64); ok {
			costs = append(costs, cost)
		}
	}
	median := naiveStatistics(costs)[4] // which sorts them
	want := []float64{median, costs[int(math.Ceil(0.95*float64(len(costs))))-1]}
	for ask, relativeError := range map[privacy.Ask]float64{hugeRho: 0.004, {Rho: "0.1"}: 0.03, {Epsilon: "1"}: 0.03, {Rho: "1e-5"}: math.Inf(1)} {
		plan := data.plan(t, sql, ask)
		exact := data.scan(plan)
		var covered, errors [2]float64
		for range trials {
			got := decodeAnswer(plan.Release(exact))
			for c := range want {
				if covers(got.Intervals[0][c], want[c]) {
					covered[c] += 1.0 / trials
				}
				value, _ := got.Rows[0][c].(float64)
				errors[c] += math.Abs(value/want[c]-1) / trials
			}
		}
		if min(covered[0], covered[1]) < 0.95-tolerance(0.95, trials) || max(errors[0], errors[1]) > relativeError {
			t.Errorf("%+v: covered %.3f of the time, with mean relative errors of %.4f", ask, covered, errors)
		}
	}
}
