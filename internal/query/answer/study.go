package answer

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/query/study"
	"ration/internal/scan"
)

// Study is the answer of a statistic. It has one scan and one noise for each of its method's passes.
type Study struct {
	Heading
	Method study.Method
	Limit  int
	// GroupSize is the number of patients in a group for which Errors speaks, or 0.
	GroupSize int64
}

// NewStudy returns a method's answer under a heading that has no columns yet.
func NewStudy(heading Heading, method study.Method, limit int) *Study {
	for _, c := range method.Columns() {
		value := expr.NewVariable(0, c.Type, -1, 0)
		value.Width = c.Width
		heading.Columns = append(heading.Columns, Column{Name: c.Name, Value: value, Noisy: c.HasInterval})
	}
	return &Study{Heading: heading, Method: method, Limit: limit}
}

// Progress is what has been worked out from the first passes of one job. It holds nothing exact, and starts as the zero value.
type Progress struct {
	passes []study.Noisy
	next   *study.Row
}

// NextRow returns that of the pass after a job's scans.
func (s *Study) NextRow(job Job) study.Row {
	s.read(job)
	return s.rowAfter(job.Progress)
}

func (s *Study) rowAfter(p *Progress) study.Row {
	if p.next == nil {
		p.next = new(s.Method.Row(p.passes))
	}
	return *p.next
}

// read adds to a job's Progress what its newer scans have released. It is the only reader of their exact totals.
func (s *Study) read(job Job) {
	p := job.Progress
	for i := len(p.passes); i < len(job.Scans); i++ {
		exact := Released(s.Method.Passes()[i], s.rowAfter(p), job.Scans[i].Exact)
		own := Job{Scans: job.Scans[i : i+1], Noises: job.Noises, Seed: job.Seed, Data: binary.AppendUvarint(slices.Clip(job.Data), uint64(i))}
		job.Noises[i].Add(exact, privacy.NewStream(noiseKey(own, [][]privacy.Int128{exact}, nil)))
		noisy := study.Noisy{Vector: make([]float64, len(exact)), Deviation: job.Noises[i].Scale}
		for at, total := range exact {
			noisy.Vector[at] = total.Float64()
		}
		p.passes, p.next = append(p.passes, noisy), nil
	}
}

// Released returns a pass's vector before noise, from a scan that has a measure for each total of a cell.
func Released(pass study.Pass, row study.Row, exact *scan.Partial) []privacy.Int128 {
	vector, measures := make([]privacy.Int128, pass.Released), pass.Measures()
	totals := make([]privacy.Int128, pass.Cells*measures)
	for measure := range measures {
		for cell, total := range exact.Cells(measure) {
			totals[cell*measures+measure] = privacy.Int128{High: int64(total.High), Low: total.Low}
		}
	}
	row.Weigh(func(released, total int, weight int64) {
		vector[released] = vector[released].Add(multiply(privacy.Int128Of(weight), totals[total]))
	})
	return vector
}

// Release is that of Form.
func (s *Study) Release(job Job) []byte {
	s.read(job)
	table := s.Method.Result(job.Progress.passes)
	return s.encode(min(len(table.Rows), s.Limit), slices.Concat(job.Notes, table.Notes), func(values, intervals []byte, row int) (_, _ []byte, partial bool) {
		for i, cell := range table.Rows[row] {
			c := s.Columns[i]
			if c.Value.Type == expr.Float && !cell.Value.IsNull() {
				cell.Value = expr.Real(shortened(cell.Value.Float()))
			}
			if values = append(s.appendValue(values, cell.Value, c.Value.Type), ','); c.Noisy {
				intervals = append(s.appendEnds(intervals, s.endsOf(cell)), ',')
			} else {
				intervals = append(intervals, "null,"...)
			}
		}
		return values, intervals, false
	})
}

// endsOf shortens a cell's ends outwards, so that they hold all that they held.
func (s *Study) endsOf(cell study.Cell) expr.Range {
	if !s.Rules.Has(expr.Sampler070) {
		return expr.Between(expr.Real(shortened(cell.Low)), expr.Real(shortened(cell.High)))
	}
	return expr.Between(expr.Real(0-shortenedUp(-cell.Low)), expr.Real(shortenedUp(cell.High)))
}

// shortenedUp is shortened, but never below x.
func shortenedUp(x float64) float64 {
	short := shortened(x)
	for step := max(math.Abs(x)/2e7, 1e-20); short < x; step *= 2 {
		short = shortened(x + step)
	}
	return short
}

// shortened keeps seven digits, and at most twenty places.
func shortened(x float64) float64 {
	if math.Abs(x) < 1e-20 {
		return 0
	}
	short, _ := strconv.ParseFloat(strconv.FormatFloat(x, 'e', 6, 64), 64) // it reads what it wrote, also an infinity
	return short
}

// Errors is that of Form. It gives the noise alone, of the main column.
func (s *Study) Errors(noises []privacy.Noise) []ColumnError {
	return s.errors(func(column int) *float64 {
		if s.Columns[column].Name != s.Method.Accuracy().Column || s.GroupSize == 0 {
			return nil
		}
		return new(shortened(s.mainNoise(noises)))
	})
}

func (s *Study) mainNoise(noises []privacy.Noise) float64 {
	return study.Deviations * s.Method.Accuracy().PerPatient * noises[len(noises)-1].Scale / float64(s.GroupSize)
}

// Expectation says how wide an interval to expect in the main column.
func (s *Study) Expectation(noises []privacy.Noise) string {
	if s.GroupSize == 0 {
		return "To see what accuracy this buys, give the patients that you expect in a group, as min_group_size."
	}
	a, noise := s.Method.Accuracy(), s.mainNoise(noises)
	sampling := study.Deviations * a.Spread / math.Sqrt(float64(s.GroupSize))
	rough := func(x float64) string {
		short, _ := strconv.ParseFloat(strconv.FormatFloat(x, 'e', 1, 64), 64) // it reads what it wrote
		return strconv.FormatFloat(short, 'f', -1, 64)
	}
	return fmt.Sprintf("With %d patients in a group, expect an interval of about ± %s in %s, if %s. Sampling alone would give ± %s, and noise alone ± %s.",
		s.GroupSize, rough(math.Hypot(noise, sampling)), a.Column, a.Supposing, rough(sampling), rough(noise))
}

// PicksRows is that of Form.
func (s *Study) PicksRows() bool { return false }

// MostBytes bounds the size of an answer with these notes.
func (s *Study) MostBytes(notes []string) int64 {
	const ownNotesBytes = 1 << 10
	return ownNotesBytes + s.mostBytes(min(s.Method.MostRows(), s.Limit), notes, false, func(Column) bool { return false })
}
