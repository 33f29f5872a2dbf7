package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strconv"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// ChargesPerPage is how many charges a full page of the charge log has.
const ChargesPerPage = 256

// Charge is one entry in a shard's log of spend on a dataset. A job that spans
// shards has one in each, with the same Home, Term and Sequence. A job within
// one shard has a zero Term and Sequence.
type Charge struct {
	Millis         int64 // the shard leader's clock, for people only
	Analyst        uint32
	Days           day.Range // all the days that the job reads, whichever shards they are on
	Cost           privacy.Rho
	Home           uint32
	Term, Sequence uint64
	Sliced         slicing.Part
	Wide           budget.Wide
	Project        uint64 // as in a budget.Claim
	// OnBase says that this shard charged the whole cost on the base, though the job has a slice.
	OnBase bool
	// Only the home's entry has these.
	Seal []byte
	ID   string
	// Mark is AnswerMark of the stored answer, or nil. It comes later, so the chain leaves it out.
	Mark []byte
}

const (
	chargeFixedBytes = 48
	slicedFixedBytes = 19
	wideBytes        = 16
	// One of these is added to the encoded Home of a charge that has a slice, or a wide part.
	slicedFlag = 1 << 31
	wideFlag   = 1 << 30
	// This is added to that of a project's charge.
	projectFlag, projectBytes = 1 << 29, 8
)

// Claim returns what the charge's job asked for.
func (c Charge) Claim() budget.Claim {
	return budget.Claim{Analyst: budget.Analyst(c.Analyst), Days: c.Days, Cost: c.Cost, Sliced: c.Sliced, Wide: c.Wide, Project: c.Project}
}

// Exported returns the charge as auditors see it.
func (c Charge) Exported() Charge {
	c.Analyst = PlaceOf(c.Analyst)
	return c
}

// Append encodes the charge: its numbers big-endian in the order of its fields,
// then Seal and ID, each after a byte of length, and then Project unless that is 0. A sliced charge goes on with its part's cost and
// version, a byte for OnBase, and its slice after two bytes of length. A wide one goes on with
// the first day, the last day and the cost of its wide part. The chain hashes these bytes of the Exported charge.
func (c Charge) Append(data []byte) []byte {
	order := binary.BigEndian
	if c.Sliced.Slice != "" {
		c.Home |= slicedFlag
	} else if c.Wide.Cost != 0 {
		c.Home |= wideFlag
	}
	if c.Project != 0 {
		c.Home |= projectFlag
	}
	data = order.AppendUint32(order.AppendUint64(data, uint64(c.Millis)), c.Analyst)
	data = order.AppendUint32(order.AppendUint32(data, uint32(c.Days.First)), uint32(c.Days.Last))
	data = order.AppendUint32(order.AppendUint64(data, uint64(c.Cost)), c.Home)
	data = order.AppendUint64(order.AppendUint64(data, c.Term), c.Sequence)
	data = append(append(data, byte(len(c.Seal))), c.Seal...)
	data = append(append(data, byte(len(c.ID))), c.ID...)
	if c.Project != 0 {
		data = order.AppendUint64(data, c.Project)
	}
	if c.Home&wideFlag != 0 {
		data = order.AppendUint32(order.AppendUint32(data, uint32(c.Wide.Days.First)), uint32(c.Wide.Days.Last))
		return order.AppendUint64(data, uint64(c.Wide.Cost))
	}
	if c.Sliced.Slice == "" {
		return data
	}
	data = order.AppendUint64(order.AppendUint64(data, uint64(c.Sliced.Cost)), c.Sliced.Version)
	if data = append(data, 0); c.OnBase {
		data[len(data)-1] = 1
	}
	return append(order.AppendUint16(data, uint16(len(c.Sliced.Slice))), c.Sliced.Slice...)
}

var errCutShort = errors.New("a page of the charge log is cut short")

// cutSliced reads the end of a sliced charge, and returns the rest of its page.
func (c *Charge) cutSliced(page []byte) (rest []byte, err error) {
	order := binary.BigEndian
	if len(page) < slicedFixedBytes || len(page) < slicedFixedBytes+int(order.Uint16(page[17:])) {
		return nil, errCutShort
	}
	end := slicedFixedBytes + int(order.Uint16(page[17:]))
	c.Home, c.OnBase = c.Home&^slicedFlag, page[16] != 0
	c.Sliced = slicing.Part{Cost: privacy.Rho(order.Uint64(page)), Version: order.Uint64(page[8:]), Slice: slicing.Slice(page[slicedFixedBytes:end])}
	return page[end:], nil
}

// cutWide is cutSliced for a wide charge.
func (c *Charge) cutWide(page []byte) (rest []byte, err error) {
	order := binary.BigEndian
	if len(page) < wideBytes {
		return nil, errCutShort
	}
	c.Home, c.Wide = c.Home&^wideFlag, budget.NewWide(int32(order.Uint32(page)), int32(order.Uint32(page[4:])), int64(order.Uint64(page[8:])))
	return page[wideBytes:], nil
}

