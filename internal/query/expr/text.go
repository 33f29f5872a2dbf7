package expr

import (
	"regexp"
	grammar "regexp/syntax"
	"strconv"
	"strings"
	"unicode/utf8"

	"ration/internal/query/syntax"
)

var (
	startsWith = &Function{apply: func(a, b Value) Value { return Bool(strings.HasPrefix(a.text, b.text)) }}
	trimmed    = unary(func(v Value) Value { return String(strings.Trim(v.text, " ")) }, nil)
	position   = &Function{apply: func(a, b Value) Value {
		before, _, found := strings.Cut(a.text, b.text)
		return pick(found, Whole(int64(utf8.RuneCountInString(before)+1)), Whole(0))
	}}
)

func ofTexts(f *Function, t Type) func([]*Node) *Node {
	return func(args []*Node) *Node {
		for i := range args {
			args[i] = Coerce(args[i], Text)
		}
		return apply(f, t, args...)
	}
}

func splitPart(args []*Node) *Node {
	separator, number := pattern(args[1]).Value.text, Coerce(args[2], Integer)
	if separator == "" || number.Op != Constant || number.Value.IsNull() || number.Value.Int() < 1 {
		syntax.Refuse(syntax.Unsupported, args[1].Offset, "split_part needs a constant separator and a positive constant, as in split_part(diagnosis, '.', 1)")
	}
	f := unary(func(v Value) Value {
		part, rest, more := strings.Cut(v.text, separator)
		for skipped := int64(1); skipped < number.Value.Int() && (more || part != ""); skipped++ {
			part, rest, more = strings.Cut(rest, separator)
		}
		return String(part)
	}, nil)
	f.name = string(number.Value.Append([]byte("split_part"))) + separator
	return apply(f, Text, Coerce(args[0], Text))
}

// replace never lengthens a text, so that the text's width still bounds the result.
func replace(args []*Node) *Node {
	from, to := pattern(args[1]).Value, pattern(args[2]).Value
	if from.text == "" || to.IsNull() || len(to.text) > len(from.text) || TextWidth(to.text) > TextWidth(from.text) {
		syntax.Refuse(syntax.Unsupported, args[1].Offset, "replace cannot lengthen a text: give it constants as in replace(diagnosis, '.', ''), or use CASE")
	}
	f := unary(func(v Value) Value { return String(strings.ReplaceAll(v.text, from.text, to.text)) }, nil)
	f.name = "replace" + strconv.Quote(from.text) + to.text
	return apply(f, Text, Coerce(args[0], Text))
}

func likeEscape(args []*Node) *Node {
	return NewConstant(WithBackslashes(pattern(args[0]).Value, pattern(args[1]).Value, args[1].Offset), Text, args[0].Offset)
}

// WithBackslashes rewrites a pattern of LIKE that has an ESCAPE, as one whose escape is the backslash.
func WithBackslashes(written, escape Value, offset int) Value {
	if written.IsNull() || escape.IsNull() {
		return Null
	} else if utf8.RuneCountInString(escape.text) > 1 {
		syntax.Refuse(syntax.WrongType, offset, "ESCAPE takes one character, or '' for none")
	}
	var plain strings.Builder
	isEscaped := false
	for _, c := range written.text {
		if !isEscaped && string(c) == escape.text {
			isEscaped = true
			continue
		}
		if c == '\\' || isEscaped && (c == '%' || c == '_') {
			plain.WriteByte('\\')
		}
		plain.WriteRune(c)
		isEscaped = false
	}
	if isEscaped {
		syntax.Refuse(syntax.WrongType, offset, "a pattern cannot end with its escape character: write that twice")
	}
	return String(plain.String())
}

// commonPattern matches only regular expressions that mean the same to Go and to PostgreSQL.
var commonPattern = regexp.MustCompile(`^(?:[(|^$]|(?:[\w .,/:)-]|\\[-.+*?()|d]|\[\^?[\w .,-]+\])(?:[*+?]|\{\d(?:,\d?)?\})?)*$`)

// matchesPattern binds ~, or with ignoreCase ~*.
func matchesPattern(text, written *Node, ignoreCase bool) *Node {
	const mostInstructions = 1000
	text, source := Coerce(text, Text), pattern(written).Value.text
	if written.Value.IsNull() || !commonPattern.MatchString(source) || strings.Count(source, "){") > 1 {
		source = "("
	}
	if source = "(?s)" + source; ignoreCase {
		source = "(?i)" + source
	}
	instructions := mostInstructions
	if parsed, err := grammar.Parse(source, grammar.Perl); err == nil {
		if program, err := grammar.Compile(parsed.Simplify()); err == nil {
			instructions = len(program.Inst)
		}
	}
	if instructions >= mostInstructions {
		syntax.Refuse(syntax.Unsupported, written.Offset, `a regular expression can have letters, digits, \. \d [a-z] . * + ? {1,3} ( | ) ^ and $: write it with those, or use LIKE`)
	}
	compiled := regexp.MustCompile(source)
	f := unary(func(v Value) Value { return Bool(compiled.MatchString(v.text)) }, nil)
	f.name, f.steps = source, 1+instructions*text.Width/(4*bytesPerStep)
	n := apply(f, Boolean, text)
	n.folding += 300 + 10*instructions // for compiling it
	return n
}
