package ledger

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

// WriteOff is what a restore would do to one day's balance.
type WriteOff struct {
	Dataset uint32
	Day     day.Day
	// Spent is what the shipped charges come to, and Lost is what the restore would add to that.
	Cap, Spent, Lost privacy.Rho
}

// termBits leaves room above a Raft term for a count of restores, within the 53 bits that JSON keeps exact.
const termBits = 40

// TermAfter returns a Raft term as attempts and charges name it, at a home that has been restored so often.
// The groups before and after a restore may reach the same Raft term, and their attempts must differ.
func TermAfter(restores int, raftTerm uint64) uint64 { return uint64(restores)<<termBits + raftTerm }

// RestoresBefore is the inverse of TermAfter.
func RestoresBefore(term uint64) int { return int(term >> termBits) }
