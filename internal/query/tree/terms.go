package tree

// Terms returns the whole expressions of the aggregate and of the relations under it. Some may be nil.
func (a *Aggregate) Terms() []*Expr {
	terms := append([]*Expr{a.Select.Where, a.Select.Having}, a.Select.GroupBy...)
	for _, item := range a.Select.Items {
		terms = append(terms, item.Expr)
	}
	for _, order := range a.Select.OrderBy {
		terms = append(terms, order.Expr)
	}
	for field := range a.Input.expressionFields() {
		terms = append(terms, *field)
	}
	return terms
}
