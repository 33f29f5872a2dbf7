package pgcatalog

import (
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

const (
	maxBindSteps = 200_000
	maxSteps     = 200_000_000 // a few seconds
	maxKeptBytes = 128 << 20
	maxTextBytes = 128 << 10
	stepsPerPace = 20_000
	valueBytes   = 32
)

// A machine compiles one statement into closures, and holds their variables. Each column of each FROM has a slot, as does each
// aggregate and window. A loop over rows writes to its slots, so a subquery reads an outer row just as it reads its own.
type machine struct {
	*database // nil if the statement is only described
	slots     []expr.Value
	// reads logs the slot of each name that has been resolved, so the part that a compilation adds is all that it depends on.
	reads []int
	need  Need

	pace                 Pace
	bindSteps            int // left
	steps, pacedSteps    int
	keptBytes, toldBytes int
}

// anySlot is never NULL. It is the argument of each closure in an expression, which keeps expr from taking that for a constant.
const anySlot = 0

func newMachine(d *database, pace Pace) *machine {
	return &machine{database: d, slots: []expr.Value{anySlot: expr.Whole(1)}, pace: pace, bindSteps: maxBindSteps}
}

func (m *machine) newSlot() int {
	m.compiled(1)
	m.slots = append(m.slots, expr.Null)
	return len(m.slots) - 1
}

// compiled counts the work of compiling. A WITH query is compiled wherever it is used, so that can grow exponentially.
func (m *machine) compiled(steps int) {
	const stepsPerTerm, bytesPerTerm = 20, 128
	if m.bindSteps -= steps; m.bindSteps < 0 {
		syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "the query has too many terms once its subqueries are written out: split it in two")
	}
	m.keptBytes += bytesPerTerm * steps
	m.spend(stepsPerTerm * steps)
}

func (m *machine) spend(steps int) {
	if m.steps += steps; m.steps-m.pacedSteps < stepsPerPace {
		return
	}
	if m.steps > maxSteps || m.keptBytes > maxKeptBytes {
		syntax.Refuse(syntax.TooLarge, syntax.Nowhere, "this query of the catalog has too many rows: join on equal columns, or ask about fewer tables")
	}
	syntax.Abandon(m.pace(m.keptBytes - m.toldBytes))
	m.pacedSteps, m.toldBytes = m.steps, m.keptBytes
}

// keep counts a row that stays in memory.
func (m *machine) keep(values []expr.Value) []expr.Value {
	bytes := valueBytes
	for _, v := range values {
		bytes += valueBytes + len(v.Text())
	}
	m.keptBytes += bytes
	m.spend(bytes / 8)
	return values
}

// save returns the values of some slots, for restore.
func (m *machine) save(slots []int) []expr.Value {
	values := make([]expr.Value, len(slots))
	for i, slot := range slots {
		values[i] = m.slots[slot]
	}
	return m.keep(values)
}

func (m *machine) restore(slots []int, values []expr.Value) {
	m.spend(1 + len(slots))
	for i, slot := range slots {
		m.slots[slot] = values[i]
	}
}

func (m *machine) value(f formula) expr.Value {
	m.spend(f.node.Size)
	return f.node.Eval(m.slots)
}

func (m *machine) values(formulas []formula) []expr.Value {
	values := make([]expr.Value, len(formulas))
	for i, f := range formulas {
		values[i] = m.value(f)
	}
	return values
}

func (m *machine) allHold(conditions []formula) bool {
	for _, f := range conditions {
		if !m.value(f).IsTrue() {
			return false
		}
	}
	return true
}

// checkLength comes before a text is made or grows.
func checkLength(bytes int) {
	if bytes > maxTextBytes {
		syntax.Refuse(syntax.TooLarge, syntax.Nowhere, "a text or an array here may have %d KiB: ask for its parts as rows", maxTextBytes>>10)
	}
}

// keyOf returns a text that only equal lists share.
func keyOf(values []expr.Value) string {
	var key []byte
	for _, v := range values {
		key = v.Append(key)
	}
	return string(key)
}
