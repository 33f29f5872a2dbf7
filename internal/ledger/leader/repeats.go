package leader

import (
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// numberComputation replies with a number that no other computation of the job has had, or will have.
func (f *finisher) numberComputation(from caller, job *pb.JobKey) {
	if e := f.leaseOf(job.Key()); e != nil && e.hasFirstNumber {
		e.hasFirstNumber = false
		f.mail.post(from, &pb.Reply{})
		return
	}
	f.proposals.propose(&pb.Command{Kind: &pb.Command_NumberComputation{NumberComputation: job}}, func(r state.Result) {
		f.gate.reply(from, &pb.Reply{Next: r.Number})
	})
}
