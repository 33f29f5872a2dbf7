// Package receipt writes the signed record that travels with every answer. A
// ledger that lost a charge is consistent with itself; a receipt for that
// charge is what shows it up.
//
// All JSON here is canonical, with keys in alphabetical order. Amounts of rho
// are strings, since they can have more digits than a float keeps.
package receipt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strconv"

	"ration/internal/budget"
	"ration/internal/canonical"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// The formats of a receipt and of its seal.
const (
	// FormatV1 seals the whole release, answer included.
	FormatV1 = 1
	// FormatV2 is for a charge that came before its answer. It seals the noise, and a nonce.
	FormatV2 = 2
	// FormatV3 also seals the plan and the request: see Terms.
	FormatV3 = 3
	// FormatV4 is for a release that was charged on a slice, comes from shared tables, or is an excerpt. Any other keeps format 3.
	FormatV4 = 4
	// FormatV5 is for a release that paid a wide charge, or an excerpt of one.
	FormatV5 = 5
)

// Release describes one noisy answer, without saying who asked for it.
type Release struct {
	AnswerSHA256 [sha256.Size]byte
	// CatalogVersion is how much of the catalog the home had at the charge; 0 in format 1.
	CatalogVersion uint64
	Cost           privacy.Rho // what each block paid when the answer was first released
	// DataVersion names every block's version: for each day, the last load of
	// it whose version is not above this.
	DataVersion uint64
	Dataset     string
	Days        day.Range
	Noise       []byte // from AppendNoise
	Nonce       []byte // names the one charge that paid for it; nil in format 1
	Plan        []byte // the hash of the logical plan; nil before format 3
	// RequestSHA256 is of the request of the job that paid. It is shown from format 3 on.
	RequestSHA256 [sha256.Size]byte
	// Sliced is the part of Cost that was charged on a slice, at CatalogVersion. It has no Version of its own.
	Sliced slicing.Part
	// Wide is the part of Cost that was charged on the neighbours of Days too.
	Wide budget.Wide
	// Purchases, from AppendPurchases, is set for an answer from shared tables. That has no cost, noise, nonce or plan.
	Purchases []byte
	// WholeSHA256 is set for an excerpt. It is of the answer that the charge paid for, which the other fields describe.
	WholeSHA256 []byte
}

// PaidSHA256 returns the hash of the answer that the release's charge paid for.
func (r Release) PaidSHA256() []byte {
	if r.WholeSHA256 != nil {
		return r.WholeSHA256
	}
	return r.AnswerSHA256[:]
}

// Seal returns the hash that the ledger logs with the release's charge.
func (r Release) Seal() []byte {
	switch r.format() {
	case FormatV3, FormatV4, FormatV5:
		terms := ledger.Terms(r.Noise, r.Plan, r.RequestSHA256)
		return ledger.SealTerms(r.CatalogVersion, r.DataVersion, r.Nonce, terms[:])
	case FormatV2:
		return ledger.Seal(r.CatalogVersion, r.DataVersion, r.Noise, r.Nonce)
	}
	var buffer [512]byte
	seal := sha256.Sum256(r.append(buffer[:0]))
	return seal[:]
}

func (r Release) format() int64 {
	switch {
	case r.Wide.Cost != 0:
		return FormatV5
	case r.Purchases != nil || r.WholeSHA256 != nil:
		return FormatV4
	case r.Nonce == nil:
		return FormatV1
	case r.Plan == nil:
		return FormatV2
	case r.Sliced.Slice == "":
		return FormatV3
	}
	return FormatV4
}

func (r Release) append(json []byte) []byte {
	json = hex.AppendEncode(append(json, `{"answer_sha256":"`...), r.AnswerSHA256[:])
	json = append(json, '"')
	if r.format() > FormatV1 {
		json = strconv.AppendUint(append(json, `,"catalog_version":`...), r.CatalogVersion, 10)
	}
	json = r.Cost.Append(append(json, `,"cost":"`...))
	json = strconv.AppendUint(append(json, `","data_version":`...), r.DataVersion, 10)
	json = canonical.AppendString(append(json, `,"dataset":`...), r.Dataset)
	json = r.Days.First.Append(append(json, `,"from":"`...))
	json = append(append(json, `","noise":`...), r.Noise...)
	if r.Nonce != nil {
		json = append(hex.AppendEncode(append(json, `,"nonce":"`...), r.Nonce), '"')
	}
	if r.Purchases != nil {
		json = append(append(json, `,"purchases":`...), r.Purchases...)
	} else if r.format() >= FormatV3 {
		json = hex.AppendEncode(append(json, `,"plan":"`...), r.Plan)
		json = append(hex.AppendEncode(append(json, `","request_sha256":"`...), r.RequestSHA256[:]), '"')
	}
	if r.format() == FormatV4 && r.Sliced.Slice != "" {
		json = AppendSlice(append(json, `,"slice":`...), r.Sliced)
	}
	json = r.Days.Last.Append(append(json, `,"to":"`...))
	if r.WholeSHA256 != nil {
		json = hex.AppendEncode(append(json, `","whole_sha256":"`...), r.WholeSHA256)
	}
	if r.format() == FormatV5 {
		return append(AppendWide(append(json, `","wide":`...), r.Wide), '}')
	}
	return append(json, `"}`...)
}

// AppendNoise appends the noises of a release.
func AppendNoise(json []byte, noises []privacy.Noise) []byte {
	json = append(json, '[')
	for i, noise := range noises {
		if i > 0 {
			json = append(json, ',')
		}
		json = append(json, '{')
		if noise.Days > 0 {
			json = append(strconv.AppendInt(append(json, `"days":`...), int64(noise.Days), 10), ',')
		}
		json = canonical.AppendString(append(json, `"mechanism":`...), string(noise.Mechanism))
		json = canonical.AppendFloat(append(json, `,"scale":`...), noise.Scale)
		json = canonical.AppendFloat(append(json, `,"sensitivity":`...), noise.Sensitivity)
		json = append(json, '}')
	}
	return append(json, ']')
}

// Charge places a job's charge in its home shard's log: it is the last of the
// first Charges entries, whose hash chain ends in Chain.
type Charge struct {
	Chain   []byte
	Charges uint64
	Shard   int
}

// Receipt says that an analyst's job was given a release.
type Receipt struct {
	Analyst string
	Charge  *Charge // nil if an earlier job paid for the release
	Job     string
	Release Release
	Request []byte // canonical JSON
}

// AppendSigned appends the receipt with its signature, which covers the
// receipt's JSON without that field. Ed25519 is deterministic, so every node
// writes the same bytes on every retry.
func (r Receipt) AppendSigned(json []byte, key ed25519.PrivateKey) []byte {
	start := len(json)
	json = canonical.AppendString(append(json, `{"analyst":`...), r.Analyst)
	if r.Charge != nil {
		json = hex.AppendEncode(append(json, `,"charge":{"chain":"`...), r.Charge.Chain)
		json = strconv.AppendUint(append(json, `","charges":`...), r.Charge.Charges, 10)
		json = append(strconv.AppendInt(append(json, `,"shard":`...), int64(r.Charge.Shard), 10), '}')
	}
	json = strconv.AppendInt(append(json, `,"format":`...), r.Release.format(), 10)
	json = canonical.AppendString(append(json, `,"job":`...), r.Job)
	json = r.Release.append(append(json, `,"release":`...))
	json = append(append(append(json, `,"request":`...), r.Request...), '}')
	signature := ed25519.Sign(key, json[start:])
	json = base64.StdEncoding.AppendEncode(append(json[:len(json)-1], `,"signature":"`...), signature)
	return append(json, `"}`...)
}