// DecodeCharges reads one page of a charge log.
func DecodeCharges(page []byte) (charges []Charge, err error) {
	for order := binary.BigEndian; len(page) > 0; {
		var texts [2][]byte
		end := chargeFixedBytes
		for i := range texts {
			if end >= len(page) || end+int(page[end]) >= len(page) {
				return nil, errCutShort
			}
			texts[i] = page[end+1:][:page[end]]
			end += 1 + len(texts[i])
		}
		charges = append(charges, Charge{
			Millis: int64(order.Uint64(page)), Analyst: order.Uint32(page[8:]),
			Days: Days(int32(order.Uint32(page[12:])), int32(order.Uint32(page[16:]))), Cost: privacy.Rho(order.Uint64(page[20:])),
			Home: order.Uint32(page[28:]), Term: order.Uint64(page[32:]), Sequence: order.Uint64(page[40:]),
			Seal: texts[0], ID: string(texts[1]),
		})
		page = page[end:]
		last := &charges[len(charges)-1]
		if last.Home&projectFlag != 0 {
			if len(page) < projectBytes {
				return nil, errCutShort
			}
			last.Home, last.Project, page = last.Home&^projectFlag, order.Uint64(page), page[projectBytes:]
		}
		if last.Home&slicedFlag != 0 {
			page, err = last.cutSliced(page)
		} else if last.Home&wideFlag != 0 {
			page, err = last.cutWide(page)
		}
		if err != nil {
			return nil, err
		}
	}
	return charges, nil
}

// Chain returns the hash of a log after one more encoded charge. An empty
// log's hash is all zeros.
func Chain(before [sha256.Size]byte, encoded []byte) [sha256.Size]byte {
	var buffer [256]byte
	return sha256.Sum256(append(append(buffer[:0], before[:]...), encoded...))
}

// ChainAfter returns the hash of a log after one more charge.
func (c Charge) ChainAfter(before [sha256.Size]byte) [sha256.Size]byte {
	var buffer [256]byte
	return Chain(before, c.Exported().Append(buffer[:0]))
}

// NonceBytes is the size of a draw's nonce.
const NonceBytes = 16

// Seal returns the hash that ties a charge of format 2 to the terms of its draw,
// which receipts show: it is of their canonical JSON. noise is JSON already. The
// catalog's version says which key may sign for the charge.
func Seal(catalogVersion, dataVersion uint64, noise, nonce []byte) []byte {
	var buffer [256]byte
	json := strconv.AppendUint(append(buffer[:0], `{"catalog_version":`...), catalogVersion, 10)
	json = strconv.AppendUint(append(json, `,"data_version":`...), dataVersion, 10)
	json = append(append(json, `,"noise":`...), noise...)
	json = hex.AppendEncode(append(json, `,"nonce":"`...), nonce)
	seal := sha256.Sum256(append(json, `"}`...))
	return seal[:]
}

// Terms returns the hash of what a job pays for: its noise, the hash of its plan, and the hash of its
// request, which is all that another analyst's reuse shows of that. A charge seals it, so that no
// answer to another question can be passed off as that charge's.
func Terms(noise, planHash []byte, requestSHA256 [sha256.Size]byte) [sha256.Size]byte {
	var buffer [512]byte
	json := append(append(buffer[:0], `{"noise":`...), noise...)
	json = hex.AppendEncode(append(json, `,"plan":"`...), planHash)
	json = hex.AppendEncode(append(json, `","request_sha256":"`...), requestSHA256[:])
	return sha256.Sum256(append(json, `"}`...))
}

// SealTerms is Seal from format 3 on. terms is a hash of the noise, the plan and the request.
func SealTerms(catalogVersion, dataVersion uint64, nonce, terms []byte) []byte {
	var buffer [256]byte
	json := strconv.AppendUint(append(buffer[:0], `{"catalog_version":`...), catalogVersion, 10)
	json = strconv.AppendUint(append(json, `,"data_version":`...), dataVersion, 10)
	json = hex.AppendEncode(append(json, `,"nonce":"`...), nonce)
	json = hex.AppendEncode(append(json, `","terms":"`...), terms)
	seal := sha256.Sum256(append(json, `"}`...))
	return seal[:]
}

// MarkBytes is the size of an AnswerMark.
const MarkBytes = 16

// AnswerMark ties a charge to its stored answer. The nonce keeps it from whoever has no receipt.
func AnswerMark(nonce, answerSHA256 []byte) [MarkBytes]byte {
	var buffer [64]byte
	sum := sha256.Sum256(append(append(buffer[:0], nonce...), answerSHA256...))
	return [MarkBytes]byte(sum[:])
}

// Identity is the same for one charge in two histories, which may have logged it at
// different times and versions. Two charges of one job differ in their seals.
func (c Charge) Identity() string {
	c.Millis, c.Sliced.Version, c.OnBase = 0, 0, false
	return string(c.Append(nil))
}

// NoiseSize orders the noises of one question, whose scales all rise together.
// Costs cannot, since all that are below the least amount are rounded up to it.
func NoiseSize(noises []privacy.Noise) (size float64) {
	for _, noise := range noises {
		size += noise.Scale
	}
	return size
}
