package expr

import (
	"math/rand/v2"
	"testing"

	"ration/internal/query/syntax"
)

func TestBoundsHoldEveryValue(t *testing.T) {
	statement, err := syntax.Parse(`SELECT a + b, a * b - a, a / b, a / (b + 0.5), a % b, ABS(a) ^ b, SQRT(a), ROUND(a / 3.0, 1), GREATEST(a, b), COALESCE(a, b),
		NULLIF(a, 2), a IN (1, 3, NULL), a = b, a < b OR a IS NULL, NOT (a > 0 AND b > 0), CASE WHEN a > 1 THEN b WHEN b > 1 THEN a END, a::text < '3' FROM t`)
	if err != nil {
		t.Fatal(err)
	}
	binder := Binder{Rules: &Rules{Sampler: Sampler040}, Steps: new(1000), Resolve: func(e *syntax.Expr) *Node {
		if e.Kind != syntax.Column {
			return nil
		}
		return NewVariable(int(e.Text[0]-'a'), Integer, 0, e.Offset)
	}}
	random := rand.New(rand.NewPCG(3, 3))
	for i, item := range statement.Items {
		n := binder.Bind(item.Expr)
		for range 5000 {
			values, ranges := make([]Value, 2), make([]Range, 2)
			for v := range values {
				point := random.Int64N(11) - 5
				values[v], ranges[v] = Whole(point), Between(Whole(point-random.Int64N(3)), Whole(point+random.Int64N(3)))
				if ranges[v].HasNull = random.IntN(4) == 0; ranges[v].HasNull && random.IntN(2) == 0 {
					values[v] = Null
				}
			}
			if bound := n.Bound(ranges); bound.Union(Only(n.Eval(values))) != bound {
				t.Fatalf("item %d: %+v at %+v is outside %+v", i+1, n.Eval(values), values, bound)
			}
		}
	}
}
