package pipeline

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"time"

	"github.com/klauspost/compress/zstd"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/store/answerstore"
)

// leastAnswerWait is how long a request waits for an answer that is paid for,
// even if it offered to wait less. The console gives a node 12 s.
const leastAnswerWait = 8 * time.Second

const (
	// readCopies counts a stored answer as it is fetched, and unpacked.
	readCopies = 2
	// inlineGrowth is the same for an answer that has been fetched, by its compressed size.
	inlineGrowth = 16
	// recoveryPause lies between two searches for an answer that has no copy.
	recoveryPause = 500 * time.Millisecond
)

var (
	errNoAnswer = apitypes.Errorf(http.StatusServiceUnavailable, "answer_unavailable",
		"The job is answered, but no copy of its answer can be reached from this node. Retry with the same ID, which costs nothing more.")
)

// inlineAnswers reads the answers that are compressed in ledger records.
// It cannot fail with these options.
var inlineAnswers, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))

// answerLimit is how long a request that may last until a time waits for an answer that is paid for.
func answerLimit(until time.Time) time.Duration { return max(time.Until(until), leastAnswerWait) }

// answerOf returns the answer of a job that is charged or reused, from wherever it is now.
func (s *Service) answerOf(ctx context.Context, stored job, until time.Time) (client.Answer, error) {
	draw, computation := stored.Draw, stored.computation
	if computation == nil && draw.Seed != nil {
		computation, _ = s.Ledger.Finisher.Finish(draw, s.executor.backgroundWork(draw))
	}
	switch {
	case draw.Elsewhere():
		return client.Answer{}, client.ErrFinishing
	case draw.Stored != nil:
		return s.readAnswer(ctx, *draw.Stored, until)
	case computation == nil:
		return s.inlineAnswer(ctx, stored.Job, until)
	}
	answer, err := computation.Wait(ctx, answerLimit(until))
	if err == nil && computation.Stored != nil {
		return s.readAnswer(ctx, *computation.Stored, until)
	}
	if err == nil && stored.computation == nil {
		err = s.Admission.Reserve(ctx, int64(len(answer.JSON))) // for this request's reply
	}
	return answer, err
}

// readAnswer fetches a stored answer. With a vault, one that has no copy may be being computed again,
// as after a restore, so it is waited for until the given time.
func (s *Service) readAnswer(ctx context.Context, stored client.StoredAnswer, until time.Time) (client.Answer, error) {
	if err := s.Admission.Reserve(ctx, readCopies*int64(stored.Bytes)); err != nil {
		return client.Answer{}, err
	}
	json, err := s.Answers.Get(ctx, keyOf(stored))
	for errors.Is(err, answerstore.ErrLost) && s.Catalog.View().Vault != nil && time.Until(until) > recoveryPause {
		time.Sleep(recoveryPause)
		json, err = s.Answers.Get(ctx, keyOf(stored))
	}
	if err != nil {
		return client.Answer{}, errNoAnswer
	}
	return client.Answer{JSON: json, SHA256: stored.SHA256}, nil
}

func (s *Service) inlineAnswer(ctx context.Context, stored *client.Job, until time.Time) (client.Answer, error) {
	json := stored.Draw.Inline
	err := s.Admission.Reserve(ctx, inlineGrowth*int64(len(json)))
	if err == nil && stored.Draw.Compressed {
		json, err = inlineAnswers.DecodeAll(json, nil)
	}
	if recipe, isRecipe := bytes.CutPrefix(json, []byte(recipeMark)); isRecipe && err == nil {
		return s.followRecipe(ctx, stored, recipe, until)
	}
	return client.Answer{JSON: json, SHA256: sha256.Sum256(json)}, err
}

// receiptFor signs for an answer. Every byte follows from the committed records,
// so retries through any node are identical. That includes the key, which is the one
// that was in force at the home when the job ended.
func (s *Service) receiptFor(
	ctx context.Context, user *catalog.User, dataset *catalog.Dataset, stored job, given client.Answer,
) ([]byte, error) {
	if s.planner.awaitCatalog(ctx, stored.CatalogVersion) != nil {
		return nil, client.ErrFinishing
	}
	described := describeDraw(stored.Job)
	described.AnswerSHA256, described.Dataset = given.SHA256, dataset.Schema.Name
	signed := receipt.Receipt{Analyst: user.Name, Job: stored.ID, Release: described, Request: stored.Text}
	if stored.State == client.Charged {
		signed.Charge = &receipt.Charge{Chain: stored.Head.Chain, Charges: stored.Head.Charges, Shard: s.Ledger.Home(stored.Claim.Days)}
	}
	const otherFieldsBytes = 896
	buffer := make([]byte, 0, len(signed.Request)+len(described.Noise)+len(described.Purchases)+otherFieldsBytes)
	return signed.AppendSigned(buffer, s.Catalog.ReceiptKey(stored.CatalogVersion)), nil
}

// describeDraw returns what a receipt says of a job's answer, but for its hash and its dataset.
func describeDraw(stored *client.Job) receipt.Release {
	paid := stored.Draw
	if paid.Purchases != nil {
		return receipt.Release{
			Days: stored.Claim.Days, DataVersion: paid.Data.Version, CatalogVersion: paid.CatalogVersion, Noise: []byte("[]"), Purchases: paid.Purchases,
		}
	}
	var whole []byte
	if paid.Whole != nil {
		whole = paid.Whole.SHA256[:]
	}
	return receipt.Release{
		WholeSHA256: whole, Days: paid.Request.Claim.Days, Cost: paid.Request.Claim.Cost, Sliced: paid.Request.Claim.Sliced, Wide: paid.Request.Claim.Wide,
		DataVersion: paid.Data.Version, Noise: paid.Request.Noise, Nonce: paid.Nonce, CatalogVersion: paid.CatalogVersion,
		Plan: paid.Request.Plan, RequestSHA256: sha256.Sum256(paid.Request.Text),
	}
}
