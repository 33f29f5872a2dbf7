package query

import (
	"fmt"
	"time"

	"ration/internal/engine"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

const (
	// A rehearsal is free, so its result has tighter limits than a job's.
	maxDummyGroups, maxDummyCells, maxDummySteps = 20_000, 600_000, 400_000
	maxDummyBytes                                = 16 << 20

	dummyNote = "This is a free run on made-up rows, drawn evenly from the declared values. It says nothing about the real data."
)

// RehearsalTime estimates the longest that Rehearse takes.
const RehearsalTime = 35 * time.Millisecond

// RehearsalBytes estimates the memory that Rehearse takes.
func (p *Plan) RehearsalBytes() int64 {
	return engine.RehearsalBytes(p.table) + p.Work.Scan.WorkerBytes + min(p.Work.Scan.PartialBytes()+p.Work.ReleaseBytes, answerCopies*maxDummyBytes)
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
	var results []*scan.Partial
	for _, part := range p.Parts() {
		result, err := engine.Rehearse(part.table, part.Scan)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return p.release(results, privacy.NewSeed(), nil, append([]string{dummyNote}, p.Notes...)), nil
}
