package upload

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/day"
)

// A ticket is all the state of a load in progress. The client carries it, so
// any node can take any step.
type ticket struct {
	Format      uint8
	Nonce       [8]byte
	Dataset     uint32
	Days        day.Range
	Appends     bool
	KeepRepeats bool
	AllowFewer  bool
	BaseVersion uint64 // of the days when the load began
	Begun       uint64 // the catalog's version then
}

const ticketFormat = 2

func newTicket(dataset uint32, days day.Range, request apitypes.LoadRequest, baseVersion, begun uint64) ticket {
	t := ticket{
		Format: ticketFormat, Dataset: dataset, Days: days, Appends: request.Append, KeepRepeats: request.KeepRepeats,
		AllowFewer: request.AllowFewer, BaseVersion: baseVersion, Begun: begun,
	}
	rand.Read(t.Nonce[:])
	return t
}

func (t ticket) String() string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, t) // fails only for a type without a fixed size
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func parseTicket(text string, dataset uint32) (t ticket, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		_, err = binary.Decode(encoded, binary.LittleEndian, &t)
	}
	if err != nil || t.Format != ticketFormat || t.Dataset != dataset {
		return t, apitypes.Errorf(http.StatusNotFound, "unknown_load", "this is not the ID of a load of this dataset; begin one first")
	}
	return t, checkDays(t.Days)
}

// loadID names the load's blocks. It hashes the whole ticket, which therefore
// needs no signature: an altered ticket is another load, with no blocks yet.
func (t ticket) loadID() uint64 {
	sum := sha256.Sum256([]byte(t.String()))
	return binary.LittleEndian.Uint64(sum[:])
}

var calendar = day.Range{First: day.Date(1000, 1, 1), Last: day.Date(9999, 12, 31)}

func checkDays(days day.Range) error {
	switch {
	case days.Len() == 0:
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "from (%s) is after to (%s); swap them", days.First, days.Last)
	case days.Intersect(calendar) != days:
		return apitypes.Errorf(http.StatusBadRequest, "bad_date", "load only days from %s", calendar)
	case days.Len() > apitypes.MaxLoadDays:
		return apitypes.Errorf(http.StatusBadRequest, "too_many_days", "%s is %d days, and a load takes at most %d; check the years", days, days.Len(), apitypes.MaxLoadDays)
	}
	return nil
}
