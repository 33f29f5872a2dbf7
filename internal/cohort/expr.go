package cohort

// Kind says what an Expr computes.
type Kind uint8

// The kinds of expression. A test yields 1, 0 or Null, and any value but 0 and Null counts as true.
// The result is Null if an argument is, unless the comment says otherwise.
const (
	Constant Kind = iota // Value, which may be Null
	Field                // the row's column at position Value
	Add
	Subtract
	Multiply
	Divide      // rounds towards zero. Dividing by 0 gives Null, as for the next two.
	FloorDivide // rounds down
	Remainder   // of Divide
	Equal
	NotEqual
	Less
	AtMost
	Same       // IS NOT DISTINCT FROM; never Null
	IsNull     // never Null
	Not        // of one test
	And        // of one or more tests, in SQL's three-valued logic
	Or         // likewise
	Case       // Args are a test and a value, any number of times, and last the value if no test is true
	Coalesce   // the first of Args that is not Null
	Least      // of the Args that are not Null
	Greatest   // likewise
	In         // whether the argument lies in one of Spans
	Map        // the Value of the span that the argument lies in, or Null
	MonthOf    // the month of a day.Day, counting from 0 for January 1970
	FirstDayOf // the day.Day on which such a month starts
	kinds
)

// Expr computes an integer or Null from one row. Check works out the range of every expression, and refuses
// a program in which one could pass MaxValue. So no row can cause an overflow.
type Expr struct {
	Kind  Kind
	Args  []*Expr
	Value int64
	Spans []Span // ascending and disjoint
}

// MaxValue bounds the magnitude of every value.
const MaxValue = 1 << 60

// Span holds the integers from First to Last, both included. Only Map uses its Value, which may be Null.
type Span struct {
	First, Last, Value int64
}

// Number returns a constant.
func Number(value int64) *Expr { return &Expr{Kind: Constant, Value: value} }

// At returns the row's column at a position, counting from 0.
func At(position int) *Expr { return &Expr{Kind: Field, Value: int64(position)} }

// Apply returns an expression of any kind that has only arguments, such as Apply(Add, At(0), Number(30)).
func Apply(kind Kind, args ...*Expr) *Expr { return &Expr{Kind: kind, Args: args} }
