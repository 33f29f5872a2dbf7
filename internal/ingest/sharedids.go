package ingest

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"ration/internal/schema"
)

// Queries take rows with the same id for one patient's, unless the column is shared. So a load stops if many rows show otherwise.
// A large file is judged by two samples. One has all rows of some IDs, and shows IDs that a few patients share, such as a household's.
// The other has all rows of some patients, and shows a few IDs that very many share, which the first may miss.

// mostSampled is the most rows that a sample keeps.
const mostSampled = 1 << 15

type heldID struct {
	rank, code uint32 // the row is in a sample if rank starts with enough zeros
	patient    uint64
	line       int64
}

// idSample has the rows whose rank starts with so many zero bits.
type idSample struct {
	zeros int
	rows  []heldID
}

func (s *idSample) add(row heldID) {
	if bits.LeadingZeros32(row.rank) < s.zeros {
		return
	}
	for s.rows = append(s.rows, row); len(s.rows) > mostSampled; {
		s.narrow(s.zeros + 1)
	}
}

func (s *idSample) narrow(zeros int) {
	s.zeros = max(s.zeros, zeros)
	s.rows = slices.DeleteFunc(s.rows, func(row heldID) bool { return bits.LeadingZeros32(row.rank) < s.zeros })
}

func (s *idSample) merge(other *idSample) {
	s.narrow(other.zeros)
	for _, row := range other.rows {
		s.add(row)
	}
}

// sharing returns two rows of different patients with one ID, if many rows of several patients have such an ID.
// all is the number of rows in the file.
func (s *idSample) sharing(all int64) (example []heldID) {
	slices.SortFunc(s.rows, func(a, b heldID) int { return cmp.Or(cmp.Compare(a.code, b.code), cmp.Compare(a.line, b.line)) })
	var shared Finding
	var hashed int64
	for rest := s.rows; len(rest) > 0; {
		first, end := rest[0], 1
		for ; end < len(rest) && rest[end].code == first.code; end++ {
			if row := rest[end]; row.patient != first.patient {
				shared.Count++
				if shared.notePatient(row.patient); example == nil {
					example = []heldID{first, row}
				}
			}
		}
		if rest = rest[end:]; first.code >= plainIDs {
			hashed += int64(end)
		}
	}
	byChance := hashed * all / plainIDs // twice the rows whose hash may be expected to equal that of an earlier ID
	if len(shared.patients) < fewRows || !isMuch(shared.Count-byChance, int64(len(s.rows))) {
		return nil
	}
	return example
}

// idSamples are those of one column: by ID, and by patient.
type idSamples [2]idSample

func (s *idSamples) add(code uint32, patient uint64, line int64) {
	const golden = 0x9e3779b97f4a7c15 // spreads numbers that follow each other
	s[0].add(heldID{uint32((uint64(code) + 1) * golden >> 32), code, patient, line})
	s[1].add(heldID{uint32(patient * golden >> 32), code, patient, line})
}

// sampleIDs adds the selected rows to the samples.
func (v *visitCoder) sampleIDs() {
	for position := range v.plan.schema.Columns {
		column := &v.plan.schema.Columns[position]
		if column.Type != schema.ID || column.Shared || v.plan.schema.NumbersRowsOfEachPatient(column.Name) {
			continue
		}
		samples := &v.idSamples[position]
		for i, code := range v.columns[position] {
			if code != column.Null() {
				samples.add(code, v.hashes[i], v.lines[i])
			}
		}
	}
}

// checkIDsAreNotShared passes a file of several sources' rows, since each may number its own from 1.
func (d *Days) checkIDsAreNotShared(workers []*visitCoder) error {
	if options := &d.plan.options; options.AllowBadValues || options.OnlyKeys || options.SharesKeys {
		return nil
	}
	for position, column := range d.plan.schema.Columns {
		for kind := range len(idSamples{}) {
			var whole idSample
			for _, worker := range workers {
				whole.merge(&worker.idSamples[position][kind])
			}
			if rows, file := whole.sharing(d.report.Kept), d.plan.visits.file; rows != nil {
				return fmt.Errorf("many rows have another patient's %s, such as %s and %s, and queries would count it once for each patient; "+
					`give the column shared: true, or list a value that stands for no ID in missing, with "ration dataset update", %s`,
					column.Name, file.Where(rows[0].line), file.Where(rows[1].line), confirmBadValues)
			}
		}
	}
	return nil
}
