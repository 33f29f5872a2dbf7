package stock

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"ration/internal/audit/receipt"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query/free"
)

// Request is that of a job that buys a shared table. Its fields are in canonical order.
type Request struct {
	From day.Day `json:"from"`
	// Load names the last load of the day's rows in the table that is counted. The next one ends the purchase.
	Load string  `json:"load"`
	Rho  string  `json:"rho"`
	Name string  `json:"shared_table"`
	To   day.Day `json:"to"`
}

// NewRequest returns the request that buys a shared table for a day's present rows.
func NewRequest(dataset *catalog.Dataset, shared *free.SharedTable, of day.Day, cost privacy.Rho) Request {
	return Request{of, lastLoad(dataset, shared, of), cost.String(), shared.Name, of}
}

func lastLoad(dataset *catalog.Dataset, shared *free.SharedTable, of day.Day) string {
	history, _ := dataset.LastLoadOf(shared.Position(), of)
	return strconv.FormatUint(history, 16)
}

// Key names a shared table in the ledger.
func Key(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])
}

// ID names the job by its shared table, its day, and how many such purchases came before. So two tries are charged once.
func (r Request) ID(dataset uint32, earlier int) string {
	return receipt.PurchaseID(fmt.Sprintf("%d.%016x.%d", dataset, Key(r.Name), earlier), r.From)
}

// purchase is a job that has bought a shared table, and has ended.
type purchase struct {
	Request
	named    receipt.Purchase
	key      uint64
	cost     privacy.Rho
	variance float64
	version  uint64               // of the data that it read
	revision uint64               // of the schema
	answer   *client.StoredAnswer // nil if the job was abandoned

	submittedMillis int64
	cells           atomic.Pointer[cells]
	// unreadableAt is when its answer last could not be read, in Unix nanoseconds.
	unreadableAt atomic.Int64
}

func purchaseOf(job *client.Job) (*purchase, error) {
	p := &purchase{cost: job.Claim.Cost, revision: job.Revision(), submittedMillis: job.SubmittedMillis}
	var noises []privacy.Noise
	if err := errors.Join(json.Unmarshal(job.Noise, &noises), json.Unmarshal(job.Text, &p.Request)); err != nil {
		return nil, err
	}
	p.key, p.variance = Key(p.Name), noises[0].Variance()
	if draw := job.Draw; draw != nil && draw.Stored != nil {
		p.answer, p.version = draw.Stored, draw.Data.Version
		p.named = receipt.Purchase{Series: job.ID[:strings.LastIndexByte(job.ID, '.')], Day: p.From, Cost: p.cost, Mark: ledger.AnswerMark(draw.Nonce, p.answer.SHA256[:])}
	}
	return p, nil
}
