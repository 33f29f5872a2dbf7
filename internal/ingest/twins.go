package ingest

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"ration/internal/day"
)

// twins finds two IDs in one load that are stored as two patients but may be
// one, such as p17 and P17.
//
// The simple way is a set of all the IDs, which would cost every load time and
// memory. But nearly every file spells its IDs in one way. So each ID is given a
// usual spelling, in the case of the load's first, and only those that differ from
// theirs are remembered. Two IDs are twins if both are remembered under one usual
// spelling, or if one is and that spelling is itself among the rows.
type twins struct {
	hash func(id []byte) uint64
	// upper says for each of an ID's first bytes whether a letter there is usually in upper case.
	upper atomic.Pointer[[casedBytes]bool]

	shards [twinShards]struct {
		mutex   sync.Mutex
		byUsual map[uint64]oddID
	}
	any atomic.Bool // some ID is remembered
}

const (
	casedBytes = 64 // later ones follow the last
	twinShards = 256
)

// An oddID is one that differs from its usual spelling.
type oddID struct {
	hash uint64
	line int64
	in   *layout
}

// undecorated returns an ID without what a spreadsheet may have added to it, as in
// +17, '17, ="17" or a no-break space, or nil if it has none of that.
func undecorated(id []byte) []byte {
	const noBreakSpace, itsFirstByte = "\u00a0", 0xc2
	switch {
	case len(id) > 1 && (id[0] == '+' || id[0] == '\''):
		return id[1:]
	case len(id) > len(`=""`) && id[0] == '=' && id[1] == '"' && id[len(id)-1] == '"':
		return id[2 : len(id)-1]
	case bytes.IndexByte(id, itsFirstByte) >= 0 && bytes.Contains(id, []byte(noBreakSpace)):
		return bytes.ReplaceAll(id, []byte(noBreakSpace), []byte(" "))
	}
	return nil
}

// usual returns the usual spelling of a stored one, in buffer if it differs.
func (t *twins) usual(id []byte, buffer *[]byte) []byte {
	upper := t.upper.Load()
	if upper == nil {
		if charsetOf(id)&letters == 0 {
			return bytes.ToLower(id)
		}
		t.upper.CompareAndSwap(nil, casesOf(id))
		upper = t.upper.Load()
	}
	for i, b := range id {
		if b < 'A' {
			continue
		}
		if b >= utf8.RuneSelf || charsets[b]&letters != 0 && (b&caseBit == 0) != upper[min(i, casedBytes-1)] {
			return respell(id, upper, buffer)
		}
	}
	return id
}

func respell(id []byte, upper *[casedBytes]bool, buffer *[]byte) []byte {
	usual := (*buffer)[:0]
	for _, r := range string(id) {
		if r < utf8.RuneSelf && upper[min(len(usual), casedBytes-1)] {
			usual = utf8.AppendRune(usual, unicode.ToUpper(r))
		} else {
			usual = utf8.AppendRune(usual, unicode.ToLower(r))
		}
	}
	*buffer = usual
	return usual
}

// casesOf gives each place the case of the last letter up to there, or else of the first letter.
func casesOf(id []byte) *[casedBytes]bool {
	first := bytes.IndexFunc(id, func(r rune) bool { return r < utf8.RuneSelf && charsets[r]&letters != 0 })
	var upper [casedBytes]bool
	letter := id[first]
	for i := range upper {
		if i < len(id) && charsets[id[i]]&letters != 0 {
			letter = id[i]
		}
		upper[i] = letter&caseBit == 0
	}
	return &upper
}

// remember notes an ID that differs from its usual spelling, and fails if it meets its twin.
func (t *twins) remember(usual []byte, id oddID) error {
	key := t.hash(usual)
	shard := &t.shards[key%twinShards]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if earlier, seen := shard.byUsual[key]; seen {
		if earlier.hash != id.hash {
			return twinError(earlier, id)
		}
		return nil
	}
	if shard.byUsual == nil {
		shard.byUsual = map[uint64]oddID{}
		t.any.Store(true)
	}
	shard.byUsual[key] = id
	return nil
}

// check looks, once all is read, for the usual spelling of each remembered ID.
func (t *twins) check(plan *plan, visits *spill, patients *patientTable) error {
	if !t.any.Load() {
		return nil
	}
	for of := visits.days.First; of <= visits.days.Last; of++ {
		if err := t.checkDay(plan, visits, of); err != nil {
			return err
		}
	}
	if patients == nil {
		return nil
	}
	for i := range t.shards {
		for usual, odd := range t.shards[i].byUsual {
			if line := patients.line(usual); line != 0 {
				return twinError(odd, oddID{line: line, in: &plan.patients})
			}
		}
	}
	return nil
}

func (t *twins) checkDay(plan *plan, visits *spill, of day.Day) error {
	rows, lines, err := visits.read(of)
	if err != nil {
		return fmt.Errorf("read the temporary file: %w", err)
	}
	for row, hash := range rows.Patients {
		if odd, found := t.shards[hash%twinShards].byUsual[hash]; found {
			return twinError(odd, oddID{line: lines[row], in: &plan.visits})
		}
	}
	return nil
}

func twinError(a, b oddID) error {
	if a.line > b.line {
		a, b = b, a
	}
	where := func(id oddID) string {
		if id.in.ofPatients {
			return id.in.file.Where(id.line) + " of the patient file"
		}
		return id.in.file.Where(id.line)
	}
	return fmt.Errorf("%s and %s have IDs that differ only in case or spelling, and would be two patients; "+
		"spell each patient's ID in one way, or give --exact-ids if they are different people", where(a), where(b))
}
