package tree

import (
	"slices"

	"ration/internal/query/expr"
)

// hashJoin finds the right rows by the values that a join's equalities give them, and tests its other conditions on each pair.
type hashJoin struct {
	kind                JoinKind
	leftKeys, rightKeys []formula
	test                formula
	noLeft, noRight     Row  // all NULL
	doubtful            bool // noise decides which rows match
	mostPairs           int  // see overrunCells
	nullsMatch          bool // a key that is NULL equals another, as under EXCEPT
}

// Samplers before Sampler050 could take a join for smaller than it is, and their jobs are planned as they were. Such a
// join may run on to overrunCells, so that its answer stays the same. Past that its job fails, before its node would.
const overrunCells = 4 * maxCells

func (cc *stepCompiler) joinStep(r *Relation, s, left, right *step) {
	equal, rest := cc.equalities(r.Conditions, r.Inputs[1])
	j := &hashJoin{kind: r.Kind, test: cc.compileCondition(&s.layout, r.Offset, rest...)}
	j.noLeft.Values, j.noRight.Values = make([]expr.Value, len(left.columns)), make([]expr.Value, len(right.columns))
	pairs := left.rows * right.rows
	if alike := cc.keysOfSets(r); alike != nil {
		equal, pairs, j.nullsMatch = alike, left.rows, true
	}
	for _, e := range equal {
		both := cc.unified(e.own, e.other)
		j.rightKeys, j.leftKeys = append(j.rightKeys, cc.compile(&right.layout, both[0])...), append(j.leftKeys, cc.compile(&left.layout, both[1])...)
		if r.Inputs[1].Op == Public {
			pairs = min(pairs, left.rows*cc.indexBy(r.Inputs[1], both[0]).most)
		}
	}
	if cc.matchesOnce(r.Inputs[1], r.Conditions) {
		pairs = min(pairs, left.rows)
	} else if cc.matchesOnce(r.Inputs[0], r.Conditions) {
		pairs = min(pairs, right.rows)
	}
	j.mostPairs = max(pairs, overrunCells/max(1, len(left.columns)+len(right.columns)))
	const stepsPerHash = 3
	s.work += pairs*(j.test.Size+len(s.columns)) + left.rows*(stepsPerHash+stepsOf(j.leftKeys...)) + right.rows*(stepsPerHash+stepsOf(j.rightKeys...))

	deciding := slices.Concat(j.leftKeys, j.rightKeys, []formula{j.test})
	s.choosesBy(deciding...)
	j.doubtful = isNoisy(deciding...) || right.doubtful || r.Kind == Full && left.doubtful
	switch r.Kind {
	case Inner:
		s.rows = pairs
	case Left:
		s.rows += pairs
	case Full:
		s.rows += pairs + right.rows
	default:
		s.noises = append(s.noises[:len(left.columns)], make([]noise, len(r.Columns))...)
	}
	for i := j.firstUnknown(len(s.noises)); i < len(s.noises); i++ {
		s.noises[i] = derived
	}
	s.run = func(results Results) []Row { return j.run(left.run(results), right.run(results)) }
}

// keysOfSets returns the keys of an EXCEPT or an INTERSECT of public rows whose columns may all be NULL. It returns nil for any other join.
// The first right row with a left row's keys then matches it.
func (cc *stepCompiler) keysOfSets(r *Relation) []equality {
	if r.Kind < Semi || r.Inputs[0].Op != Public || r.Inputs[1].Op != Public || !cc.rules.Has(expr.Sampler060) {
		return nil
	}
	var tests []*Expr
	for _, e := range r.Conditions {
		if !isOperator(e, "not") || !isOperator(e.Args[0], "is distinct from") {
			return nil
		}
		tests = append(tests, operator("=", e.Args[0].Args...))
	}
	if equal, rest := cc.equalities(tests, r.Inputs[1]); rest == nil {
		return equal
	}
	return nil
}

// firstUnknown returns the position from which a row's values could be others if noise had not decided what it matches.
func (j *hashJoin) firstUnknown(width int) int {
	switch {
	case !j.doubtful || j.kind == Inner:
		return width
	case j.kind == Full:
		return 0
	}
	return len(j.noLeft.Values)
}

// hashKey returns false if a key is NULL, and so equal to nothing.
func (j *hashJoin) hashKey(keys []formula, row Row) (string, bool) {
	var encoded []byte
	for _, key := range keys {
		value := key.on(row.Values)
		if value.IsNull() && !j.nullsMatch {
			return "", false
		}
		encoded = value.Append(encoded)
	}
	return string(encoded), true
}

func (j *hashJoin) run(left, right []Row) (rows []Row) {
	candidates, matched := map[string][]int{}, make([]bool, len(right))
	for i, row := range right {
		if key, ok := j.hashKey(j.rightKeys, row); ok {
			candidates[key] = append(candidates[key], i)
		}
	}
	for _, row := range left {
		if len(rows) > j.mostPairs+len(left) {
			panic("a join has far more rows than were planned")
		}
		key, _ := j.hashKey(j.leftKeys, row)
		found := false
		for _, i := range candidates[key] {
			if pair := row.beside(right[i]); j.test.passes(pair) {
				if found, matched[i] = true, true; j.kind < Semi {
					rows = append(rows, pair)
				} else {
					break
				}
			}
		}
		switch {
		case j.kind == Mark:
			rows = append(rows, row.beside(Row{Values: []expr.Value{expr.Bool(found)}}))
		case j.kind == Semi && found || j.kind == Anti && !found:
			rows = append(rows, row)
		case (j.kind == Left || j.kind == Full) && !found:
			rows = append(rows, row.beside(j.noRight))
		}
	}
	for i, row := range right {
		if j.kind == Full && !matched[i] {
			rows = append(rows, j.noLeft.beside(row))
		}
	}
	for i := range rows {
		for position := j.firstUnknown(len(rows[i].Values)); position < len(rows[i].Values); position++ {
			rows[i].Ranges = rows[i].Intervals()
			rows[i].Ranges[position] = unknown
		}
	}
	return rows
}
