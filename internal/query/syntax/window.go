package syntax

import (
	"strconv"
	"strings"
)

// window reads what follows OVER.
func (p *parser) window() *Window {
	w := &Window{From: -Unbounded}
	enclosed := p.accept("(")
	if t := p.peek(); !enclosed || t.isName() && !t.is("partition") && !t.is("rows") && !t.is("range") {
		p.name("a window, as in OVER (PARTITION BY patient_id ORDER BY day)")
		w.base, p.windows = t, append(p.windows, w)
	}
	if !enclosed {
		return w
	}
	if p.accept("partition") {
		p.expect("by")
		p.terms(func() { w.Partition = append(w.Partition, p.expr(lowest)) })
	}
	if p.accept("order") {
		w.Order = p.orderBy()
	}
	if t := p.peek(); p.accept("rows") || p.accept("range") {
		between := p.accept("between")
		w.EndOffsets[0] = p.peek().offset
		if w.Rows, w.From = t.is("rows"), p.frameEnd(); between {
			p.expect("and")
			w.EndOffsets[1] = p.peek().offset
			w.To = p.frameEnd()
		}
		if w.From > w.To || w.From == Unbounded || w.To == -Unbounded {
			Refuse(BadSyntax, t.offset, "this frame has no rows: put its earlier end first")
		}
	}
	if t := p.peek(); t.is("groups") || t.is("exclude") {
		Refuse(Unsupported, t.offset, "GROUPS and EXCLUDE are not supported: write the frame with ROWS or RANGE")
	}
	p.expect(")")
	return w
}

// frameEnd reads such as CURRENT ROW, 6 PRECEDING or INTERVAL '30 days' FOLLOWING.
func (p *parser) frameEnd() int {
	if p.accept("current") {
		p.expect("row")
		return 0
	}
	distance := Unbounded
	if p.peek().is("interval") && p.second().kind == text {
		interval := p.typedLiteral()
		count, unit, _ := strings.Cut(lowerASCII(interval.Args[0].Text), " ")
		days, err := strconv.ParseUint(count, 10, 20)
		if distance = int(days); err != nil || strings.TrimSuffix(unit, "s") != "day" {
			Refuse(Unsupported, interval.Offset, "give a frame's interval in days, as in INTERVAL '30 days'")
		}
	} else if !p.accept("unbounded") {
		distance = min(p.rowCount(), Unbounded-1)
	}
	if p.accept("preceding") {
		return -distance
	}
	p.expect("following")
	return distance
}

// namedWindows reads a WINDOW clause, if one follows, and completes each window of this SELECT that names another.
func (p *parser) namedWindows() (defined []*Window) {
	var named map[string]*Window
	if p.accept("window") {
		named, p.flat = map[string]*Window{}, false
		p.terms(func() {
			name := p.name("a name for the window")
			p.expect("as")
			w := p.window()
			w.complete(named)
			named[name], defined = w, append(defined, w)
		})
	}
	for _, w := range p.windows {
		w.complete(named)
	}
	return defined
}

func (w *Window) complete(named map[string]*Window) {
	if w.base.kind == end {
		return
	}
	base := named[w.base.text]
	if base == nil || w.Partition != nil || w.Order != nil && base.Order != nil {
		Refuse(BadSyntax, w.base.offset, "define this window once, after HAVING, as in WINDOW w AS (PARTITION BY patient_id ORDER BY day)")
	}
	if w.Partition, w.base = base.Partition, (token{}); w.Order == nil {
		w.Order = base.Order
	}
	if !w.Rows && w.From == -Unbounded && w.To == 0 {
		w.Rows, w.From, w.To, w.EndOffsets = base.Rows, base.From, base.To, base.EndOffsets
	}
}
