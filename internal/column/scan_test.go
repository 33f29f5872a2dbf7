package column

// And passes the rows that pass every filter.
func And(filters ...*Filter) *Filter { return &Filter{Op: OpAnd, Children: filters} }

// Or passes the rows that pass any filter.
func Or(filters ...*Filter) *Filter { return &Filter{Op: OpOr, Children: filters} }

// Not passes the rows that fail filter.
func Not(filter *Filter) *Filter { return &Filter{Op: OpNot, Children: []*Filter{filter}} }
