package workload

import (
	"math/rand/v2"
)

// An intruder is one analyst who tries to take the others' budget. It returns what they ask
// beside one job of the others, who send jobsPerDay in all.
type intruder func(random *rand.Rand, jobsPerDay float64) []question

var intruders = map[string]intruder{"flood": flood, "split": split, "fill": fill}

const countWhere = "SELECT COUNT(*) FROM visits WHERE "

// flood sends as many jobs as all the others, each a dear one about some disease.
func flood(random *rand.Rand, _ float64) []question {
	return []question{{sql: countWhere + "sex = 'X' AND " + subject(random, 3), window: 7 + random.IntN(7), err: 50}}
}

// split cuts its demand into about 1,000 cheap jobs a day, each on one recent day.
func split(random *rand.Rand, jobsPerDay float64) []question {
	if random.Float64() > 1000/jobsPerDay {
		return nil
	}
	about := pick(random, []string{"true", pick(random, oneValueOfEach)})
	return []question{{sql: countWhere + about + " AND " + unrepeated(random), window: 1, lag: random.IntN(7), err: 300}}
}

// fill asks about one value of each column, about twice a day. It tries dear and cheap jobs, so
// that some are as large as the scheduler allows.
func fill(random *rand.Rand, jobsPerDay float64) (questions []question) {
	if random.Float64() > 2/jobsPerDay {
		return nil
	}
	for _, about := range oneValueOfEach {
		questions = append(questions, question{sql: countWhere + about + " AND " + unrepeated(random), window: 7, err: 25 << random.IntN(5)})
	}
	return questions
}

var oneValueOfEach = []string{
	"age = 40", "sex = 'X'", "region = 'R01'", "facility = 'F001'", "visit_type = 'wellness'", "diagnosis = 'A00'",
	"payer = 'other'", "length_of_stay = 9", "wait_minutes = 77", "cost = 100", "readmitted",
}

// unrepeated returns a condition that gives no slice, and keeps an earlier answer from being reused.
func unrepeated(random *rand.Rand) string {
	return "(" + subject(random, 0) + " OR " + subject(random, 3) + ")"
}
