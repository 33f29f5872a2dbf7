package ingest

import (
	"fmt"
	"slices"
	"strings"
)

// noIDs are what databases write for "no visit", in place of NULL.
var noIDs = [...]string{"0", "0.0", "-1", "-1.0"}

// surveyedIDs show whether several patients have the same value in a column of IDs, which would stop its load.
type surveyedIDs struct {
	withNoID [len(noIDs)]affected
	others   idSamples
}

func (s *surveyedIDs) add(texts [][]byte, patients []uint64, lines []int64) {
	for row, text := range texts {
		if none := slices.Index(noIDs[:], string(text)); none >= 0 {
			s.withNoID[none].add(1, patients[row])
		} else if !isBlank(text) {
			s.others.add(uint32(plainIDs+hashSpelling(text)%plainIDs), patients[row], lines[row])
		}
	}
}

func (s *surveyedIDs) merge(other *surveyedIDs) {
	for i, more := range other.withNoID {
		s.withNoID[i].add(more.rows, more.patients...)
	}
	for kind := range s.others {
		s.others[kind].merge(&other.others[kind])
	}
}

// missingText returns the setting missing, or "". One patient's visit may well have the number 0.
func (s *surveyedIDs) missingText() string {
	var missing []string
	for i, text := range noIDs {
		if !s.withNoID[i].isFew() {
			missing = append(missing, fmt.Sprintf("%q", text))
		}
	}
	if missing == nil {
		return ""
	}
	return ", missing: [" + strings.Join(missing, ", ") + "]"
}

// sharedOMOPIDs names the IDs that several patients have in some table, as when each one's visits are numbered from 1.
func sharedOMOPIDs(tables []*survey) (names []string) {
	for _, s := range tables {
		for _, c := range s.columns {
			isKeyWithinPatient := c.Name == s.Key && s.key == keyWithinPatient // which a load allows
			if others := &c.ids.others; !isKeyWithinPatient && (others[0].sharing(int64(s.rows)) != nil || others[1].sharing(int64(s.rows)) != nil) {
				names = append(names, c.Name)
			}
		}
	}
	return names
}
