package dayblocks

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/blockstore"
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
	Begun       uint64 // the catalog's version when the load began
	History     uint64 // the dataset's then
	Resumes     uint64 // see catalog.Load
}

const ticketFormat = 2

func newTicket(dataset *catalog.Dataset, days day.Range, request apitypes.LoadRequest, begun uint64) (ticket, error) {
	t := ticket{
		Format: ticketFormat, Dataset: dataset.ID, Days: days, Appends: request.Append, KeepRepeats: request.KeepRepeats,
		AllowFewer: request.AllowFewer, Begun: begun, History: dataset.History(begun),
	}
	rand.Read(t.Nonce[:])
	if request.Resumes == "" {
		return t, nil
	}
	earlier, err := parseTicket(request.Resumes, dataset.ID)
	t.Resumes = earlier.firstID()
	return t, err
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
	if err != nil || t.Format != ticketFormat || t.Dataset != dataset || t.Begun == 0 {
		return t, apitypes.Errorf(http.StatusNotFound, apitypes.CodeUnknownLoad, "this is not the ID of a load of this dataset; begin one first")
	}
	return t, checkDays(t.Days)
}

// loadID names the load's blocks. It hashes the whole ticket, which therefore
// needs no signature: an altered ticket is another load, with no blocks yet.
func (t ticket) loadID() uint64 {
	sum := sha256.Sum256([]byte(t.String()))
	return binary.LittleEndian.Uint64(sum[:])
}

// firstID is the same for a load and all that resume it, of which only one is published.
func (t ticket) firstID() uint64 { return cmp.Or(t.Resumes, t.loadID()) }

// draft returns the load as the block store knows it. A limit on a patient's days makes each
// day's rows depend on all the others, so then any load that commits first spoils this one.
func (t ticket) draft(dataset *catalog.Dataset) blockstore.Draft {
	base := catalog.LoadBase{Begun: t.Begun, History: t.History, Alone: dataset.Schema.Unit.ProtectsPatient()}
	return blockstore.Draft{ID: t.loadID(), Days: t.Days, Base: base}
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

// A day's budget unlocks by its distance from the newest day, and no day can be taken back. So a load
// may begin only so many days after both today and the newest day. A first one has no days to harm yet.
const mostDaysAhead, mostDaysAheadAtFirst = 31, 300

// checkAhead refuses a load that skips far into the future. Within a load, each day after today needs rows.
func checkAhead(dataset *catalog.Dataset, days day.Range) error {
	today := dataset.Schema.Tables[0].Day.Today()
	latest := today + mostDaysAheadAtFirst
	if len(dataset.Loads) > 0 {
		latest = max(today, dataset.Newest) + mostDaysAhead
	}
	if days.First > latest {
		return apitypes.Errorf(http.StatusBadRequest, apitypes.CodeFutureDay,
			"%s is %d days after today (%s); check the year, since a loaded day can't be taken back", days.First, int(days.First-today), today)
	}
	return nil
}
