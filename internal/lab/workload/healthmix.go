package workload

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
)

// healthMix is the standard mix on the health dataset's visits, which have other columns.
func healthMix(o Options) (Header, iter.Seq[Job]) {
	o.Blocks = cmp.Or(o.Blocks, healthDays)
	header, jobs := speed{query: healthQuery}.generate(o)
	header.Dataset = "health"
	return header, jobs
}

// healthQuery has the shapes of standardQuery. Its count by diagnosis has about as many groups as there, 518 of the 74,000.
// Without its subquery, the answer would list all the others too.
func healthQuery(random *rand.Rand) string {
	switch random.IntN(4) {
	case 0:
		return filteredCount(random)
	case 1:
		return countByRegion(random)
	case 2:
		return fmt.Sprintf("SELECT visit_type, sex, AVG(cost) FROM visits WHERE age >= %d AND region < 'R%02d' GROUP BY visit_type, sex",
			1+random.IntN(70), 5+random.IntN(55))
	}
	chapter, first := 'A'+random.IntN(20), random.IntN(86)
	return fmt.Sprintf("SELECT diagnosis, COUNT(*) FROM (SELECT diagnosis FROM visits WHERE diagnosis >= '%c%02d' AND diagnosis < '%c%02d') v GROUP BY 1",
		chapter, first, chapter, first+14)
}
