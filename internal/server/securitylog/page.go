package securitylog

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/cluster/transport"
)

// A Filter chooses events. Its zero value takes all. Those of the kinds omitted, start and stop say what the log lacks, so Kinds leaves none of them out.
type Filter struct {
	Since, Until time.Time // Until is not included
	User         string
	Kinds        []string
}

// matcher reads only the start of a line, whose first fields are always the time, the node, the kind and any user.
func (f Filter) matcher() func(line []byte) bool {
	since, until := f.Since.UTC().Format(apitypes.EventTime), f.Until.UTC().Format(apitypes.EventTime)
	var sample encoder
	sample.add(Event{User: f.User})
	_, user, _ := bytes.Cut(bytes.TrimSuffix(sample.Bytes(), []byte("}\n")), []byte(`"kind":""`))
	return func(line []byte) bool {
		head, rest, _ := bytes.Cut(line, []byte(`"kind":"`))
		kind, rest, isWhole := bytes.Cut(rest, []byte(`"`))
		switch {
		case !isWhole || len(head) < timeEnd || string(timeIn(line)) < since || !f.Until.IsZero() && string(timeIn(line)) >= until:
			return false
		case string(kind) == apitypes.EventStart || string(kind) == apitypes.EventStop:
			return true
		}
		return bytes.HasPrefix(rest, user) && (f.Kinds == nil || string(kind) == apitypes.EventOmitted || slices.Contains(f.Kinds, string(kind)))
	}
}

const timeStart, timeEnd = len(`{"time":"`), len(`{"time":"`) + len(apitypes.EventTime)

func timeIn(line []byte) []byte { return line[timeStart:timeEnd] }

// mostScannedBytes keeps each call short, however few events match.
const mostScannedBytes = 16 << 20

// A position is a byte of a stream. The zero value is its start.
type position struct{ File, Offset int64 }

// A pageRequest and its page travel as JSON.
type pageRequest struct {
	Filter Filter
	Stream streamID
	From   position
	Bytes  int // that are enough
}

type page struct {
	Lines     []byte
	Next      position
	IsLast    bool
	KeptSince time.Time // zero if the stream has no file
}

// Serve answers a call of the kind transport.SecurityLog.
func (l *Log) Serve(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	var request pageRequest
	if err := json.Unmarshal(payload, &request); err != nil || request.Stream < 0 || request.Stream >= streamCount {
		return nil, errors.New("the request for the security log is malformed")
	}
	if request.From == (position{}) {
		if err := l.flush(ctx); err != nil {
			return nil, err
		}
	}
	read, err := l.streams[request.Stream].read(request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(read)
}

func (f folder) read(request pageRequest) (p page, _ error) {
	files, err := f.list()
	if err != nil {
		return p, err
	}
	if len(files) > 0 {
		p.KeptSince = files[0].began
	}
	scanned, matches := 0, request.Filter.matcher()
	for _, each := range files {
		if each.number < request.From.File || each.began.Add(fileAge).Before(request.Filter.Since) {
			continue
		}
		if p.Next = (position{File: each.number}); each.number == request.From.File {
			p.Next = request.From
		}
		isFull := false
		err := f.scan(each, p.Next.Offset, func(line []byte) bool {
			if matches(line) && json.Valid(line) { // a power cut can leave anything
				p.Lines = append(p.Lines, line...)
			}
			p.Next.Offset, scanned = p.Next.Offset+int64(len(line)), scanned+len(line)
			isFull = len(p.Lines) >= request.Bytes || scanned >= mostScannedBytes
			return !isFull
		})
		if err != nil || isFull {
			return p, err
		}
	}
	p.IsLast = true
	return p, nil
}

// scan visits the whole lines of a file from an offset, until visit returns false.
func (f folder) scan(each file, offset int64, visit func(line []byte) bool) error {
	opened, err := f.disk.Open(f.path(each))
	if errors.Is(err, fs.ErrNotExist) { // it has just been pruned
		return nil
	} else if err != nil {
		return err
	}
	defer opened.Close()
	lines := bufio.NewReaderSize(io.NewSectionReader(opened, offset, math.MaxInt64-offset), 64<<10)
	for {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF || err == nil && !visit(line) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
