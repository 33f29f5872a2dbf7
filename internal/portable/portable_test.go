package portable

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestFunctionsAgreeWithPackageMath(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	check := func(name string, x, got, want, units float64) {
		if math.Abs(got-want) > units*0x1p-52*math.Abs(want) {
			t.Fatalf("%s of %v is %v, want %v", name, x, got, want)
		}
	}
	for range 100_000 {
		x := math.Ldexp(random.Float64()*2-1, random.IntN(40)-30)
		positive := math.Ldexp(1+random.Float64(), random.IntN(200)-100)
		check("Exp", x, Exp(x), math.Exp(x), 2)
		check("Expm1", x, Expm1(x), math.Expm1(x), 5)
		check("Log", positive, Log(positive), math.Log(positive), 2)
		check("Log", 1+math.Abs(x), Log(1+math.Abs(x)), math.Log(1+math.Abs(x)), 2)
		check("Pow", positive, Pow(positive, x/100), math.Pow(positive, x/100), 200)
		check("Hypot", x, Hypot(x, positive), math.Hypot(x, positive), 2)
	}
}

func TestExactAndSpecialValues(t *testing.T) {
	infinity := math.Inf(1)
	for i, pair := range [][2]float64{
		{Exp(0), 1}, {Exp(1e9), infinity}, {Exp(-infinity), 0}, {Log(1), 0}, {Log(0), -infinity}, {Log(infinity), infinity},
		{Pow(9, 0.5), 3}, {Pow(-2, 3), -8}, {Pow(0, 1.5), 0}, {Pow(1, 0.3), 1},
	} {
		if pair[0] != pair[1] {
			t.Errorf("case %d is %v, want %v", i, pair[0], pair[1])
		}
	}
	if !math.IsNaN(Log(-1)) || !math.IsNaN(Pow(-1, 0.3)) || !math.IsNaN(Exp(math.NaN())) {
		t.Error("a value that does not exist is a number")
	}
}
