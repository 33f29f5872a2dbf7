package ingest

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// A key decides which row a correction removes, so it gets all 64 bits of its hash. The hash is of what the file says, and
// not of the stored codes: two numbers that are clamped to one, or two codes that both become the column's other, are two keys.
// Stored rows have these hashes, so what is hashed can never change.

// hashKeys fills in the keyColumns.
func (v *visitCoder) hashKeys() error {
	declared := v.plan.schema
	halves, names := v.columns[len(declared.Columns):], declared.KeyNames()
	halves[0], halves[1] = halves[0][:0], halves[1][:0]
	var positions []int
	for _, name := range names {
		positions = append(positions, declared.Index(name))
	}
	var spelled []byte
	for i := range v.selected {
		var key uint64
		var lacked int
		if spelled, lacked = v.appendKey(spelled[:0], i, names, positions); lacked < 0 {
			key = max(1, v.plan.hash(spelled))
		} else if v.plan.options.NeedsKeys {
			return fmt.Errorf("%s has no readable %s, and --correct and --delete find a row by that key",
				v.layout.file.Where(v.lines[i]), v.layout.fields[v.plan.inputs[lacked][0].field].header)
		}
		halves[0], halves[1] = append(halves[0], uint32(key>>32)), append(halves[1], uint32(key))
	}
	return nil
}

// appendKey appends the one spelling of the i-th selected row's key. A row that lacks one of the key's IDs has no key,
// and lacked is then that column's position. Otherwise it is -1, and NULL in a column of another type is a value like any other.
func (v *visitCoder) appendKey(key []byte, i int, names []string, positions []int) (_ []byte, lacked int) {
	for part, position := range positions {
		start := len(key)
		switch {
		case names[part] == v.plan.schema.Unit.Column:
			key = binary.LittleEndian.AppendUint64(key, v.hashes[i])
		case position < 0:
			key = binary.LittleEndian.AppendUint32(key, v.vectors[0][i])
		default:
			column := &v.plan.schema.Columns[position]
			if column.Type == schema.ID && v.columns[position][i] == column.Null() {
				return key, position
			}
			key = v.appendKeyValue(key, i, column, v.plan.inputs[position][0].field)
		}
		if len(positions) > 1 { // or else 1 and 23 would be 12 and 3
			key = binary.LittleEndian.AppendUint32(key, uint32(len(key)-start))
		}
	}
	return key, -1
}

func (v *visitCoder) appendKeyValue(key []byte, i int, column *schema.Column, position int) []byte {
	f, text, code := &v.layout.fields[position], v.batch.Columns[position][v.selected[i]], v.vectors[position][i]
	switch column.Type {
	case schema.ID:
		id, _ := v.readID(f, text, v.batch.Kinds[position])
		return append(key, id...)
	case schema.Integer, schema.Concept:
		if _, isNamed := f.mapped(text); isNamed || isBlank(text) {
			return column.AppendText(key, code)
		}
		numbers := numberReader{mark: v.numbers[position].mark}
		if v.batch.Kinds[position] >= table.ExactNumber {
			numbers.mark = v.typed.mark
		}
		if number, ok := numbers.read(plainText(text), f, 1); ok {
			return strconv.AppendInt(key, number, 10)
		}
		return append(key, plainText(text)...)
	case schema.Category: // by the spelling under which it is looked up, which stays the same when an update declares it
		if _, problem := f.category(text); problem == Undeclared {
			return append(key, f.spellingOf(text)...)
		}
		value := column.AppendText(nil, code)
		if loose := looseKey(value, f.ignoreCase); f.loose[loose] != ambiguous {
			return append(key, loose...)
		}
		return append(key, value...)
	default:
		if v.isUnreadable(position, text, code, v.lines[i]) {
			return append(binary.LittleEndian.AppendUint32(key, noDate), plainText(text)...)
		}
		return binary.LittleEndian.AppendUint32(key, code)
	}
}

// isUnreadable is for a date or a boolean, whose code would make all such texts one key.
func (v *visitCoder) isUnreadable(position int, text []byte, code uint32, line int64) bool {
	f := &v.layout.fields[position]
	if f.column == nil {
		if code != noDate { // reading it again would count it twice among the file's habits
			return false
		}
		_, problem, _ := v.date(position, text, line)
		return problem == Unreadable
	}
	_, isNamed := f.mapped(text)
	_, problem := boolean(text)
	return !isNamed && problem == Unreadable
}
