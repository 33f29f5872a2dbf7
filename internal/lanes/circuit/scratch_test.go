package circuit

import (
	"math/rand/v2"
	"testing"
)

func TestBuffersThatLiveTogetherShareNoVector(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	for range 40 {
		buffers, scale := make([]buffer, 1+r.IntN(2*mostRepacked)), r.IntN(22)
		for i := range buffers {
			first := r.Int32N(300)
			buffers[i] = buffer{vectors: 1 + r.IntN(1<<r.IntN(1+scale)), first: first, last: first + r.Int32N(1<<r.IntN(8))}
		}
		size := layOut(buffers)
		for i, a := range buffers {
			if a.offset < 0 || a.offset+a.vectors > size {
				t.Fatalf("%+v is outside %d vectors", a, size)
			}
			for _, b := range buffers[:i] {
				if a.first <= b.last && b.first <= a.last && a.offset < b.offset+b.vectors && b.offset < a.offset+a.vectors {
					t.Fatalf("%+v overlaps %+v", a, b)
				}
			}
		}
	}
}

func TestASmallBufferDoesNotSplitTheRoomOfLargeOnes(t *testing.T) {
	const large = leastRepacked
	buffers := []buffer{{vectors: large, first: 1, last: 2}, {vectors: 1, first: 2, last: 4}, {vectors: 2 * large, first: 3, last: 4}}
	if size := layOut(buffers); size != 2*large+1 {
		t.Errorf("the buffers take %d vectors, and %d would do", size, 2*large+1)
	}
}
