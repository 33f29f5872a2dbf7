package query

import (
	"slices"
	"sync"

	"ration/internal/cohort"
	"ration/internal/query/answer"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// keyPlanner turns the keys of GROUP BY into those of the scan, and into the answer's dimensions.
type keyPlanner struct {
	draft
	omitsGroups  bool          // that WHERE rules out
	isPart       bool          // see boundStatement
	daysWithRows []cohort.Span // if a derived table has rows only on those; otherwise nil
	// onlyNull has, for a column that is not nullable and that several keys read, the group of theirs which only its NULL fills.
	onlyNull map[int]int
}

func (p *keyPlanner) planKeys(keys []*expr.Node, where *expr.Node) {
	periods := &periods030{draft: p.draft}
	cutPeriods := sync.OnceValue(func() [2]scan.Span { return periods.cutPeriods(keys, where) })
	mayRetry := !p.omitsGroups && p.where != everyRow && p.rules.Has(expr.Sampler040)
	groups, withStrays := 1, 1
	for i, key := range keys {
		alike := func(other *expr.Node) bool {
			return other == key || other.Reads == key.Reads && key.Reads != expr.ManyVariables
		}
		if slices.IndexFunc(keys, alike) < i {
			continue
		}
		var together []*expr.Node
		var slots []int
		for j, other := range keys {
			if alike(other) {
				together, slots = append(together, other), append(slots, p.result.KeySlot(j))
			}
		}
		d, ok := p.dimensionOf(together, slots)
		groups, withStrays = groups*d.DeclaredGroups(), withStrays*d.Key.Groups
		ok = ok && groups <= mostGroups(p.result)
		if mayRetry && (!ok || groups > MaxGroups || min(groups, p.result.Limit)*len(p.result.Columns) > MaxResultCells) {
			p.omitsGroups, p.result.Dimensions, p.Scan.Keys = true, nil, nil
			p.planKeys(keys, where)
			return
		}
		if !ok {
			syntax.Refuse(syntax.TooLarge, key.Offset, "every declared value that WHERE allows gets a row, which here makes too many. The limit is %d, or %d for several keys with a LIMIT: "+
				"add a LIMIT, keep fewer of a key's values with WHERE, group by fewer columns, or use bands such as FLOOR(cost / 1000)", MaxGroups, scan.MaxCells)
		}
		if withStrays > scan.MaxCells {
			syntax.Refuse(syntax.TooLarge, key.Offset, "each key also needs a group for empty values, which here makes too many: add IS NOT NULL tests of the keys to WHERE")
		}
		if d.HasStray { // only then, so that sampler 5 still takes the query in mid-upgrade
			p.rules.ChangedIn(expr.Sampler070)
		}
		if d.Slots = slots; key.Reads == domain.Day {
			cutPeriods() // its notes have their place among those of the keys
		}
		p.result.Dimensions, p.Scan.Keys = append(p.result.Dimensions, d), append(p.Scan.Keys, d.Key)
	}
	for i := range p.result.Dimensions {
		periods.markGroups(&p.result.Dimensions[i], cutPeriods())
	}
}

// dimensionOf returns the groups of keys that read one variable, or of one that reads several. It returns false if they are too many.
func (p *keyPlanner) dimensionOf(keys []*expr.Node, slots []int) (d answer.Dimension, ok bool) {
	variable := keys[0].Reads
	if len(keys) > 1 || keys[0].Op != expr.Variable {
		classes := p.classesOf(keys, MaxGroups)
		for i := 0; classes != nil && i < len(keys); i++ {
			p.recheckKey(keys[i], slots[i], i, classes)
		}
		p.markStrays(classes, variable)
		if classes != nil && p.omitsGroups {
			p.omitRuledOut(classes, variable)
		}
		if d, ok = groupClasses(classes, variable, MaxGroups); ok && p.isPart && len(keys) > 1 && variable > domain.Day && !p.IsNullable(variable) {
			p.findOnlyNull(classes, variable)
		}
		return d, ok
	}
	if d.Key = p.PlainKey(variable - 1); p.needsStray(variable) {
		d = p.result.PlainDimension(variable - 1)
	}
	if p.omitsGroups {
		all := complement(nil, uint32(d.Key.Groups))
		if codes := intersection(all, p.codesWithRows(variable)); len(codes) > 0 && !slices.Equal(codes, all) {
			some, ok := p.someCodes(variable, codes)
			if some.HasStray = d.HasStray; d.HasStray && some.Key.Groups == 1 { // the query asks for empty values alone
				some.HasStray = false
				p.rules.ChangedIn(expr.Sampler070)
			}
			return some, ok
		}
	}
	return d, true
}

// findOnlyNull takes classes that have their groups. The last has the code of NULL.
func (p *keyPlanner) findOnlyNull(classes []class, variable int) {
	group, values := classes[len(classes)-1].group, intersection(p.codesWithRows(variable), complement(nil, p.Size(variable)))
	if group >= 0 && !slices.ContainsFunc(classes, func(c class) bool { return c.group == group && overlaps(values, c.span) }) {
		p.onlyNull[variable] = group
	}
}

// needsStray reports whether WHERE lets a column that is not nullable be NULL.
func (p *keyPlanner) needsStray(variable int) bool {
	null := scan.Span{First: p.Size(variable), Last: p.Size(variable)}
	return p.result.MayStray(variable) && overlaps(p.codesWithRows(variable), null)
}

// markStrays finds the classes that only empty values of such columns can fill.
func (p *keyPlanner) markStrays(classes []class, variable int) {
	for i := range classes {
		if c := &classes[i]; !c.listed && variable >= 0 {
			c.isStray = p.needsStray(variable)
		} else if !c.listed && p.rules.Has(expr.Sampler070) {
			passing := p.all(p.where, c.when)
			c.isStray = passing != noRow && p.passesWith(p.MayBeNull, passing)
		}
	}
}

// omitRuledOut unlists the classes of which WHERE passes no row.
func (p *keyPlanner) omitRuledOut(classes []class, variable int) {
	var allowed []scan.Span
	if variable >= 0 {
		allowed = p.codesWithRows(variable)
	}
	for i := range classes {
		c := &classes[i]
		c.listed = c.listed && (overlaps(allowed, c.span) || variable < 0 && p.all(p.where, c.when) != noRow)
	}
	if variable == expr.ManyVariables && p.isPart && p.where != everyRow {
		p.omitUnreachable(classes)
	}
}

// omitUnreachable also sees that a test of a sum of columns rules out a band of that sum. That takes a search, so it
// is only for the groups that an outer query would count. A search that is too long leaves the remaining groups in.
func (p *keyPlanner) omitUnreachable(classes []class) {
	isEmpty, hasRows := make([]bool, len(classes)), map[expr.Value]bool{}
	p.search(maxSteps/4, func() {
		for i, c := range classes {
			if c.listed && !hasRows[c.tuple[0]] {
				isEmpty[i] = !p.mayPass(p.where, c.when)
				hasRows[c.tuple[0]] = !isEmpty[i]
			}
		}
	})
	for i, c := range classes {
		if isEmpty[i] && !hasRows[c.tuple[0]] && p.rules.Mends(expr.Sampler050) {
			classes[i].listed = false
		}
	}
}

// codesWithRows returns a set that holds a variable's code in every row that is counted.
func (p *keyPlanner) codesWithRows(variable int) []scan.Span {
	codes := p.allowed(p.where, variable)
	if variable == domain.Day && p.daysWithRows != nil {
		var days []scan.Span
		for _, span := range p.daysWithRows {
			days = append(days, scan.Span{First: uint32(span.First - int64(p.TableDays.First)), Last: uint32(span.Last - int64(p.TableDays.First))})
		}
		return intersection(codes, days)
	}
	return codes
}

// someCodes returns the dimension of a plain column, with a group for each of some codes, or false if those are too many.
func (p *keyPlanner) someCodes(variable int, codes []scan.Span) (d answer.Dimension, ok bool) {
	d.Key.Column = variable - 1
	for _, span := range codes {
		d.Key.Bands = append(d.Key.Bands, scan.Band{First: span.First, Last: span.Last, Group: uint32(d.Key.Groups), Width: 1})
		if d.Key.Groups += int(span.Last-span.First) + 1; d.Key.Groups > MaxGroups {
			return d, false
		}
		for code := span.First; code <= span.Last; code++ {
			d.Values = append(d.Values, p.Decode(variable, code))
		}
	}
	return d, true
}

// overlaps reports whether a set has any code of a span.
func overlaps(set []scan.Span, span scan.Span) bool {
	i, _ := slices.BinarySearchFunc(set, span.First, func(s scan.Span, first uint32) int { return int(s.Last) - int(first) })
	return i < len(set) && set[i].First <= span.Last
}
