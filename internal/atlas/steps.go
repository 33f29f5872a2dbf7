package atlas

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// steps are the WITH queries so far. Each comes after those that it reads.
type steps struct {
	texts  []string
	byBody map[string]string
	stems  map[string]int // how many steps have each
}

// add returns the name of a step with some lines. That is an earlier step's if one has the same.
func (s *steps) add(stem, comment string, lines ...string) string {
	body := strings.Join(present(lines...), "\n")
	if name, known := s.byBody[body]; known {
		return name
	}
	if s.byBody == nil {
		s.byBody, s.stems = map[string]string{}, map[string]int{}
	}
	name := stem
	if s.stems[stem]++; s.stems[stem] > 1 {
		name = fmt.Sprintf("%s_%d", stem, s.stems[stem])
	}
	s.byBody[body], s.texts = name, append(s.texts, fmt.Sprintf("%s%s AS (\n  %s\n)", remark(comment), name, indented(body, 2)))
	return name
}

// before returns the whole query that ends with a SELECT.
func (s *steps) before(last string) string {
	return "WITH\n" + strings.Join(s.texts, ",\n") + "\n" + last + "\n"
}

// oneLine makes a name from a definition safe to put in a comment.
func oneLine(name string) string {
	const mostLetters = 100
	words := strings.FieldsFunc(name, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	return fmt.Sprintf("%.*s", mostLetters, strings.Join(words, " "))
}

func remark(comment string) string {
	if comment = oneLine(comment); comment != "" {
		return "-- " + comment + "\n"
	}
	return ""
}

func indented(text string, spaces int) string {
	return strings.ReplaceAll(text, "\n", "\n"+strings.Repeat(" ", spaces))
}

// present leaves out the parts that are "".
func present(parts ...string) []string {
	return slices.DeleteFunc(slices.Clone(parts), func(part string) bool { return part == "" })
}

func selecting(columns ...string) string { return "SELECT " + strings.Join(present(columns...), ", ") }

// where returns "" if there is no test.
func where(tests ...string) string {
	if tests = present(tests...); len(tests) == 0 {
		return ""
	}
	return "WHERE " + indented(strings.Join(tests, "\nAND "), 2)
}

// joined puts an operator between some terms, each on a line of its own.
func joined(operator string, terms ...string) string {
	if len(terms) == 1 {
		return terms[0]
	}
	return "(" + indented(strings.Join(terms, "\n"+operator+" "), 2) + ")"
}

func plusDays(date string, days int64) string {
	switch {
	case days > 0:
		return fmt.Sprintf("%s + %d", date, days)
	case days < 0:
		return fmt.Sprintf("%s - %d", date, -days)
	}
	return date
}

func quoted(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func dateConstant(date string) string { return "DATE " + quoted(date) }

// function leaves out the arguments that are "", and the call too if only one is left.
func function(name string, arguments ...string) string {
	if arguments = present(arguments...); len(arguments) == 1 {
		return arguments[0]
	}
	return name + "(" + strings.Join(arguments, ", ") + ")"
}

// when returns a text if a condition holds, and otherwise "".
func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}
