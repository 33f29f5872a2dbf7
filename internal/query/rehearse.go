package query

import (
	"fmt"
	"math/rand/v2"
	"time"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/segment"
)

const (
	// A rehearsal deals the rows of a few days out over all its days, so that it costs little
	// however many there are.
	dummyDays, dummyRows = 8, 500
	maxDummyDays         = 1200
	// maxDummyWork bounds its scan, in instructions. A measure's work on a day
	// counts as measureWork of them, or as patientsWork.
	maxDummyWork, measureWork, patientsWork = 1_500_000, 200, 1200
	// A rehearsal is free, so its result has tighter limits than a job's.
	maxDummyGroups, maxDummyCells, maxDummySteps = 20_000, 600_000, 400_000
	maxDummyBytes                                = 16 << 20
	// dummyColumnBytes is for the planes of the widest column, with their spare room.
	dummyColumnBytes = 256 << 10

	dummyNote = "This is a free run on made-up rows, drawn evenly from the declared values. It says nothing about the real data."
)

// RehearsalTime estimates the longest that Rehearse takes.
const RehearsalTime = 35 * time.Millisecond

// RehearsalBytes estimates the memory that Rehearse takes.
func (p *Plan) RehearsalBytes() int64 {
	return int64(len(p.table.Columns))*dummyColumnBytes + p.Work.Scan.WorkerBytes + min(p.Work.Scan.PartialBytes()+p.Work.ReleaseBytes, answerCopies*maxDummyBytes)
}

// Rehearse returns what Release would on rows made up from the schema alone,
// so that an analyst can debug a query for free.
func (p *Plan) Rehearse() ([]byte, error) {
	groups := 0
	for _, part := range p.Parts() {
		groups += part.Scan.Groups()
	}
	if groups > maxDummyGroups || p.Cells > maxDummyCells || p.resultSteps > maxDummySteps ||
		p.Work.AnswerBytes > maxDummyBytes {
		return nil, &Error{Code: syntax.TooLarge, Message: fmt.Sprintf(
			"%d groups of these columns are too many for a dry run, though not for a job: try it with fewer or coarser groups, or ask for a quote", groups)}
	}
	var results []*column.Partial
	for _, part := range p.Parts() {
		result, err := part.scanDummies()
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return p.release(results, privacy.NewSeed(), nil, append([]string{dummyNote}, p.Notes...)), nil
}

func (p *Plan) scanDummies() (*column.Partial, error) {
	days := p.Scan.Days
	rows := make([]column.Rows, min(dummyDays, days.Len()))
	for i := range rows {
		rows[i] = p.dummyRows(uint64(i))
	}
	table := segment.NewTable(p.table)
	if err := table.Put(0, rows...); err != nil {
		return nil, err
	}
	step := (days.Len() + p.mostRehearsedDays() - 1) / p.mostRehearsedDays()
	return table.ScanAs(p.Scan, func(yield func(stored, counted day.Day) bool) {
		for i := 0; i*step < days.Len() && yield(day.Day(i%len(rows)), days.First+day.Day(i*step)); i++ {
		}
	})
}

// mostRehearsedDays returns how many days may be given rows.
func (p *Plan) mostRehearsedDays() int {
	work := 1 + p.Scan.Instructions
	for _, m := range p.Scan.Measures {
		if work += measureWork; m.Kind == column.Distinct {
			work += patientsWork - measureWork
		}
	}
	return min(maxDummyDays, 1+maxDummyWork/work)
}

// dummyRows makes up a day, half of whose patients are also in the next.
func (p *Plan) dummyRows(of uint64) column.Rows {
	random := rand.New(rand.NewPCG(of, 0))
	rows := column.Rows{Patients: make([]uint64, dummyRows), Codes: make([][]uint32, len(p.table.Columns))}
	for i := range rows.Patients {
		rows.Patients[i] = of*dummyRows/2 + uint64(i)
	}
	for i := range rows.Codes {
		c := &p.table.Columns[i]
		rows.Codes[i] = make([]uint32, dummyRows)
		for row := range rows.Codes[i] {
			if rows.Codes[i][row] = random.Uint32N(c.Size()); c.Nullable && random.IntN(10) == 0 {
				rows.Codes[i][row] = c.Null()
			}
		}
	}
	return rows
}
