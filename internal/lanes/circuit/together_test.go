package circuit_test

import (
	"testing"

	"ration/internal/lanes/circuit"
)

func TestCircuitsShareTheirScratchAndOnlyTheirEqualTotals(t *testing.T) {
	t.Parallel()
	histogram := func(total, rows int) *circuit.Circuit {
		b := circuit.NewBuilder()
		b.Histogram(total, circuit.Yes, b.Input(0, rows, 17), 100_000, b.Input(1, rows, 8))
		return b.Build()
	}
	tall := histogram(0, 30)
	bytes, gates := circuit.Together(tall)
	if bytes != tall.ScratchBytes || gates < 5*tall.Gates {
		t.Errorf("a circuit of %d bytes and %d gates takes %d bytes, and %d gates to finish", tall.ScratchBytes, tall.Gates, bytes, gates)
	}
	if sameBytes, sameGates := circuit.Together(histogram(0, 3), tall); sameBytes != bytes || sameGates != gates {
		t.Errorf("with one total, two circuits take %d bytes and %d gates, and the taller %d and %d", sameBytes, sameGates, bytes, gates)
	}
	if moreBytes, moreGates := circuit.Together(histogram(1, 3), tall); moreBytes < bytes*19/10 || moreGates != 2*gates {
		t.Errorf("with two totals, they take %d bytes and %d gates, and the taller %d and %d", moreBytes, moreGates, bytes, gates)
	}
}
