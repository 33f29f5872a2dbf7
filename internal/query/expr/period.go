package expr

import "strings"

var weekdayPatterns = strings.NewReplacer("Day", "", "Dy", "")

// Periods returns the largest parts of n that read a date alone, and only through its week, month,
// quarter or year. Of to_char(d, 'YYYY-MM') || sex, that is the call.
func (n *Node) Periods(date int) (parts []*Node) {
	if n.Reads == date && n.readsOnlyPeriods() {
		return []*Node{n}
	}
	if n.Function == toChar && n.Reads == date && !strings.Contains(n.Args[1].Value.text, "DD") {
		format := NewConstant(String(weekdayPatterns.Replace(n.Args[1].Value.text)), Text, n.Offset)
		// Two days that differ in every field show whether any is left.
		if formatDate(Whole(0), format.Value) != formatDate(Whole(500), format.Value) {
			return []*Node{apply(toChar, Text, n.Args[0], format)}
		}
	}
	for _, arg := range n.Args {
		parts = append(parts, arg.Periods(date)...)
	}
	return parts
}

func (n *Node) readsOnlyPeriods() bool {
	switch {
	case n.Function == toChar:
		format := n.Args[1].Value.text
		return !strings.Contains(format, "DD") && weekdayPatterns.Replace(format) == format
	case n.Function != nil && n.Function.Periodic:
		return true
	}
	for _, arg := range n.Args {
		if !arg.readsOnlyPeriods() {
			return false
		}
	}
	return n.Op != Variable
}

// FormatParts returns one call of to_char for each field that n prints, or nil if n is no such call.
func (n *Node) FormatParts() (parts []*Node) {
	for _, field := range datePatterns {
		if n.Function == toChar && strings.Contains(n.Args[1].Value.text, field.name) {
			parts = append(parts, apply(toChar, Text, n.Args[0], NewConstant(String(field.name), Text, n.Offset)))
		}
	}
	return parts
}

// IsWholeDivision reports whether n divides two integers, and so rounds towards zero.
func (n *Node) IsWholeDivision() bool { return n.Function == quotient }
