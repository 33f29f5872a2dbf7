package inject

import (
	"math/rand/v2"
	"sync"
)

// dice is the source of a storm's choices. Faults run side by side, so one seed gives the
// same faults only for as long as their timing lets them draw in the same order.
var dice = struct {
	sync.Mutex
	*rand.Rand
}{Rand: rand.New(rand.NewPCG(0, 0))}

func seedDice(seed uint64) {
	dice.Lock()
	defer dice.Unlock()
	dice.Rand = rand.New(rand.NewPCG(seed, 0))
}

// below is rand.N, from dice.
func below[N ~int | ~int64](n N) N {
	dice.Lock()
	defer dice.Unlock()
	return N(dice.Int64N(int64(n)))
}
