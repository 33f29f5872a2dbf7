package shipping

import "errors"

// An Epoch names one life of a Raft group. Each restore starts another. Its top bits count the
// restores, so a later epoch is greater. The rest are random, so two rival restores differ.
type Epoch uint64

// FirstEpoch is that of a group which has never been restored.
const FirstEpoch Epoch = 0

const (
	epochRandomBits = 52
	// MaxRestores is how often one group can be restored.
	MaxRestores = 1<<(64-epochRandomBits) - 1
)

// Restores counts the restores that led to the epoch.
func (e Epoch) Restores() int { return int(e >> epochRandomBits) }

// Next returns an epoch that follows e.
func (e Epoch) Next(random uint64) (Epoch, error) {
	if e.Restores() == MaxRestores {
		return 0, errors.New("the group has been restored too often")
	}
	return Epoch(e.Restores()+1)<<epochRandomBits | Epoch(random%(1<<epochRandomBits)), nil
}
