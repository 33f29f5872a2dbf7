package column

import "testing"

func TestTheLargestNumberIsFoundAtAnyPosition(t *testing.T) {
	for length := range 12 {
		for position := range length {
			numbers := make([]uint32, length)
			if numbers[position] = 1 << 31; Largest(numbers) != 1<<31 {
				t.Errorf("it is missed at position %d of %d", position, length)
			}
		}
	}
}
