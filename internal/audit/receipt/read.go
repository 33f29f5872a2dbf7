package receipt

import (
	"cmp"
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

// Opened is a receipt that is genuine and belongs to any answer that it came with.
type Opened struct {
	Receipt
	Noises    []privacy.Noise
	Seal      [sha256.Size]byte
	Signature []byte
	// Alone says that it came with no answer, as an auditor gets it.
	Alone bool
	// Purchases is set for an answer from shared tables.
	Purchases *Purchases
	// Project is the one that its request names, if any.
	Project string
}

// Open checks an answered job's reply against its receipt. The reply may have
// been through any JSON library that keeps the values. It returns nil for a
// reply that releases nothing. An object with only a receipt is checked as far as that goes.
func Open(reader *canonical.Reader, json []byte, keys Keys) (*Opened, error) {
	reply := reader.Read(json)
	signed, state := reply.Get("receipt"), reply.Get("state")
	if !signed.Present() && !state.Present() {
		return nil, cmp.Or(reader.Err(), errors.New("it is not a job's reply, as it has neither a state nor a receipt"))
	}
	if !signed.Present() && !reply.Get("rows").Present() && state.Text() != "answered" {
		return nil, reader.Err()
	}
	if !signed.Present() && releasesNothing(reply) {
		return nil, reader.Err()
	}
	if !signed.Present() {
		return nil, errors.New("it is an answer without a receipt")
	}
	format := signed.Get("format").Whole(32)
	if reader.Err() == nil && (format < FormatV1 || format > FormatV5) {
		return nil, fmt.Errorf("its receipt has format %d: use a newer version of Ration", format)
	}
	opened := read(signed)
	signed.Remove("signature")
	text := signed.Append(make([]byte, 0, len(json)))
	malformed := opened.readRelease(signed.Get("release"), format)
	forged := keys.check(text, opened.Signature, opened.Release.CatalogVersion)
	opened.Seal = [sha256.Size]byte(opened.Release.Seal())

	opened.Alone = reply.Fields() == 1
	intact := opened.Alone || opened.isFor(reply, text[:0])
	switch {
	case reader.Err() != nil:
		return nil, reader.Err()
	case forged != nil:
		return nil, forged
	case malformed != nil:
		return nil, malformed
	case !intact:
		return nil, ErrAltered
	}
	return opened, nil
}

// releasesNothing recognises a dry run, whose rows are made up, a query of lookups alone, and a change of views.
func releasesNothing(reply canonical.Value) bool {
	has := func(name, text string) bool { return reply.Get(name).Present() && reply.Get(name).Text() == text }
	isOfLookups := has("unit", "none: lookups are public") && !reply.Get("from").Present() && !reply.Get("to").Present()
	isEmpty := func(name string) bool {
		return reply.Get(name).Present() && string(reply.Get(name).Append(nil)) == "[]"
	}
	return (has("id", "dry-run") || isOfLookups || isEmpty("columns") && isEmpty("rows")) && reply.Get("charged").Float() == 0
}

// readRelease reads the fields that came after format 1.
func (o *Opened) readRelease(release canonical.Value, format uint64) (err error) {
	if format >= FormatV2 {
		o.Release.CatalogVersion = release.Get("catalog_version").Whole(64)
	}
	if named := release.Get("purchases"); format == FormatV4 && named.Present() {
		o.Purchases, o.Release.Purchases = readPurchases(named), named.Append(nil)
		if o.Charge != nil || o.Release.Cost != 0 || o.Noises != nil {
			return errors.New("it is from shared tables, and yet has a charge or noise of its own")
		}
		return nil
	}
	if format >= FormatV2 {
		o.Release.Nonce = readHex(release.Get("nonce"))
	}
	if format >= FormatV3 {
		o.Release.Plan, o.Release.RequestSHA256 = readHex(release.Get("plan")), release.Get("request_sha256").Hash()
		if o.Charge != nil { // it paid itself, so the seal must be for the request that it shows
			o.Release.RequestSHA256 = sha256.Sum256(o.Request)
		}
	}
	if whole := release.Get("whole_sha256"); format >= FormatV4 && whole.Present() {
		if o.Release.WholeSHA256 = new(whole.Hash())[:]; o.Charge != nil {
			return errors.New("it is an excerpt of another answer, and yet has a charge of its own")
		}
	}
	if format == FormatV4 && (o.Release.WholeSHA256 == nil || release.Get("slice").Present()) {
		o.Release.Sliced, err = ReadSlice(release.Get("slice"), o.Release.Cost)
	}
	if format == FormatV5 {
		o.Release.Wide, err = ReadWide(release.Get("wide"), o.Release.Cost)
	}
	return err
}

func (o *Opened) isFor(reply canonical.Value, buffer []byte) bool {
	// A library that reads numbers as floats may have rounded the charge.
	charged := 0.0
	if o.Charge != nil {
		charged = o.Release.Cost.Float64()
	}
	gap := reply.Get("charged").Float() - charged
	return sha256.Sum256(appendAnswer(buffer, reply)) == o.Release.AnswerSHA256 &&
		reply.Get("id").Text() == o.Job && max(gap, -gap) <= charged*1e-15 &&
		(!reply.Get("from").Present() && !reply.Get("to").Present() || reply.Days() == o.Release.Days) &&
		(!reply.Get("reused").True() || o.Charge == nil)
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
		opened.Noises = append(opened.Noises, readNoise(noise))
	}
	if project := signed.Get("request").Get("project"); project.Present() {
		opened.Project = project.Text()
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

// readHex never returns nil. Text that is not hexadecimal gives a seal that no charge has.
func readHex(value canonical.Value) []byte {
	decoded, _ := hex.AppendDecode([]byte{}, []byte(value.Text()))
	return decoded
}

func readNoise(value canonical.Value) privacy.Noise {
	noise := privacy.Noise{
		Mechanism: privacy.Mechanism(value.Get("mechanism").Text()),
		Scale:     value.Get("scale").Float(), Sensitivity: value.Get("sensitivity").Float(),
	}
	if value.Get("days").Present() {
		noise.Days = int(value.Get("days").Whole(31))
	}
	return noise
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
	list("noisy", false)
	json = append(reply.Get("unit").Append(append(json, `"unit":`...)), ',')
	list("notes", false)
	return append(json[:len(json)-1], '}')
}
