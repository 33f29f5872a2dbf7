// Package ledger is one shard of the privacy ledger: its replicated state, and
// the protocol by which its leader commits jobs that span shards. It has no
// clock, goroutine, disk or network of its own, so a simulation can run it.
//
// The simple version has one shard. A job arrives with a candidate answer, and
// one log entry checks the budget, charges it and stores the answer, which is
// released from that entry and nowhere else. With many shards the job's home,
// the shard of its last day, still writes that entry, but only once every other
// shard of the job has logged a hold for it.
//
// The invariants:
//
//   - Every change to spend is made by a shard, from its own log, after its own
//     check. A leader and a scheduling pass only give advice.
//   - The first final state logged for a job is its state for good.
//   - An attempt commits only in an entry of its own term of its home. So its
//     leader can abort it by not proposing it, and any later leader knows its
//     outcome from the log.
//   - A hold ends only with its attempt's outcome, never by a timer.
//   - A shard remembers every outcome for ever, at two bits each. So a late or
//     repeated reservation holds nothing, and a shard that says it never held
//     an attempt is right.
package ledger
