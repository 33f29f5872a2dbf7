package ingest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// A night's file can be too small to show that it is cut short, or that its times are another zone's midnights.
// A draft sees how the exporter writes a large one, and states that in the schema.

// fileHabits are what a draft has seen of a table's files.
type fileHabits struct {
	endsWithNewline bool
	today           day.Day

	hasRealTimes atomic.Bool
	mutex        sync.Mutex
	// patientsAt has a few of the patients who have a time with an offset: for each whole hour in UTC, and last for all other times.
	patientsAt [25][]uint64
	// patientsAhead has a few of those who have a row after today.
	patientsAhead []uint64
}

// begin comes before any of a file's days is parsed.
func (h *fileHabits) begin(path string) {
	h.endsWithNewline, h.today = table.EndsWithNewline(path), day.Of(time.Now().UTC())
}

// parseDay is Parser.Parse, and notes the time of day, and a day in the future. It may be called concurrently.
func (h *fileHabits) parseDay(parser *dates.Parser, patient uint64, text []byte) (day.Day, error) {
	reading, err := parser.Read(text)
	if err == nil && reading.Zoned && !reading.Midnight && !h.hasRealTimes.Load() {
		h.noteTime(patient, secondOfDay(reading))
	}
	if err == nil && reading.Day > h.today {
		h.noteAhead(patient)
	}
	return reading.Day, err
}

func (h *fileHabits) noteAhead(patient uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.patientsAhead) < fewPatients && !slices.Contains(h.patientsAhead, patient) {
		h.patientsAhead = append(h.patientsAhead, patient)
	}
}

// noteTime counts a time only once several patients have it, since a schema is public.
func (h *fileHabits) noteTime(patient uint64, second int64) {
	const otherTimes, hoursOfOneZone = 24, 2 // summer time gives a zone's midnights two hours
	hour := int64(otherTimes)
	if isSomeMidnight(second) {
		hour = second / 3600
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.patientsAt[hour]) == fewPatients || slices.Contains(h.patientsAt[hour], patient) {
		return
	}
	h.patientsAt[hour] = append(h.patientsAt[hour], patient)
	usual := slices.DeleteFunc(slices.Clone(h.patientsAt[:]), func(patients []uint64) bool { return len(patients) < fewPatients })
	h.hasRealTimes.Store(len(usual) > hoursOfOneZone || len(h.patientsAt[otherTimes]) == fewPatients)
}

// lines returns the setting files, if there is anything to state. hasDays says that the rows' days were read.
func (h *fileHabits) lines(hasDays bool) []string {
	var settings []string
	if h.endsWithNewline {
		settings = append(settings, "end_with_newline: true")
	}
	if hasDays && !h.hasRealTimes.Load() {
		settings = append(settings, "midnight: "+schema.MidnightAsks)
	}
	if hasDays && len(h.patientsAhead) < fewPatients {
		settings = append(settings, "days_ahead: 0")
	}
	if settings == nil {
		return nil
	}
	return []string{"files: {" + strings.Join(settings, ", ") + "}"}
}

// sharedHeader takes from the header of a folder's first part the columns that another part lacks, since no load could read them.
// It notes each column that only some parts have.
func sharedHeader(path string, header []string, headerOf func(part string) ([]string, error), note func(string)) []string {
	parts, _ := table.Parts(path) // the caller has opened it
	if len(parts) < 2 {
		return header
	}
	partsWith, readParts := map[string]int{}, 0
	for _, part := range parts {
		own, err := headerOf(part)
		if err != nil { // it may be too small to show its header, and the reading of the rows names any fault
			continue
		}
		readParts++
		names := map[string]bool{}
		for _, heading := range own {
			names[schema.Identifier(heading)] = true
		}
		for name := range names {
			partsWith[name]++
		}
	}
	maps.DeleteFunc(partsWith, func(name string, count int) bool { return count == readParts || name == "" })
	if len(partsWith) > 0 && note != nil {
		note(fmt.Sprintf("only some of the files in %s have %s, so the schema leaves that out. To keep it, export it in all of them",
			path, strings.Join(slices.Sorted(maps.Keys(partsWith)), ", ")))
	}
	return slices.DeleteFunc(header, func(heading string) bool { return partsWith[schema.Identifier(heading)] > 0 })
}
