package circuit

import "testing"

// A network sorts all inputs if it sorts all inputs of zeros and ones.
func TestNetworksSortZerosAndOnes(t *testing.T) {
	for rows := 1; rows <= 13; rows++ {
		shapes := []networkShape{{rows: rows}}
		for i := 1; i < rows; i++ {
			shapes = append(shapes, networkShape{rows: rows, split: i}, networkShape{rows: rows, reach: i})
		}
		for _, shape := range shapes {
			pairs := newNetwork(shape).pairs()
			for input := range 1 << rows {
				if !shape.admits(input) {
					continue
				}
				x := input
				for _, p := range pairs {
					if x>>p[0]&1 > x>>p[1]&1 {
						x ^= 1<<p[0] | 1<<p[1]
					}
				}
				if !ascends(x, 0, rows) {
					t.Fatalf("%+v turns %b into %b", shape, input, x)
				}
			}
		}
	}
}

func ascends(x, from, to int) bool {
	for i := from + 1; i < to; i++ {
		if x>>(i-1)&1 > x>>i&1 {
			return false
		}
	}
	return true
}

func (s networkShape) admits(x int) bool {
	if s.split > 0 {
		return ascends(x, 0, s.split) && ascends(x, s.split, s.rows)
	}
	zeros := 0
	for i := range s.rows {
		zeros += 1 - x>>i&1
	}
	for i := range s.rows {
		if s.reach > 0 && (x>>i&1 == 1 && i < zeros-s.reach || x>>i&1 == 0 && i >= zeros+s.reach) {
			return false
		}
	}
	return true
}
