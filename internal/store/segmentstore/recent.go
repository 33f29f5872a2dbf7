package segmentstore

import (
	"hash/maphash"
	"sync/atomic"

	"ration/internal/scan"
	"ration/internal/schema"
)

// A kept question takes under 100 KiB, since 256 KiB of a program's bytes are lent to it only while it runs.
const keptQuestions, mostKeptProgramBytes, mostKeptSpans = 256, 320 << 10, 256

// recentQuestions spares the jobs that share a plan from compiling its scan again. It knows a scan
// by its address, so it shows nothing that sharing the plan did not. A newer question takes the slot.
type recentQuestions [keptQuestions]atomic.Pointer[question]

var questionSeed = maphash.MakeSeed()

// plain is plainQuestion.
func (r *recentQuestions) plain(revision *schema.Dataset, table int, spec *scan.Scan) (*question, error) {
	slot := &r[maphash.Comparable(questionSeed, spec)%keptQuestions]
	if kept := slot.Load(); kept != nil && kept.scan == spec && kept.schema == revision && kept.table == table {
		return kept, nil
	}
	q, err := plainQuestion(revision, table, spec)
	if err == nil && spec.ProgramBytes <= mostKeptProgramBytes && q.cost.Spans <= mostKeptSpans {
		slot.Store(q)
	}
	return q, err
}
