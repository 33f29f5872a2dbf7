package privacy

import "testing"

func TestWordsAreNeverRepeated(t *testing.T) {
	// Two of 10,000 random words are equal once in 3.7e11 runs.
	seen, random := map[uint64]bool{}, new(source)
	for range 10_000 {
		seen[random.word()] = true
	}
	if len(seen) != 10_000 {
		t.Errorf("only %d words were distinct", len(seen))
	}
}

func TestGeometricRunsAcrossWords(t *testing.T) {
	random := &source{left: 16}
	random.buffer[0] = 1 << 3
	if got := random.geometric(); got != 67 {
		t.Errorf("67 zero bits gave %d", got)
	}
}
