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

// idSettings returns what one table's column of IDs must declare, in the light of all tables.
func idSettings(tables []*survey, column *surveyedIDs, name string) (text string) {
	keys, isShared := findOMOPID(tables, name)
	var missing []string
	for i, spelling := range noIDs {
		isReal := isShared && spelling[0] == '0' // with no table of its own, a number within a patient may well start there
		if keys != nil {
			isReal = keys.isCommon(spelling)
			isShared = isShared || isReal
		}
		if !isReal && !column.withNoID[i].isFew() { // one patient's visit may well have the number 0
			missing = append(missing, fmt.Sprintf("%q", spelling))
		}
	}
	if missing != nil {
		text = ", missing: [" + strings.Join(missing, ", ") + "]"
	}
	if isShared {
		text += ", shared: true"
	}
	return text
}

// isCommon reports whether many patients have one of noIDs, in either spelling.
func (s *surveyedIDs) isCommon(spelling string) bool {
	whole := slices.Index(noIDs[:], strings.TrimSuffix(spelling, ".0"))
	return !s.withNoID[whole].isFew() || !s.withNoID[whole+1].isFew()
}

// findOMOPID returns an ID's values in the table whose key it is, or nil. It also reports whether several patients
// have the same one in some table, as when each one's visits are numbered from 1.
func findOMOPID(tables []*survey, name string) (keys *surveyedIDs, isShared bool) {
	for _, s := range tables {
		for _, c := range s.columns {
			if c.Name != name {
				continue
			}
			if name == s.Key {
				keys = &c.ids
			}
			isKeyWithinPatient := name == s.Key && s.key == keyWithinPatient // which a load allows
			if others := &c.ids.others; !isKeyWithinPatient && (others[0].sharing(int64(s.rows)) != nil || others[1].sharing(int64(s.rows)) != nil) {
				isShared = true
			}
		}
	}
	return keys, isShared
}
