package circuit_test

import (
	"math"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/slab"
)

// Each bucket in turn is copied into one slab's memory, so that the addresses can be compared too.
func TestAProgramsCallsAreTheSameWithAndWithoutAnyPatient(t *testing.T) {
	t.Parallel()
	compared, changed := 0, 0
	for seed := range uint64(60) {
		m := cohorttest.NewMaker(seed)
		p := cohorttest.OneOf(m, m.Program, m.ProgramOnDays)()
		layout, everybody := slab.NewLayout(m.Tables, cohorttest.Days), m.Bucket()
		slabs, err := slab.FromMemory(layout, everybody, nil, [32]byte{})
		if err != nil {
			t.Fatal(err)
		}
		heights := slabs[0].Heights
		job, err := lanes.Compile(m.Tables, p, layout, [][]int{heights}, lanes.Quote{Gates: 2e6, ScratchBytes: math.MaxInt32})
		if err != nil {
			continue
		}
		var marks []int
		for i, mark := range job.Marks() {
			marks, slabs[0].Planes = append(marks, i), append(slabs[0].Planes, circuit.NewPlane(heights[mark.Table], 1))
		}
		marker, err := job.Marker(heights, marks)
		if err != nil {
			t.Fatal(err)
		}
		var trace, first []string
		var totals circuit.Totals
		var before uint64
		machine, results := circuit.Traced(&trace), map[uint64]bool{}
		if marker.Run(machine, slabs[0].Planes) != nil || job.Run(machine, slabs, new(circuit.Totals)) != nil { // so that the machine's memory has grown
			t.Fatal("the first run failed")
		}
		for i, rows := range withoutEachPatient(everybody) {
			others, err := slab.FromMemory(layout, rows, heights, [32]byte{byte(i)})
			if err != nil {
				t.Fatal(err)
			}
			for position, plane := range others[0].Planes {
				copy(slabs[0].Planes[position].Vectors, plane.Vectors)
			}
			sofar := job.Result().NewPartial()
			trace = nil
			if marker.Run(machine, slabs[0].Planes) != nil || job.Run(machine, slabs, &totals) != nil || job.Finish(machine, &totals, sofar) != nil {
				t.Fatal("the run failed")
			}
			if i == 0 {
				first = trace
			} else if !slices.Equal(trace, first) {
				t.Fatalf("seed %d: the calls differ for bucket %d", seed, i)
			}
			sum := sofar.Cells(len(p.Scan.Measures) - 1)[0].Low
			results[sum-before], before = true, sum
		}
		if compared++; len(results) > 1 {
			changed++
		}
	}
	if changed < 20 {
		t.Errorf("patients changed the results of only %d of %d programs", changed, compared)
	}
}

// withoutEachPatient returns a bucket, an empty one, and then the bucket without each of its patients.
func withoutEachPatient(everybody cohort.Memory) []cohort.Memory {
	buckets, seen := []cohort.Memory{everybody, make(cohort.Memory, len(everybody))}, map[uint32]bool{}
	for _, row := range slices.Concat(everybody...) {
		if seen[row.Patient] {
			continue
		}
		var others cohort.Memory
		for _, rows := range everybody {
			others = append(others, slices.DeleteFunc(slices.Clone(rows), func(other cohort.Row) bool { return other.Patient == row.Patient }))
		}
		buckets, seen[row.Patient] = append(buckets, others), true
	}
	return buckets
}
