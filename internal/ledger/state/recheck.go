package state

import "ration/internal/ledger/internal/pb"

// A shard cannot read SQL, so a withdrawal ends each of its analyst's waiting jobs on the dataset, unless
// a node has first found that the job reads nothing which was withdrawn. See journal/access.md.

// Withdrawal returns the catalog version at which a waiting job's analyst last lost some of its dataset,
// if that alone would now end the job. Otherwise it returns 0. The waiter may be nil.
func (c *catalogCopy) Withdrawal(waiter *pb.Waiter) uint64 {
	if waiter == nil || !c.knowsMeanings() || !c.HasLostAccess(waiter.Claim, waiter.RevokedAt) || c.IsRetired(waiter.Claim) {
		return 0
	}
	revocation := c.revocations[waiter.Claim.Analyst]
	if revocation.Version > waiter.RevokedAt {
		return 0
	}
	return revocation.WithdrawnAt[waiter.Claim.Dataset]
}

// outlast lets a job that still waits keep its place after a withdrawal, unless another has come since.
func (s *Shard) outlast(key pb.Key, withdrawal uint64) []byte {
	if waiter := s.waiting.byKey[key]; s.Withdrawal(waiter) == withdrawal {
		record := s.Record(key)
		waiter.RevokedAt, record.Job.RevokedAt = withdrawal, withdrawal
		s.waiting.save(waiter)
		s.records.set(key, record.Append(nil))
	}
	return s.Stored(key)
}
