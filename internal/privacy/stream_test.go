package privacy

import "testing"

func TestWordsAreNeverRepeated(t *testing.T) {
	// Two of 10,000 random words are equal once in 3.7e11 runs.
	seen, random := map[uint64]bool{}, NewStream(NewSeed())
	for range 10_000 {
		seen[random.word()] = true
	}
	if len(seen) != 10_000 {
		t.Errorf("only %d words were distinct", len(seen))
	}
}

func TestGeometricRunsAcrossWords(t *testing.T) {
	random := &Stream{left: 16}
	random.buffer[len(random.buffer)-8] = 1 << 3
	if got := random.geometric(); got != 67 {
		t.Errorf("67 zero bits gave %d", got)
	}
}

// The first block of AES-256 under a key of zeros is dc95c078a2408989 ad48a21492842087.
func TestASeedGivesItsKeyStream(t *testing.T) {
	random := NewStream(Seed{})
	if first, second := random.word(), random.word(); first != 0x898940a278c095dc || second != 0x8720849214a248ad {
		t.Errorf("the first words are %x and %x", first, second)
	}
}
