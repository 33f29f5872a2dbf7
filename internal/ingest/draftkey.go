package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dchest/siphash"

	"ration/internal/ingest/table"
)

// A draft proposes a key for each table. A key can't be changed later, and a wrong one stops sound files. So the draft declares
// one only if the header names it and no row goes against it. Any other proposal is a comment.

var (
	namesRow = regexp.MustCompile(`^(?:(.+?)_?)??(?:id|key|no|nbr|num|number)$`)
	// A number may count each patient's rows, or each file's. An ID that several patients have is rather a code, such as a test's.
	namesCount = regexp.MustCompile(`(no|nbr|num|number)$`)
	namesLine  = patterns(`(^|_)(line|seq|sequence)(_?(id|no|nbr|num|number))?$`)
)

// findKeyColumns returns the column that names the table's own rows, as visit_id does in a file of visits, and then that of their lines, if any.
func (d *draft) findKeyColumns() []draftColumn {
	columns := slices.Concat(d.leftOut, d.undecided)
	stemOf := func(c draftColumn) (stem string, isID bool) {
		parts := namesRow.FindStringSubmatch(c.name)
		if parts == nil || parts[1] == "" && c.name != "id" || ofPatient.MatchString(c.name) || anyFits([]string{c.heading}, unitPatterns) {
			return "", false
		}
		return parts[1], true
	}
	// A file of lab results also has a visit_id, which may differ between all of its rows by chance.
	for _, isOwn := range []func(stem string) bool{
		func(stem string) bool { return stem != "" && (strings.Contains(d.name, stem) || stem == "row") },
		func(stem string) bool { return stem == "" },
		func(stem string) bool { return strings.HasPrefix(sqlName(d.date), stem+"_") },
	} {
		at := slices.IndexFunc(columns, func(c draftColumn) bool {
			stem, isID := stemOf(c)
			return isID && isOwn(stem) && !anyFits([]string{c.heading}, namesLine)
		})
		if at >= 0 {
			lines := slices.DeleteFunc(slices.Clone(columns), func(c draftColumn) bool { return !anyFits([]string{c.heading}, namesLine) })
			return append([]draftColumn{columns[at]}, lines[:min(1, len(lines))]...)
		}
	}
	return nil
}

// A sampledKey is what one row has in the columns of a proposed key.
type sampledKey struct {
	hash uint64 // 0 if one of them is blank
	// lead is the first column's number less the row's line. It is the same in all rows if the export has only numbered them.
	lead int64
}

func sampleKey(batch *table.Batch, columns [][][]byte, row int) (key sampledKey) {
	number, _ := strconv.ParseInt(string(columns[0][row]), 10, 64)
	key.lead = number - batch.Lines[row]
	for _, texts := range columns {
		if isBlank(texts[row]) {
			return sampledKey{lead: key.lead}
		}
		key.hash = siphash.Hash(key.hash, 0, bytes.ToLower(bytes.TrimLeft(texts[row], "0")))
	}
	return key
}

// weighKeys reports whether no two of the sample's rows have one key, and whether no two of a patient's do.
func (s sample) weighKeys() (differ, differForEach bool) {
	var all []uint64
	for _, patient := range s {
		start := len(all)
		for _, key := range patient.keys {
			if key.hash != 0 {
				all = append(all, key.hash)
			}
		}
		if hasTwins(all[start:]) {
			return false, false
		}
	}
	return len(all) > 0 && !hasTwins(all), len(all) > 0
}

// keysCountLines reports whether the keys may be only the rows' positions in this one file.
func (s sample) keysCountLines() bool {
	leads := map[int64]bool{}
	for _, patient := range s {
		for _, key := range patient.keys {
			if leads[key.lead] = true; len(leads) > 1 {
				return false
			}
		}
	}
	return true
}

func (s sample) hasPatientWhoReturns() bool {
	for _, patient := range s {
		if slices.Min(patient.days) != slices.Max(patient.days) {
			return true
		}
	}
	return false
}

func hasTwins[T cmp.Ordered](values []T) bool {
	sorted := slices.Sorted(slices.Values(values))
	return len(slices.Compact(sorted)) < len(values)
}

// settleKey chooses the table's key, and declares its columns. unit is the name of the dataset's column of patients.
func (d *draft) settleKey(unit string) {
	if d.kind.isOfPatients {
		return
	}
	var names []string
	for _, c := range d.keyColumns {
		names = append(names, c.name)
	}
	differ, differForEach := d.rows.weighKeys()
	counts := len(names) > 0 && namesCount.MatchString(names[0])
	if len(names) > 0 && (counts || names[0] == "id" || strings.HasPrefix(names[0], "row")) && d.rows.keysCountLines() {
		differ, differForEach = false, false
	}
	// Any code differs between a patient's rows until they get it again, so that alone shows nothing.
	if !differ && differForEach && (!counts || !d.rows.hasPatientWhoReturns()) {
		names, differForEach = nil, false
	}
	switch {
	case differ:
		d.key, d.isKeySure = names, true
	case differForEach:
		d.key, d.isKeySure = append([]string{unit}, names...), true
	case d.kind.isMonthly():
		d.key, d.isKeySure = []string{unit, sqlName(d.date)}, d.rows != nil
		for _, patient := range d.rows {
			d.isKeySure = d.isKeySure && !hasTwins(patient.days)
		}
		return
	case len(names) > 0:
		d.key = names
		return
	default: // a patient may yet come twice on one day, and a span's start may be corrected
		d.key = []string{unit, "visit_date"}
		if d.date != "" {
			d.key[1] = sqlName(d.date)
		}
		return
	}
	isInKey := func(c draftColumn) bool { return slices.Contains(names, c.name) }
	d.leftOut, d.undecided = slices.DeleteFunc(d.leftOut, isInKey), slices.DeleteFunc(d.undecided, isInKey)
	d.columns = slices.DeleteFunc(d.columns, isInKey)
	for _, c := range d.keyColumns {
		d.columns = append(d.columns, draftColumn{c.name, c.heading, guess{declaration: idType}})
	}
}

func (d *draft) keyText() string {
	key := strings.Join(d.key, ", ")
	if len(d.key) > 1 {
		key = "[" + key + "]"
	}
	switch {
	case d.key == nil:
		return ""
	case d.isKeySure:
		return fmt.Sprintf("# The key must name the same one row in every export. It can't be changed later.\nkey: %s\n", key)
	}
	return fmt.Sprintf("# A key keeps a row from being stored twice, and can't be added later. Uncomment this\n"+
		"# if it names the same one row in every export, with any further columns that it takes.\n# key: %s\n", key)
}
