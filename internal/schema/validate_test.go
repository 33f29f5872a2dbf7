package schema

import (
	"testing"

	"ration/internal/privacy"
)

func TestValidateChecksTheSendersCap(t *testing.T) {
	s, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	for _, epsilon := range []float64{0.01, 0.3, 1, 3, 10, 1000, 1e6} {
		for _, delta := range []float64{1e-30, 1e-7, 0.01, 0.5} {
			if s.Cap, err = privacy.EpsilonCap(epsilon, delta); err != nil || s.Validate() != nil {
				t.Errorf("(%v, %v) is refused: %v, %v", epsilon, delta, err, s.Validate())
			}
		}
	}
	honest, _ := privacy.EpsilonCap(10, 1e-7)
	for name, alter := range map[string]func(*privacy.Cap){
		"a higher rho":  func(c *privacy.Cap) { c.Rho += c.Rho / 1000 },
		"another order": func(c *privacy.Cap) { c.Order = 1.5 },
		"no order":      func(c *privacy.Cap) { c.Order = 0 },
		"no rho":        func(c *privacy.Cap) { *c = privacy.Cap{} },
	} {
		s.Cap = honest
		if alter(&s.Cap); s.Validate() == nil {
			t.Errorf("a cap with %s is accepted", name)
		}
	}
}
