package budget

import (
	"math"
	"os"
	"slices"
	"sort"
	"strconv"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// Knob reads a trial's setting from the environment.
func Knob(name string, otherwise float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("RATION_TRIAL_"+name), 64); err == nil {
		return v
	}
	return otherwise
}

var fixed = Knob("P", 0)
var masses = map[uint32]*[2000]float64{}
var flat = Knob("FLAT", 0)
var shape, power, pivot = Knob("SHAPE", 1), Knob("K", 2), Knob("F", 0.5)

func (b *Book) Popularity(slice slicing.Slice) float64 {
	if fixed > 0 {
		return fixed
	}
	votes := b.votes[slice.Column()]
	in := 0
	for _, r := range slice.Ranges() {
		from, _ := slices.BinarySearch(votes, r.First)
		in += sort.Search(len(votes), func(i int) bool { return votes[i] > r.Last }) - from
	}
	return float64(in+1) / float64(len(votes)+1)
}

func (t *terms) burden(r *run, i int) float64 {
	if t.sliced == 0 {
		return 1
	}
	x, top := t.counter.At(r.day(i)), t.top.At(r.day(i))
	f := min(1, float64(x+t.sliced)/float64(max(1, top+t.cap-r.used[i])))
	p, w := t.popularity, 1.0
	rise := float64(max(0, x+t.sliced-top)) / float64(t.sliced)
	switch shape {
	case 1:
		w = p
	case 2:
		w = math.Pow(p, 1-f)
	case 3:
		w = p + (1-p)*math.Pow(f, power)
	case 4:
		w = rise
	case 5:
		w = min(1, p*math.Pow(f/pivot, power))
	case 7:
		w = rise * math.Pow(p, 1-f)
	case 8:
		w = math.Pow(p, 1-f) * math.Pow(min(1, float64(x+t.sliced)/float64(top+1)), pivot)
	case 9:
		w = math.Pow(p, 1-f*min(1, float64(x+t.sliced)/float64(top+1))) * math.Pow(p, pivot*(1-min(1, float64(x+t.sliced)/float64(top+1))))
	case 10:
		w = rise*math.Pow(p, 1-f) + (1-rise)*p*pivot
	case 11:
		w = rise*math.Pow(p, 1-f) + (1-rise)*p*f*pivot
	case 12:
		w = rise*math.Sqrt(p) + (1-rise)*p*pivot
	case 13:
		w = rise + (1-rise)*p*pivot
	case 14:
		w = rise*math.Sqrt(p) + (1-rise)*p*f*pivot
	case 15:
		mean := float64(t.cap) * pivot
		if t.mass != nil {
			mean += t.mass[r.day(i)]
		}
		w = min(1, p*math.Pow(float64(x+t.sliced)/mean, power))
	case 16:
		mean := float64(t.cap) * pivot
		if t.mass != nil {
			mean += t.mass[r.day(i)]
		}
		w = min(1, p*math.Pow(float64(x+t.sliced)/mean, power), math.Pow(float64(x+t.sliced)/float64(top+1), power))
	case -1:
		w = rise*math.Pow(p, 1-f) + (1-rise)*p*pivot*math.Pow(min(1, float64(x+t.sliced)/float64(top+1)), power)
	case -2:
		w = rise*math.Pow(p, 1-f) + (1-rise)*p*pivot*math.Pow(float64(x)/float64(top+1), power)
	case -3:
		w = rise*math.Pow(p, 1-f) + (1-rise)*min(p, 1/power)*f*pivot
	case 6:
		w = (p + (1-p)*math.Pow(f, power)) * math.Pow(min(1, float64(x+t.sliced)/float64(top+1)), pivot)
	}
	return (float64(t.cost-t.sliced) + w*float64(t.sliced)) / float64(t.cost)
}

func (b *Book) Burden(claim Claim) float64 {
	if claim.Sliced.Slice == "" {
		return 1
	}
	t, sum, n := b.termsFor(claim), 0.0, 0.0
	for r, i := range b.loadedDays(claim.Days) {
		sum, n = sum+t.burden(r, i), n+1
	}
	return sum / max(1, n)
}

func (t *terms) level(r *run, i int) privacy.Rho {
	if t.sliced == 0 {
		return r.levels[i]
	}
	return privacy.Rho(min(float64(r.levels[i])/t.burden(r, i), float64(OpenLevel)))
}

func (b *Book) PrintTops(d day.Day) {
	print(" [", 100*b.Blocks(day.Range{First: d, Last: d})[0].Spent/b.cap, ":")
	for c := range uint32(11) {
		print(" ", 100*b.ensureCounters(counterKey{tally: tallyUsed, column: c + 1}).Largest().At(d)/b.cap)
	}
	print("]")
}
