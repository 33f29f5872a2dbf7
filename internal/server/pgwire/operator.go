package pgwire

import (
	"iter"
	"slices"

	"ration/internal/query/syntax"
)

// In PostgreSQL, any OPERATOR(x) binds as tightly as || does. So 2 OPERATOR(*) 3 + 1 is 8, and the bare operator would give 7.

var (
	arithmeticOperators = []string{"+", "-", "*", "/", "%", "^"}
	otherOperators      = []string{"||", "~", "~*", "!~", "!~*", "&", "|", "@>", "<@", "&&"}
	membershipWords     = []string{"like", "ilike", "similar", "in", "between"}
	openers, closers    = []string{"(", "[", "case"}, []string{")", "]", "end"}
	endsOfOperands      = []string{",", "and", "or", "select", "from", "where", "on", "by", "having", "as", "when", "then", "else"}
)

// regroups reports whether an operator could take other operands without the OPERATOR() around it. The parser then refuses it.
func regroups(operator syntax.Token, before, after tokens) bool {
	if slices.ContainsFunc(otherOperators, operator.Is) {
		return false
	}
	rivals := slices.Concat(otherOperators, membershipWords)
	if slices.ContainsFunc(arithmeticOperators, operator.Is) {
		rivals = slices.Concat(otherOperators, arithmeticOperators)
	}
	return meets(slices.Backward(before), closers, openers, rivals) || meets(slices.All(after), openers, closers, append(rivals, "operator"))
}

// meets reports whether one of some tokens stands outside parentheses in the operands that lie in one direction. It gives up on very long ones.
func meets(side iter.Seq2[int, syntax.Token], opening, closing, sought []string) bool {
	const mostTokens = 1000
	depth, count := 0, 0
	for _, token := range side {
		switch count++; {
		case count > mostTokens || depth == 0 && slices.ContainsFunc(sought, token.Is):
			return true
		case slices.ContainsFunc(opening, token.Is):
			depth++
		case depth == 0 && (slices.ContainsFunc(closing, token.Is) || slices.ContainsFunc(endsOfOperands, token.Is)):
			return false
		case slices.ContainsFunc(closing, token.Is):
			depth--
		}
	}
	return false
}
