package bench

import (
	"math/bits"
	"math/rand/v2"
	"sync"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/query"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

var healthSchema = sync.OnceValue(synth.HealthSchema)

// HealthRows are a part of the health dataset. The patients have random numbers, as in a bucket.
type HealthRows struct {
	Days    day.Range
	Numbers int            // above every patient's
	ByDay   []segment.Rows // table by table
}

// HealthBucket stores a part of the health dataset in memory.
func HealthBucket(spec synth.HealthSpec) (cohort.Segments, error) {
	rows, err := NewHealthRows(spec)
	if err != nil {
		return nil, err
	}
	return rows.Segments()
}

// NewHealthRows makes them up.
func NewHealthRows(spec synth.HealthSpec) (*HealthRows, error) {
	generator, err := synth.NewHealth(spec)
	if err != nil {
		return nil, err
	}
	tables := healthSchema().Tables
	free, last := rand.Perm(1<<bits.Len(uint(spec.Patients/max(1, spec.Parts)))), uint64(0)
	numbers, byDay := map[uint64]uint32{}, make([]segment.Rows, len(tables)*spec.Days.Len())
	for index := range generator.Batches() {
		for table, rows := range generator.Batch(index) {
			var number uint32
			for i, patient := range rows.Patients {
				if i == 0 || patient != last {
					if _, known := numbers[patient]; !known {
						numbers[patient] = uint32(free[len(numbers)])
					}
					last, number = patient, numbers[patient]
				}
				to := &byDay[table*spec.Days.Len()+int(rows.Days[i]-spec.Days.First)]
				if to.Patients = append(to.Patients, number); to.Values == nil {
					to.Values = make([][]uint32, len(rows.Codes))
				}
				for c, codes := range rows.Codes {
					to.Values[c] = append(to.Values[c], codes[i]+1)
				}
			}
		}
	}
	return &HealthRows{spec.Days, len(free), byDay}, nil
}

// Segments stores the rows in runs of 28 days.
func (r *HealthRows) Segments() (cohort.Segments, error) {
	tables, byDay := healthSchema().Tables, r.ByDay
	bucket := make(cohort.Segments, len(tables))
	for position, table := range tables {
		for first := r.Days.First; first <= r.Days.Last; first += 28 {
			period, days := r.Days.Intersect(day.Range{First: first, Last: first + 27}), map[day.Day]segment.Rows{}
			for d := first; d <= period.Last; d++ {
				days[d], byDay = byDay[0], byDay[1:]
			}
			built, err := segment.Build(table, segment.Header{Table: position, Days: period, Patients: uint32(r.Numbers)}, days)
			if err != nil {
				return nil, err
			}
			bucket[position] = append(bucket[position], built)
		}
	}
	return bucket, nil
}

// A HealthScan does the work of one part of a plan, without its delay. It is safe for concurrent use.
type HealthScan struct {
	result  *scan.Checked
	program *cohort.Checked  // or else
	scanner *segment.Scanner // of one
	table   int
}

// NewHealthScan compiles a plan that has a Scan.
func NewHealthScan(health *schema.Dataset, plan *query.Plan) (*HealthScan, error) {
	if plan.Program != nil {
		program, err := cohort.Check(health.Tables, plan.Program)
		if err != nil {
			return nil, err
		}
		return &HealthScan{result: program.Result(), program: program}, nil
	}
	table := plan.Reads()[0].Table
	result, err := scan.Check(health.Tables[table], plan.Scan)
	if err != nil {
		return nil, err
	}
	return &HealthScan{result: result, scanner: segment.NewScanner(result), table: table}, nil
}

// Of returns the exact result for one bucket.
func (s *HealthScan) Of(bucket cohort.Segments) (*scan.Partial, error) {
	partial, always := s.result.NewPartial(), func() bool { return true }
	if s.program != nil {
		return partial, s.program.Add(partial, bucket, always)
	}
	pass := s.scanner.Start(partial, uint32(bucket.Patients()), always)
	for _, stored := range bucket[s.table] {
		if err := pass.Add(stored); err != nil {
			return nil, err
		}
	}
	return partial, pass.Finish()
}
