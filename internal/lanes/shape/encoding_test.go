package shape

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"ration/internal/format"
)

func storedCounter() Counter {
	c := Start(seedOf(7), []byte("bucket"), 1, Census{1: 9}).Cut([]byte("half"), Census{1: 4, 9: 2000, Top: 1})
	for step := range 11 {
		c = c.Step(seedOf(step), []Rise{{None, Class(step)}})
	}
	return c
}

func TestCounterIsReadBack(t *testing.T) {
	data, err := storedCounter().AppendBinary(nil)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := ParseCounter(data); err != nil || !reflect.DeepEqual(got, storedCounter()) {
		t.Errorf("read %v, %v", got, err)
	}
	for size := range len(data) {
		if _, err := ParseCounter(data[:size]); !errors.Is(err, errDamaged) {
			t.Fatalf("the first %d bytes give %v", size, err)
		}
	}
	if _, err := ParseCounter(append(data, 0)); !errors.Is(err, errDamaged) {
		t.Errorf("a further byte gives %v", err)
	}
	data[0]++
	if _, err := ParseCounter(data); !errors.Is(err, format.ErrNewer) {
		t.Errorf("a later format gives %v", err)
	}
}

func TestRiseOfAnUnknownPatientIsNotStored(t *testing.T) {
	if _, err := storedCounter().Step(seedOf(1), []Rise{{20, 21}}).AppendBinary(nil); err == nil {
		t.Error("a census with a negative count was stored")
	}
}

// A release that drew other noise from a stored counter would release its counts a second time.
func TestFormatKeepsItsBytesAndItsNoise(t *testing.T) {
	data, _ := storedCounter().AppendBinary(nil)
	forPatient, _ := storedCounter().noisyCounts(healthLadder())
	forDay, _ := storedCounter().noisyCounts(smallLadders()[[2]bool{true, false}])
	const want = "31e0cede41d33aa9"
	if got := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(data, forPatient, forDay, rungs))); got != want {
		t.Errorf("the digest is %s, and format %d has %s", got, CounterFormat, want)
	}
}
