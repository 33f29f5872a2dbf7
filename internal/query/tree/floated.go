package tree

import (
	"regexp"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

var floatedCode = regexp.MustCompile(`^-?[0-9]+\.0$`)

// floatedCodes returns some values as a set if all are texts such as 9201.0, as pandas writes a column of codes with a gap.
func floatedCodes(values []expr.Value) map[string]bool {
	codes := map[string]bool{}
	for _, value := range values {
		if !floatedCode.MatchString(value.Text()) {
			return nil
		}
		codes[value.Text()] = true
	}
	return codes
}

// refuseFloated refuses to look a category up among its own codes as floats, where no row can match.
// Loading takes a row's 9201.0 for the declared 9201, but a lookup's text stays as it is written.
func (b *binder) refuseFloated(x *index, sought *Expr) {
	c := ColumnOf(sought)
	if len(x.floated) == 0 || c == nil || c.Of.Op != Table || c.Role != Plain || c.Variable.Type != expr.Text {
		return
	}
	var code string
	for _, value := range c.Of.Table.Columns[c.Position-FirstDeclared].Values {
		if x.floated[value] {
			return
		} else if code == "" && x.floated[value+".0"] {
			code = value
		}
	}
	if code != "" && b.rules.Mends(expr.Sampler050) {
		syntax.Refuse(syntax.Unsupported, sought.Offset, "%s declares %s where the lookup has %[2]s.0, so no row would match: ask a steward to write the lookup's codes without .0", c.Name, code)
	}
}
