package leader

import "ration/internal/ledger"

// Questions that read answers can each take seconds, so they have a queue of their own, and hold up no planning.
const (
	planningWorkers, planningBatch = 2, 256
	readingWorkers                 = 8
	// queuedQuestions is how many may wait before a queue is full.
	queuedQuestions = 64
)

// questionQueue has a leader's node answer Questions, off the leader's loop.
type questionQueue struct {
	env      Env
	finished chan<- func()
	// idle counts the workers that are free. It is 0 if any question is queued.
	idle int
	// batch is the most questions that a worker takes at once.
	batch  int
	queued []askedQuestion
}

type askedQuestion struct {
	*Question
	isQueued *bool
	then     func(ledger.Finding)
}

// isFull is advice: ask takes any number.
func (q *questionQueue) isFull() bool { return len(q.queued) >= max(queuedQuestions, q.batch) }

// ask later calls then on the leader's loop. It keeps isQueued true until a worker has taken the question.
func (q *questionQueue) ask(question *Question, isQueued *bool, then func(ledger.Finding)) {
	q.queued, *isQueued = append(q.queued, askedQuestion{question, isQueued, then}), true
	q.work()
}

func (q *questionQueue) work() {
	if q.idle == 0 || len(q.queued) == 0 {
		return
	}
	taken := q.queued[:min(q.batch, len(q.queued))]
	q.idle, q.queued = q.idle-1, q.queued[len(taken):]
	for _, asked := range taken {
		*asked.isQueued = false
	}
	q.env.Go(func() {
		findings := make([]ledger.Finding, len(taken))
		for i, asked := range taken {
			findings[i] = q.env.Check(asked.Question)
		}
		q.finished <- func() {
			q.idle++
			q.work()
			for i, asked := range taken {
				asked.then(findings[i])
			}
			clear(taken)
		}
		q.env.Wake(0)
	})
}
