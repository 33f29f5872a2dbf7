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

// Each epoch of a shard has 2^epochNumberBits numbers of its own.
const epochNumberBits = 40

// NumbersAfter returns where a shard that has been restored so often starts to number its attempts, calls and arrivals.
// The groups before and after a restore may reach the same Raft term, and their numbers must differ.
func NumbersAfter(restores int) uint64 { return uint64(restores) << epochNumberBits }

// RestoresBefore returns how often a home had been restored when it gave an attempt its sequence number.
func RestoresBefore(sequence uint64) int { return int(sequence >> epochNumberBits) }
