package leader

import (
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// numberComputation replies with a number that no other computation of the job has had, or will have.
func (l *leader) numberComputation(from caller, job *pb.JobKey) {
	if e := l.leaseOf(job.Key()); e != nil && e.hasFirstNumber {
		e.hasFirstNumber = false
		l.post(from, &pb.Reply{})
		return
	}
	l.propose(&pb.Command{Kind: &pb.Command_NumberComputation{NumberComputation: job}}, func(r state.Result) {
		l.reply(from, &pb.Reply{Next: r.Number})
	})
}
