package privacy

import (
	"math"
	"testing"
)

func mustCap(t testing.TB, epsilon, delta float64) Cap {
	limit, err := EpsilonCap(epsilon, delta)
	if err != nil {
		t.Fatal(err)
	}
	return limit
}

// The values agree with IBM's cdp2adp and Google's dp_accounting.
func TestCapsMatchPublishedAccountants(t *testing.T) {
	for _, want := range []struct{ epsilon, delta, rho, order float64 }{
		{1, 1e-6, 0.024355970, 21.985},
		{3, 1e-7, 0.157265387, 10.361},
		{10, 1e-7, 1.354061174, 4.291},
	} {
		got := mustCap(t, want.epsilon, want.delta)
		if math.Abs(got.Rho.Float64()-want.rho) > 1e-9 || math.Abs(got.Order-want.order) > 1e-3 {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestFullCapMeetsItsEpsilon(t *testing.T) {
	for _, epsilon := range []float64{0.001, 0.1, 1, 10, 1000, 1e6} {
		for _, delta := range []float64{1e-30, 1e-7, 0.01} {
			limit := mustCap(t, epsilon, delta)
			if got, gotDelta := limit.Guarantee(limit.Rho, 1); got > epsilon || got < 0.999*epsilon || gotDelta != delta {
				t.Errorf("a full cap of (%v, %v) gives (%v, %v)", epsilon, delta, got, gotDelta)
			}
		}
	}
}

func TestGuarantee(t *testing.T) {
	limit := Cap{Rho: 2 * One}
	if epsilon, delta := limit.Guarantee(1354061174000, 1); math.Abs(epsilon-10) > 1e-6 || delta != 1e-7 {
		t.Errorf("got (%v, %v), want (10, 1e-7)", epsilon, delta)
	}
	nineTenths, _ := limit.Guarantee(One/10, 9)
	if nineFold, _ := limit.Guarantee(9*One/10, 1); math.Abs(nineTenths-nineFold) > 1e-9 {
		t.Errorf("nine tenths give %v, want %v", nineTenths, nineFold)
	}
	if epsilon, _ := limit.Guarantee(0, 5); epsilon != 0 {
		t.Errorf("no spend gives %v", epsilon)
	}
}

func TestBadCapsAreRefused(t *testing.T) {
	for _, bad := range [][2]float64{{0, 1e-7}, {-1, 1e-7}, {math.NaN(), 1e-7}, {2e6, 1e-7}, {1, 0}, {1, 1}, {1, math.NaN()}, {1e-9, 1e-30}} {
		if limit, err := EpsilonCap(bad[0], bad[1]); err == nil {
			t.Errorf("%v gave %+v", bad, limit)
		}
	}
	for _, bad := range []string{"0", "1e-13", "1000000.1", "-1", "NaN"} {
		if limit, err := RhoCap(bad); err == nil {
			t.Errorf("%v gave %+v", bad, limit)
		}
	}
	if limit, _ := RhoCap("0.3000000000009"); limit.Rho != 3*One/10 {
		t.Errorf("a cap was not rounded down: %v", limit.Rho)
	}
}

func TestPureCost(t *testing.T) {
	if got := 8 * (Cap{Order: 8}).pureCost(0.5); math.Abs(got-0.4323537068) > 1e-10 {
		t.Errorf("divergence at order 8 and epsilon 0.5 is %v", got)
	}
	for _, order := range []float64{1.01, 4.291, 64} {
		for epsilon := 0.05; epsilon < 10; epsilon *= 1.3 {
			limit := Cap{Order: order}
			want := math.Log((math.Exp(order*epsilon)+math.Exp((1-order)*epsilon))/(1+math.Exp(epsilon))) / (order - 1) / order
			if got := limit.pureCost(epsilon); math.Abs(got/want-1) > 1e-9 || limit.pureCost(3*epsilon) > 9*got || limit.pureCost(3*epsilon) < 3*got {
				t.Errorf("order %v, epsilon %v: got %v, want %v", order, epsilon, got, want)
			}
		}
	}
}
