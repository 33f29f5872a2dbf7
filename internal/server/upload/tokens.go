package upload

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"time"

	"ration/internal/catalog"
)

// A source's token is told nothing that depends on stored rows, and so not whether its load was committed or held.
// This file keeps that out of its tickets, its checks and the time of its replies. journal/what-a-token-is-told.md has the argument.

// isToken is true for a source's own user.
func isToken(user *catalog.User) bool { return !user.Roles.Has(catalog.Steward) }

// knownTo returns the dataset from which a user's refusals and tickets may follow.
func knownTo(user *catalog.User, dataset *catalog.Dataset) *catalog.Dataset {
	if isToken(user) {
		return dataset.AsReceived()
	}
	return dataset
}

// mayKnow reports whether a user may name a version. A token must see none, nor ask whether one exists,
// since each commit brings a checkpoint, and a hold none.
func mayKnow(view *catalog.View, user *catalog.User, version uint64) bool {
	return !isToken(user) || version <= view.HoldsLoadsFrom
}

// firstPosition stands for a schema's first revision in a token's ticket, and the next numbers for the later ones. No version is as high.
const firstPosition = 1 << 52

func showRevision(user *catalog.User, dataset *catalog.Dataset, revision uint64) uint64 {
	if !isToken(user) {
		return revision
	}
	return firstPosition + uint64(slices.Index(dataset.Revisions(), revision))
}

// readRevision undoes showRevision.
func readRevision(view *catalog.View, user *catalog.User, dataset *catalog.Dataset, shown *uint64) (uint64, error) {
	switch all := dataset.Revisions(); {
	case shown == nil:
		return dataset.Revision, nil
	case *shown >= firstPosition && *shown-firstPosition < uint64(len(all)):
		return all[*shown-firstPosition], nil
	case !mayKnow(view, user, *shown):
		return 0, errUnknownLoad
	}
	return *shown, nil
}

// encryptedTicketFormat begins a token's ticket, in place of ticketFormat. A plain ticket follows, encrypted.
const encryptedTicketFormat = 4

func (s *Service) ticketCipher() cipher.AEAD {
	key := hmac.New(sha256.New, s.catalog.ReceiptKey(0)) // every node has this secret, and no client does
	key.Write([]byte("the tickets of loads"))
	block, _ := aes.NewCipher(key.Sum(nil)) // these fail only for another size of key
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// showTicket returns a load's ID, as its user gets it.
func (s *Service) showTicket(user *catalog.User, t ticket) string {
	if !isToken(user) {
		return t.String()
	}
	return base64.RawURLEncoding.EncodeToString(s.ticketCipher().Seal([]byte{encryptedTicketFormat}, nil, []byte(t.String()), nil))
}

// readTicket undoes showTicket. A token may bring only its own source's, and a plain one only from before its tickets were encrypted.
func (s *Service) readTicket(user *catalog.User, id string, dataset *catalog.Dataset) (ticket, error) {
	encoded, _ := base64.RawURLEncoding.DecodeString(id)
	isEncrypted := len(encoded) > 0 && encoded[0] == encryptedTicketFormat
	if isEncrypted {
		plain, _ := s.ticketCipher().Open(nil, nil, encoded[1:], nil) // or else it is empty
		id = string(plain)
	}
	t, err := parseTicket(id, dataset.ID)
	if err == nil {
		err = checkUser(user, dataset, t.Source)
	}
	if err == nil && !isEncrypted && !mayKnow(s.catalog.View(), user, max(t.Begun, t.Revision)) {
		return t, errUnknownLoad
	}
	return t, err
}

// replyStep is far longer than a commit usually takes beyond a hold.
var replyStep = 500 * time.Millisecond

// replyTime returns when a token hears of a load that is decided. A trial can take longer if some patient has rows,
// so that is rounded up by itself. The token chooses how long it takes, and could otherwise end it just before a step.
func replyTime(came, tried, decided time.Time) time.Time {
	after := func(start, end time.Time, step time.Duration) time.Time {
		return start.Add(max(0, end.Sub(start)).Truncate(step) + step)
	}
	return after(after(came, tried, replyStep/2), decided, replyStep)
}

func awaitReplyTime(ctx context.Context, came, tried time.Time) {
	select {
	case <-time.After(time.Until(replyTime(came, tried, time.Now()))):
	case <-ctx.Done():
	}
}
