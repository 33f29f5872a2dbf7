package pipeline

import (
	"context"
	"crypto/sha256"
	"net/http"
	"time"

	"github.com/klauspost/compress/zstd"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/catalog"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
	"ration/internal/server/answerstore"
)

// leastAnswerWait is how long a request waits for an answer that is paid for,
// even if it offered to wait less. Clients give a node 10 s.
const leastAnswerWait = 8 * time.Second

const (
	// readCopies counts a stored answer as it is fetched, and unpacked.
	readCopies = 2
	// format1Growth is the same for an answer that has been fetched, by its compressed size.
	format1Growth = 16
)

var (
	errFinishing = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeFinishing,
		"The job is paid for, and its answer is not ready yet. Retry with the same ID, which costs nothing more.")
	errNoAnswer = apitypes.Errorf(http.StatusServiceUnavailable, "answer_unavailable",
		"The job is answered, but no copy of its answer can be reached from this node. Retry with the same ID, which costs nothing more.")
)

// format1Answers reads the answers that are compressed in ledger records of
// format 1. It cannot fail with these options.
var format1Answers, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))

// answerOf returns the answer of a job that is answered or reused, from wherever it is now.
func (s *Service) answerOf(ctx context.Context, stored *storedJob, until time.Time) (answer, error) {
	release := stored.paid.Release
	switch {
	case release.Seed != nil:
		return s.awaitComputation(ctx, stored, until)
	case release.AnswerSha256 != nil:
		if err := s.Admission.Reserve(ctx, readCopies*int64(release.AnswerBytes)); err != nil {
			return answer{}, err
		}
		key := answerstore.Key{Millis: release.ChargedMillis, SHA256: [sha256.Size]byte(release.AnswerSha256)}
		json, err := s.Answers.Get(ctx, key)
		if err != nil {
			return answer{}, errNoAnswer
		}
		return answer{json, key.SHA256}, nil
	}
	if err := s.Admission.Reserve(ctx, format1Growth*int64(len(release.Answer))); err != nil {
		return answer{}, err
	}
	if release.Compressed {
		json, err := format1Answers.DecodeAll(release.Answer, nil)
		return answer{json, sha256.Sum256(json)}, err
	}
	return answer{release.Answer, sha256.Sum256(release.Answer)}, nil
}

func (s *Service) awaitComputation(ctx context.Context, stored *storedJob, until time.Time) (answer, error) {
	c := stored.computation
	if c == nil {
		c = s.computeInBackground(stored.paid)
	}
	timer := time.NewTimer(max(time.Until(until), leastAnswerWait))
	defer timer.Stop()
	select {
	case <-c.done:
		if c.err == nil && stored.computation == nil {
			return c.answer, s.Admission.Reserve(ctx, int64(len(c.json))) // for this request's reply
		}
		if c.err == nil {
			return c.answer, nil
		}
	case <-timer.C:
	case <-ctx.Done():
	}
	return answer{}, errFinishing
}

// receiptFor signs for an answer. Every byte follows from the committed records,
// so retries through any node are identical. That includes the key, which is the one
// that was in force at the home when the job ended.
func (s *Service) receiptFor(
	ctx context.Context, user *catalog.User, dataset *catalog.Dataset, stored *storedJob, given answer,
) ([]byte, error) {
	if s.Catalog.View().Version < stored.CatalogVersion {
		catchingUp, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		if s.Catalog.Await(catchingUp, stored.CatalogVersion) != nil {
			return nil, errFinishing
		}
	}
	paid := stored.paid
	release := receipt.Release{
		AnswerSHA256: given.sha256, Dataset: dataset.Schema.Name, Days: ledger.ClaimOf(paid.Job.Claim).Days,
		Cost: privacy.Rho(paid.Job.Claim.Cost), DataVersion: paid.Release.DataVersion, Noise: paid.Job.Noise, Nonce: paid.Release.Nonce,
		CatalogVersion: paid.CatalogVersion,
	}
	if release.Nonce == nil { // format 1
		release.Cost, release.DataVersion, release.Noise = privacy.Rho(paid.Release.Cost), paid.Job.DataVersion, paid.Release.Noise
	}
	signed := receipt.Receipt{Analyst: user.Name, Job: stored.Job.Id, Release: release, Request: stored.Job.Request}
	if stored.State == pb.State_STATE_ANSWERED {
		signed.Charge = &receipt.Charge{Chain: stored.Head.Chain, Charges: stored.Head.Charges, Shard: s.homeOf(stored.Job)}
	}
	const otherFieldsBytes = 768
	buffer := make([]byte, 0, len(signed.Request)+len(release.Noise)+otherFieldsBytes)
	return signed.AppendSigned(buffer, s.Catalog.ReceiptKey(stored.CatalogVersion)), nil
}
