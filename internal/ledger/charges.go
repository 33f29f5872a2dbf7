package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strconv"

	"ration/internal/day"
	"ration/internal/kv"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
)

// ChargesPerPage is how many charges a full page of the charge log has.
const ChargesPerPage = 256

// Charge is one entry in a shard's log of spend on a dataset. A job that spans
// shards has one in each, with the same Home, Term and Sequence. A job within
// one shard has a zero Term and Sequence.
type Charge struct {
	Millis         int64 // the shard leader's clock, for people only
	Analyst        uint32
	Days           day.Range // all the job's days, whichever shards they are on
	Cost           privacy.Rho
	Home           uint32
	Term, Sequence uint64
	// Only the home's entry has these.
	Seal []byte
	ID   string
}

const chargeFixedBytes = 48

// Append encodes the charge: its numbers big-endian in the order of its fields,
// then Seal and ID, each after a byte of length. The chain hashes these bytes.
func (c Charge) Append(data []byte) []byte {
	order := binary.BigEndian
	data = order.AppendUint32(order.AppendUint64(data, uint64(c.Millis)), c.Analyst)
	data = order.AppendUint32(order.AppendUint32(data, uint32(c.Days.First)), uint32(c.Days.Last))
	data = order.AppendUint32(order.AppendUint64(data, uint64(c.Cost)), c.Home)
	data = order.AppendUint64(order.AppendUint64(data, c.Term), c.Sequence)
	data = append(append(data, byte(len(c.Seal))), c.Seal...)
	return append(append(data, byte(len(c.ID))), c.ID...)
}

// DecodeCharges reads one page of a charge log.
func DecodeCharges(page []byte) (charges []Charge, err error) {
	for order := binary.BigEndian; len(page) > 0; {
		var texts [2][]byte
		end := chargeFixedBytes
		for i := range texts {
			if end >= len(page) || end+int(page[end]) >= len(page) {
				return nil, errors.New("a page of the charge log is cut short")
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
	}
	return charges, nil
}

// Chain returns the hash of a log after one more encoded charge. An empty
// log's hash is all zeros.
func Chain(before [sha256.Size]byte, encoded []byte) [sha256.Size]byte {
	var buffer [256]byte
	return sha256.Sum256(append(append(buffer[:0], before[:]...), encoded...))
}

// NonceBytes is the size of a release's nonce.
const NonceBytes = 16

// Seal returns the hash that ties a charge to the terms of its release, which
// receipts show: it is of their canonical JSON. noise is JSON already. The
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

func (s *shard) chargeOf(claim *pb.Claim, attempt *pb.Attempt, id string, seal []byte) Charge {
	days := Days(claim.First, claim.Last)
	return Charge{
		Millis: s.nowMillis, Analyst: claim.Analyst, Days: days, Cost: privacy.Rho(claim.Cost),
		Home: uint32(Home(days, s.shards)), Term: attempt.GetTerm(), Sequence: attempt.GetSequence(), Seal: seal, ID: id,
	}
}

// chargeLog only grows. Receipts quote its head, so an analyst's receipt
// commits the shard to every charge before theirs.
type chargeLog struct {
	store   kv.Store
	dataset uint32
	length  uint64
	chain   [sha256.Size]byte
	tail    []byte // the page that is not full yet
	changed bool
}

func openChargeLog(store kv.Store, dataset uint32, head *pb.Head) chargeLog {
	log := chargeLog{store: store, dataset: dataset, length: head.GetCharges()}
	copy(log.chain[:], head.GetChain())
	log.tail = slices.Clone(store.Get(log.key(log.tailPage())))
	return log
}

func (c *chargeLog) key(page uint64) []byte { return numberedKey(prefixCharges, c.dataset, page) }
func (c *chargeLog) tailPage() uint64       { return c.length / ChargesPerPage }
func (c *chargeLog) head() *pb.Head {
	return &pb.Head{Charges: c.length, Chain: slices.Clone(c.chain[:])}
}

func (c *chargeLog) append(charge Charge) {
	start, page := len(c.tail), c.tailPage()
	c.tail = charge.Append(c.tail)
	c.chain = Chain(c.chain, c.tail[start:])
	c.length++
	if c.changed = c.tailPage() == page; !c.changed {
		c.store.Set(c.key(page), c.tail)
		c.tail = make([]byte, 0, len(c.tail))
	}
}

func (c *chargeLog) checkpoint() {
	if c.changed {
		c.store.Set(c.key(c.tailPage()), slices.Clone(c.tail))
		c.changed = false
	}
}

// pages returns up to limit pages from the first on.
func (c *chargeLog) pages(first uint64, limit int) (pages [][]byte) {
	for page := first; page < c.tailPage() && len(pages) < limit; page++ {
		pages = append(pages, c.store.Get(c.key(page)))
	}
	if first+uint64(len(pages)) == c.tailPage() && len(c.tail) > 0 {
		pages = append(pages, slices.Clone(c.tail))
	}
	return pages
}
