package pipeline

import (
	"context"
	"errors"
	"net/http"

	"github.com/klauspost/compress/zstd"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/store/answerstore"
)

// An answer above leastPackedBytes is compressed. A job's record keeps it if it then fits mostDerivedBytes, with the names of its purchases.
const leastPackedBytes, mostDerivedBytes = 4 << 10, 256 << 10

// answerPacker cannot fail with these options.
var answerPacker, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(mostDerivedBytes))

var (
	errFreeNotInVault = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable,
		"The job is free, but its answer is large, and can be given only once the vault has it. Retry with the same ID.")
	errFreeNotStored = apitypes.Errorf(http.StatusServiceUnavailable, "answer_unavailable",
		"The job is free, but its answer is large, and too few nodes can store it just now. Retry with the same ID.")
)

// A freeAnswer has been worked out from released ones, and its job has yet to be decided. One that is too large for the
// job's record has no seed to compute it again from, so it must be stored before that. See journal/large-free-answers.md.
type freeAnswer struct {
	derived *client.Derived
	// large is the answer, if derived does not hold it.
	large []byte
	// sourceMillis is the time of the newest charge that the answer rests on.
	sourceMillis int64
	// isPrivate says that analysts must not share a key, since a quick write would tell one what another has asked.
	isPrivate bool
}

// newFreeAnswer puts an answer in derived, if it fits.
func newFreeAnswer(dataset *catalog.Dataset, derived *client.Derived, answer []byte, sourceMillis int64) *freeAnswer {
	kept, isPacked := answer, len(answer) > leastPackedBytes
	if isPacked {
		kept = answerPacker.EncodeAll(answer, nil)
	}
	if len(kept)+len(derived.Purchases) > mostDerivedBytes {
		return &freeAnswer{derived, answer, sourceMillis, !sharesPlans(dataset)}
	}
	derived.Answer, derived.Compressed = kept, isPacked
	return &freeAnswer{derived: derived}
}

func (f *freeAnswer) isLarge() bool { return f != nil && f.large != nil }

// addTo gives a request the answer, if there is one. It first stores a large one, which counts against the analyst whatever becomes of the job.
func (f *freeAnswer) addTo(ctx context.Context, request *client.Request, node *Config) error {
	if f == nil {
		return nil
	}
	if f.isLarge() {
		analyst, millis := uint32(request.Claim.Analyst), f.sourceMillis
		if f.isPrivate {
			millis += int64(analyst)
		}
		ctx = admission.For(ctx, analyst)
		kept, err := node.Answers.PutVaultFirst(ctx, millis, f.large)
		switch {
		case errors.Is(err, answerstore.ErrNotInVault):
			return errFreeNotInVault
		case errors.Is(err, answerstore.ErrUnavailable):
			return errFreeNotStored
		case err != nil:
			return err
		}
		node.Admission.Stored(ctx, kept.Bytes)
		storedAs(kept, len(f.large)).StandIn(f.derived)
	}
	request.Derived = f.derived
	return nil
}
