package cohort

// This file has what is known of a relation without reading a row. The price of a program's time, its memory
// and every choice of method follow from these bounds. See journal/patients-executor.md.

// countless is where counts of rows and nanoseconds stop growing. No program that reaches it is accepted.
const countless = 1 << 44

func times(a, b int64) int64 {
	if a != 0 && b > countless/a {
		return countless
	}
	return a * b
}

// amount bounds something that one patient has, such as rows or nanoseconds. A patient
// whose stored rows lie on k days has at most k times perDay, and never more than total.
type amount struct {
	perDay, total int64
}

func (a amount) plus(b amount) amount {
	return amount{min(a.perDay+b.perDay, countless), min(a.total+b.total, countless)}
}
func (a amount) times(factor int64) amount {
	return amount{times(a.perDay, factor), times(a.total, factor)}
}
func (a amount) atMost(limit int64) amount { return amount{min(a.perDay, limit), min(a.total, limit)} }

// once is the amount of what a patient has one of, or one on each day.
var once = amount{1, 1}

// facts hold for one column, whatever the rows are.
type facts struct {
	least, most int64 // of the values that are not Null
	nullable    bool
	// One patient has at most alike rows with any one value, and at most distinct values. Neither counts Null.
	alike, distinct int64
	// ascending says that the column is never Null, and that each patient's rows are in its order.
	ascending bool
}

func between(least, most int64, nullable bool) facts {
	return facts{least: least, most: most, nullable: nullable, alike: countless, distinct: min(most-least+1, countless)}
}

// factsOf returns those of a column that has only the listed values.
func factsOf(values ...int64) facts {
	least, most, nullable := int64(MaxValue), int64(-MaxValue), false
	for _, value := range values {
		if value == Null {
			nullable = true
		} else {
			least, most = min(least, value), max(most, value)
		}
	}
	if least > most {
		return facts{nullable: true}
	}
	f := between(least, most, nullable)
	f.distinct = min(f.distinct, int64(len(values)))
	return f
}

// or returns the facts of a column whose values come from either of two.
func (f facts) or(g facts) facts {
	if f.distinct == 0 {
		f.least, f.most = g.least, g.most
	} else if g.distinct == 0 {
		g.least, g.most = f.least, f.most
	}
	either := between(min(f.least, g.least), max(f.most, g.most), f.nullable || g.nullable)
	either.alike, either.distinct = min(f.alike+g.alike, countless), min(either.distinct, f.distinct+g.distinct)
	return either
}

// shape is what is known of a relation.
type shape struct {
	rows    amount
	columns []facts
}

// mostAlike bounds a patient's rows that agree on all keys.
func (s shape) mostAlike(keys []value) int64 {
	most := s.rows.total
	for _, key := range keys {
		if !key.nullable {
			most = min(most, key.alike)
		}
	}
	return most
}

// mostDistinct bounds a patient's different lists of keys.
func mostDistinct(keys []value) int64 {
	most := int64(1)
	for _, key := range keys {
		most = times(most, key.distinct+truth(key.nullable))
	}
	return most
}

// unordered returns the shape of the same rows in any order.
func (s shape) unordered() shape {
	return shape{s.rows, each(s.columns, func(f facts) facts {
		f.ascending = false
		return f
	})}
}
