package receipt

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"

	"ration/internal/canonical"
	"ration/internal/privacy"
)

// The ways in which a well-formed reply can be false.
var (
	ErrSignature  = errors.New("its receipt was altered, or is signed with a key that the export does not have")
	ErrRetiredKey = errors.New("its receipt is signed with a key that was retired before its charge")
	ErrAltered    = errors.New("it is not the answer that its receipt was signed for")
)

// Opened is a receipt that is genuine and belongs to the answer it came with.
type Opened struct {
	Receipt
	Noises    []privacy.Noise
	Seal      [sha256.Size]byte
	Signature []byte
}

// Open checks an answered job's reply against its receipt. The reply may have
// been through any JSON library that keeps the values. It returns nil for a
// reply that releases nothing.
func Open(reader *canonical.Reader, json []byte, keys Keys) (*Opened, error) {
	reply := reader.Read(json)
	signed, state := reply.Get("receipt"), reply.Get("state")
	if !signed.Present() && !reply.Get("rows").Present() && (!state.Present() || state.Text() != "answered") {
		return nil, reader.Err()
	}
	if !signed.Present() {
		return nil, errors.New("it is an answer without a receipt")
	}
	format := signed.Get("format").Whole(32)
	if reader.Err() == nil && format != FormatV1 && format != FormatV2 {
		return nil, fmt.Errorf("its receipt has format %d: use a newer version of Ration", format)
	}
	opened := read(signed)
	signed.Remove("signature")
	text := signed.Append(make([]byte, 0, len(json)))
	if format == FormatV2 {
		opened.Release.CatalogVersion = signed.Get("release").Get("catalog_version").Whole(64)
		// A nonce that is not hexadecimal gives a seal that no charge has.
		opened.Release.Nonce, _ = hex.AppendDecode([]byte{}, []byte(signed.Get("release").Get("nonce").Text()))
	}
	forged := keys.check(text, opened.Signature, opened.Release.CatalogVersion)
	opened.Seal = [sha256.Size]byte(opened.Release.Seal())

	// A library that reads numbers as floats may have rounded the charge.
	charged := 0.0
	if opened.Charge != nil {
		charged = opened.Release.Cost.Float64()
	}
	gap := reply.Get("charged").Float() - charged
	intact := sha256.Sum256(appendAnswer(text[:0], reply)) == opened.Release.AnswerSHA256 &&
		reply.Get("id").Text() == opened.Job && max(gap, -gap) <= charged*1e-15 &&
		(!reply.Get("from").Present() || reply.Days() == opened.Release.Days) &&
		(!reply.Get("reused").True() || opened.Charge == nil)
	switch {
	case reader.Err() != nil:
		return nil, reader.Err()
	case forged != nil:
		return nil, forged
	case !intact:
		return nil, ErrAltered
	}
	return opened, nil
}

func read(signed canonical.Value) *Opened {
	release := signed.Get("release")
	opened := &Opened{Receipt: Receipt{
		Analyst: signed.Get("analyst").Text(), Job: signed.Get("job").Text(), Request: signed.Get("request").Append(nil),
		Release: Release{
			AnswerSHA256: release.Get("answer_sha256").Hash(), Cost: release.Get("cost").Rho(), DataVersion: release.Get("data_version").Whole(64),
			Dataset: release.Get("dataset").Text(), Days: release.Days(), Noise: release.Get("noise").Append(nil),
		},
	}}
	for _, noise := range release.Get("noise").List() {
		opened.Noises = append(opened.Noises, privacy.Noise{
			Mechanism: privacy.Mechanism(noise.Get("mechanism").Text()), Scale: noise.Get("scale").Float(), Sensitivity: noise.Get("sensitivity").Float(),
		})
	}
	if charge := signed.Get("charge"); charge.Present() {
		chain := charge.Get("chain").Hash()
		opened.Charge = &Charge{Chain: chain[:], Charges: charge.Get("charges").Whole(64), Shard: int(charge.Get("shard").Whole(31))}
	}
	if signature, err := base64.StdEncoding.DecodeString(signed.Get("signature").Text()); err == nil {
		opened.Signature = signature
	}
	return opened
}

// appendAnswer rebuilds the object that Release.AnswerSHA256 covers. Libraries
// differ on whether an empty list is written, so absent and empty are the same.
func appendAnswer(json []byte, reply canonical.Value) []byte {
	list := func(name string, always bool) {
		before := len(json)
		json = append(append(append(json, '"'), name...), `":`...)
		start := len(json)
		switch json = reply.Get(name).Append(json); {
		case string(json[start:]) != "null" && string(json[start:]) != "[]":
			json = append(json, ',')
		case always:
			json = append(json[:start], "[],"...)
		default:
			json = json[:before]
		}
	}
	json = append(json, '{')
	list("columns", true)
	list("rows", true)
	list("intervals", true)
	list("partial", false)
	json = append(reply.Get("unit").Append(append(json, `"unit":`...)), ',')
	list("notes", false)
	return append(json[:len(json)-1], '}')
}
