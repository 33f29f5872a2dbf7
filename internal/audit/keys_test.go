package audit

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/privacy"
)

func publicOf(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// rotate has the books sign with a new key from their next change on.
func (b *books) rotate(seed byte) {
	next := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	b.changes = append(b.changes, apitypes.Change{
		Version: uint64(len(b.changes) + 1), Kind: apitypes.KindRotateKey,
		PublicKey:   hex.EncodeToString(publicOf(next)),
		Endorsement: ed25519.Sign(b.key, apitypes.Endorsed(publicOf(next))),
	})
	if b.firstKey == nil {
		b.firstKey = publicOf(b.key)
	}
	b.key = next
}

var smallAsk = privacy.Ask{Rho: "0.001"}

func TestAnAuditorFollowsRotationsFromAnyKey(t *testing.T) {
	b := usualBooks(t)
	old, before := b.answer("before", weekOn(1), smallAsk), b.export()
	verifyBoth(t, evidence{export: before, answers: b.answers, key: publicOf(key)})
	b.rotate(10)
	second := b.key
	b.answer("between", weekOn(1), smallAsk)
	b.rotate(11)
	b.answer("after", loaded, smallAsk)
	b.reply("reused after", old, nil)
	for _, pinned := range []ed25519.PrivateKey{key, second, b.key} {
		report := verifyBoth(t, evidence{export: b.export(), earlier: before, answers: b.answers, key: publicOf(pinned)})
		later := []string{hex.EncodeToString(publicOf(second)), hex.EncodeToString(publicOf(b.key))}
		if report.PublicKey != hex.EncodeToString(publicOf(key)) || !slices.Equal(report.LaterKeys, later) {
			t.Errorf("the keys are %s and %s", report.PublicKey, report.LaterKeys)
		}
	}
}

func TestARetiredKeySignsNoReceiptForALaterCharge(t *testing.T) {
	b := usualBooks(t)
	b.rotate(10)
	release := b.release(weekOn(1), smallAsk)
	charge := b.charge("later", release)
	export := b.export()
	b.key = key
	backdated, format1 := release, release
	backdated.CatalogVersion--
	format1.Nonce = nil
	for _, forgery := range []struct {
		sign func()
		code string
	}{
		{func() { b.reply("later", release, charge) }, CodeRetiredKey},
		{func() { b.reply("reuse", release, nil) }, CodeRetiredKey},
		{func() { b.reply("later", backdated, charge) }, CodeMissingCharge},
		{func() { b.reply("reuse", backdated, nil) }, CodeMissingCharge},
		{func() { b.reply("later", format1, charge) }, CodeMissingCharge},
	} {
		b.answers = nil
		forgery.sign()
		verifyBoth(t, evidence{export: export, answers: b.answers}, forgery.code)
	}
}

func TestARetiredKeySignsNoLaterExport(t *testing.T) {
	b := usualBooks(t)
	b.rotate(10)
	b.answer("later", weekOn(1), smallAsk)
	genuine, newest := b.export(), publicOf(b.key)
	b.key = key
	verifyBoth(t, evidence{export: b.export()}, CodeBadSignature)

	// Its holder can leave the rotation out, or make up another. Anything from after the true one shows that.
	b.changes = b.changes[:len(b.changes)-1]
	omitted := b.export()
	b.rotate(66)
	for _, forged := range []string{omitted, b.export()} {
		verifyBoth(t, evidence{export: forged, key: newest}, CodeWrongKey)
		verifyBoth(t, evidence{export: forged, earlier: genuine}, CodeRolledBack)
		verifyBoth(t, evidence{export: forged, answers: b.answers}, CodeBadReceipt)
	}
}

func TestAStrangerCannotRotateTheKey(t *testing.T) {
	b := usualBooks(t)
	b.firstKey, b.key = publicOf(key), strangers
	b.rotate(10)
	verifyBoth(t, evidence{export: b.export(), key: publicOf(key)}, CodeBadSignature)
}
