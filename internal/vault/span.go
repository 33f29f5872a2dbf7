package vault

import (
	"fmt"
	"math"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"ration/internal/tally"
)

// Answers are never deleted, so a listing of them all grows for ever. But each file of answers is named after a time,
// and a store that is behind lacks only those of some times. journal/narrow-catch-ups.md has the argument.

// LowestAnswerLevel is that of the shortest periods with a folder. One for each shorter period would hold hardly more than one file.
const LowestAnswerLevel = 1

// AnswersOf returns the folder for a period's files of answers. Each file's name begins with a time in that period, and "_".
func AnswersOf(p tally.Period) string {
	return fmt.Sprintf("%s%d/%d/", answersFolder, p.Level, p.Number)
}

// A span is the files of answers whose times, in milliseconds, are from First to Last. The zero span is all files of answers.
type span struct {
	IsNarrow    bool
	First, Last uint64
}

var allAnswers, noAnswers = span{}, span{true, math.MaxUint64, 0}

// spanOf returns the least span that a catch-up needs to find a file.
func spanOf(name string) span {
	if !strings.HasPrefix(name, answersFolder) {
		return noAnswers
	}
	digits, _, _ := strings.Cut(path.Base(name), "_")
	millis, err := strconv.ParseUint(digits, 10, 64)
	for level := LowestAnswerLevel; level <= tally.TopLevel && err == nil; level++ {
		if strings.HasPrefix(name, AnswersOf(tally.PeriodOf(level, millis))) {
			return span{true, millis, millis}
		}
	}
	return allAnswers
}

// clockSlack is more than the clocks of two nodes differ by.
const clockSlack = time.Hour

// spanSince returns the answers from a moment until now, or all for the zero time.
func spanSince(moment time.Time) span {
	if moment.IsZero() {
		return allAnswers
	}
	first, last := min(moment.UnixMilli(), time.Now().UnixMilli()), max(moment.UnixMilli(), time.Now().UnixMilli())
	return span{true, uint64(max(0, first-clockSlack.Milliseconds())), uint64(last + clockSlack.Milliseconds())}
}

// with returns the least span that has two.
func (s span) with(other span) span {
	if !s.IsNarrow || !other.IsNarrow {
		return allAnswers
	}
	return span{true, min(s.First, other.First), max(s.Last, other.Last)}
}

// mostPrefixes cover the periods of one level. They may also cover ten times as many others.
const mostPrefixes = 3

// prefixes returns a few under which all of a span's files lie.
func (s span) prefixes() (prefixes []string) {
	if !s.IsNarrow {
		return []string{answersFolder}
	}
	for level := LowestAnswerLevel; level <= tally.TopLevel && s.First <= s.Last; level++ {
		first, last, end := tally.PeriodOf(level, s.First).Number, tally.PeriodOf(level, s.Last).Number, "/"
		for last-first >= mostPrefixes {
			first, last, end = first/10, last/10, ""
		}
		if first == 0 { // no number begins so
			prefixes = append(prefixes, fmt.Sprintf("%s%d/", answersFolder, level))
			continue
		}
		for digits := first; digits <= last; digits++ {
			prefixes = append(prefixes, fmt.Sprintf("%s%d/%d%s", answersFolder, level, digits, end))
		}
	}
	return prefixes
}

// A lag counts the catch-ups of one store. One that has begun may miss later writes, so those ask for another.
type lag struct {
	Wanted, Begun, Ended uint64
	// Unbegun has the answers that the store may lack while Begun < Wanted, and Unended those while Ended < Begun.
	Unbegun, Unended span `json:",omitzero"`
}

// want asks for a catch-up that has yet to begin.
func (l *lag) want(missed span) {
	if l.Begun < l.Wanted {
		missed = missed.with(l.Unbegun)
	}
	l.Wanted, l.Unbegun = l.Begun+1, missed
}

func (l *lag) begin() {
	if l.Begun < l.Wanted {
		l.Begun, l.Unended, l.Unbegun = l.Wanted, l.unended().with(l.Unbegun), span{}
	}
}

// unended returns what a catch-up must cover before it may set Ended to Begun.
func (l lag) unended() span {
	if l.Ended < l.Begun {
		return l.Unended
	}
	return noAnswers
}

// misses are the writes of this process that one store has missed, and that the labels do not yet ask it to catch up on.
type misses struct {
	mutex   sync.Mutex
	count   int
	answers span // of no meaning if there are none
}

func (m *misses) add(answers span) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.count > 0 {
		answers = answers.with(m.answers)
	}
	m.count, m.answers = m.count+1, answers
}

func (m *misses) load() (count int, answers span) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.count, m.answers
}

func (m *misses) exist() bool {
	count, _ := m.load()
	return count > 0
}

func (m *misses) forget(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.count -= count
}
