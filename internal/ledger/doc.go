// Package ledger has the values that the privacy ledger shares with its readers. Under it,
// package state is what a shard replicates, leader commits jobs that span shards, and client
// is the door for everybody else. None has a clock, disk or network of its own, so a
// simulation can run them.
//
// The simple version has one shard. A job arrives as a bare request, and one log
// entry checks the cap, charges it, and pins a version of the data and a secret
// seed. Only then can a node draw the noise. The answer is stored elsewhere, and
// a later entry trades the seed for its key. With many shards the job's home,
// the shard of its last day, still writes those entries, but it charges only
// once every other shard of the job has logged a hold.
//
// The invariants:
//
//   - Every change to spend is made by a shard, from its own log, after its own
//     check of the cap and the analyst's limit. Fairness is the leader's choice of
//     what to propose, so no policy can change what a log means.
//   - Nothing that the ledger decides or says depends on a row.
//   - A seed belongs to one charge, one plan and one content of the data. It leaves
//     the leader only once that charge is committed, and for one node at a time.
//   - The first final state logged for a job is its state for good, unless a steward
//     abandons a charge whose data is lost.
//   - An attempt commits only in an entry of its own term of its home. So its
//     leader can abort it by not proposing it, and any later leader knows its
//     outcome from the log.
//   - A hold ends only with its attempt's outcome, never by a timer.
//   - A shard remembers every outcome for ever, at two bits each. So a late or
//     repeated reservation holds nothing, and a shard that says it never held
//     an attempt is right.
package ledger
