// Package record is the format in which a fault test writes down all that it
// did and saw. It is the only thing that the traffic, the faults and the checker share.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"time"

	"ration/client"
)

// File is the record in a run's folder: gzipped JSON Lines of Events.
const File = "record.jsonl.gz"

// Export is where a dataset's last audit export is kept.
func Export(dir, dataset string) string { return filepath.Join(dir, dataset+".export") }

// EarlierExport is where one that was taken under load is kept, if any was.
func EarlierExport(dir, dataset string) string { return filepath.Join(dir, dataset+".earlier") }

// Kind says what an Event is, and so which of its fields are set.
type Kind string

// The kinds of event.
const (
	Layout  Kind = "layout"  // Began, and the Members that the shards moved to from Start to End
	Dataset Kind = "dataset" // Dataset and Cap
	Load    Kind = "load"    // Dataset, Days, Generation, and Version and Ready, or Error
	Job     Kind = "job"     // a request about Analyst's job ID, with Token; a PUT has Request
	Balance Kind = "balance" // a read of Dataset's budget
	Closing Kind = "closing" // the same, once every job is resolved
	Holds   Kind = "holds"   // a read of the holds in doubt
	Bait    Kind = "bait"    // Dataset's only jobs were sent from Start, and their home was struck at End
	Fault   Kind = "fault"   // Name disturbed Nodes
	Split   Kind = "split"   // no byte passed between Nodes and the rest
	Calm    Kind = "calm"    // faults and traffic have stopped
	Problem Kind = "problem" // Error is a failure that leaves no other trace

	// Revocation is one try at revoking Analyst's tokens up to Token.
	Revocation Kind = "revocation"
	// Limit gave Analyst their only limit on Dataset, which is Cap. Without Error it was confirmed.
	Limit Kind = "limit"
	// Late is a change that is first sent once a later one to the same thing is confirmed.
	Late Kind = "late"
	// Append added one row, tagged Generation. Without Error it was confirmed.
	Append Kind = "append"
	// Tally has in Body how many rows each tag has, once every append is over.
	Tally Kind = "tally"

	// These are of the dashboard, which has no Dataset event.
	Night       Kind = "night"        // an append to Days, after so many Tries, and Ready
	Report      Kind = "report"       // a PUT of job ID, for each of Days' counts
	SharedSpend Kind = "shared-spend" // its closing balance
	Purchase    Kind = "purchase"     // has in Body the receipt of a job that bought its shared table
)

// Event is something that lasted from Start to End, counted from the start of the run.
type Event struct {
	Kind  Kind          `json:"kind"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`

	Node   int             `json:"node,omitempty"` // that was asked, from 1
	Method string          `json:"method,omitempty"`
	Status int             `json:"status,omitempty"` // 0 if no whole reply came
	Body   json.RawMessage `json:"body,omitempty"`
	Error  string          `json:"error,omitempty"`

	Analyst string   `json:"analyst,omitempty"`
	Token   int      `json:"token,omitempty"` // counts the analyst's tokens from 0
	ID      string   `json:"id,omitempty"`
	Request *Request `json:"request,omitempty"`

	Dataset    string       `json:"dataset,omitempty"`
	Cap        client.Rho   `json:"cap,omitempty"`
	Days       client.Range `json:"days,omitzero"`
	Generation int          `json:"generation,omitempty"`
	Version    uint64       `json:"version,omitempty"`
	Tries      int          `json:"tries,omitempty"`
	Ready      bool         `json:"ready,omitempty"`

	Name    string    `json:"name,omitempty"`
	Nodes   []int     `json:"nodes,omitempty"`
	Members [][]int   `json:"members,omitempty"` // by shard
	Began   time.Time `json:"began,omitzero"`    // the start of the run
}

// Writer appends to a record. It is safe for concurrent use.
type Writer struct {
	Began time.Time

	mutex   sync.Mutex
	file    *os.File
	zipped  *gzip.Writer
	encoder *json.Encoder
	err     error
}

// Create starts a record, and its clock, in a folder that has none.
func Create(dir string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, File), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	encoder := json.NewEncoder(zipped)
	encoder.SetEscapeHTML(false)
	return &Writer{Began: time.Now(), file: file, zipped: zipped, encoder: encoder}, nil
}

// Now reads the record's clock.
func (w *Writer) Now() time.Duration { return time.Since(w.Began) }

// Add writes an event that has just ended.
func (w *Writer) Add(event Event) {
	event.End = w.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(event)
	}
}

// Fail records a Problem, if err is one.
func (w *Writer) Fail(err error) {
	if err != nil {
		w.Add(Event{Kind: Problem, Start: w.Now(), Error: err.Error()})
	}
}

// Close finishes the record, and reports any write that failed.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.zipped.Close(), w.file.Close())
}

// Read yields the events of a folder's record, and at most one error, last.
func Read(dir string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		file, err := os.Open(filepath.Join(dir, File))
		if err != nil {
			yield(Event{}, err)
			return
		}
		defer file.Close()
		zipped, err := gzip.NewReader(file)
		if err != nil {
			yield(Event{}, err)
			return
		}
		for decoder := json.NewDecoder(zipped); ; {
			var event Event
			if err := decoder.Decode(&event); err == io.EOF || !yield(event, err) || err != nil {
				return
			}
		}
	}
}
