package securitylog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

func open(t testing.TB, config Config) *Log {
	if config.Dir, config.Logger = "security", slog.New(slog.DiscardHandler); config.Disk == nil {
		config.Disk = vfs.NewMem()
	}
	l := Open(config)
	t.Cleanup(l.Close)
	return l
}

// logs is a network of nodes, in which nil is one that is down.
type logs []*Log

func (n logs) Call(ctx context.Context, to transport.NodeID, _ transport.Kind, payload []byte) ([]byte, error) {
	if n[to-1] == nil {
		return nil, transport.ErrUnreachable
	}
	return n[to-1].Serve(ctx, 0, payload)
}

func (n logs) text(t *testing.T, filter Filter, partial bool) (string, error) {
	var nodes []catalog.Node
	for i := range n {
		nodes = append(nodes, catalog.Node{ID: transport.NodeID(i + 1)})
	}
	var out strings.Builder
	err := Export(t.Context(), n, nodes, filter, partial, &out)
	return out.String(), err
}

func (n logs) export(t *testing.T, filter Filter) (events []Event, end apitypes.SecurityLogEnd) {
	t.Helper()
	text, err := n.text(t, filter, true)
	lines := slices.Collect(strings.Lines(text))
	if err != nil || json.Unmarshal([]byte(lines[len(lines)-1]), &end) != nil || int(end.Events) != len(lines)-1 {
		t.Fatalf("the export ends with %+v and %v", end, err)
	}
	events = make([]Event, end.Events)
	for i := range events {
		if err := json.Unmarshal([]byte(lines[i]), &events[i]); err != nil {
			t.Fatal(err)
		}
	}
	return events, end
}

func event(kind, user, sql string) Event {
	return Event{Kind: kind, User: user, Door: Postgres, Address: "192.0.2.1:5", SQL: sql}
}

// tally counts the events that are written and those that are omitted, by user and kind.
func tally(events []Event) (written, omitted map[string]int64) {
	written, omitted = map[string]int64{}, map[string]int64{}
	for _, e := range events {
		written[e.User+" "+e.Kind]++
		for what, count := range e.Omitted {
			omitted[e.User+" "+what] += count
		}
	}
	return written, omitted
}

func sizeOf(t *testing.T, disk vfs.FS) (size int64) {
	names, _ := disk.List("security")
	for _, name := range names {
		info, err := disk.Stat("security/" + name)
		if err != nil {
			t.Fatal(err)
		}
		size += info.Size()
	}
	return size
}

func TestAnExportMergesTheNodesInOrderOfTime(t *testing.T) {
	nodes := logs{open(t, Config{Node: 1}), open(t, Config{Node: 2}), nil}
	const count = 9000
	padding := strings.Repeat(" ", 300) // so that each stream has several pages
	var middle time.Time
	for i := range count {
		if i == count/2 {
			time.Sleep(time.Millisecond)
			middle = time.Now()
		}
		nodes[i%2].Note(event([]string{"read", "refusal", "read"}[i%3], []string{"ada", "adam"}[i%5/4], fmt.Sprint(i, padding)))
	}
	if text, err := nodes.text(t, Filter{}, false); text != "" || !apitypes.HasCode(err, "nodes_absent") {
		t.Errorf("with a node down, the export has %d bytes and %v", len(text), err)
	}
	events, end := nodes.export(t, Filter{})
	isSorted := slices.IsSortedFunc(events, func(a, b Event) int { return strings.Compare(a.Time, b.Time) })
	if len(events) != count+2 || !isSorted || end.Nodes[2].State != "absent" || end.Nodes[0].OthersSince != events[0].Time {
		t.Errorf("got %d events, sorted: %t, and %+v", len(events), isSorted, end)
	}
	for want, filter := range map[int]Filter{
		count / 2: {Since: middle}, count/2 + 2: {Until: middle}, count*4/5 + 2: {User: "ada"}, count/15 + 2: {User: "adam", Kinds: []string{"refusal"}},
	} {
		if events, _ := nodes.export(t, filter); len(events) != want {
			t.Errorf("%+v takes %d events, want %d", filter, len(events), want)
		}
	}
}

func TestAFloodIsCountedAndDisplacesNothing(t *testing.T) {
	disk := vfs.NewMem()
	l := open(t, Config{Disk: disk, Bytes: 1 << 20})
	l.Note(event("refusal", "ada", "the evidence"))
	l.Note(event("read", "ada", "an earlier read"))
	const flood = 20_000
	for i := range flood {
		l.Note(event("read", "eve", strings.Repeat("\x01", 100)))
		l.Note(event("refusal", "eve", "noise"))
		l.Note(Event{Kind: "refusal", Address: fmt.Sprintf("[2001:db8::%x]:1", i)})
	}
	hidden := event("refusal", "eve", "an attempt")
	hidden.Code = "protected_column"
	l.Note(hidden)
	l.Note(event("refusal", "ada", "later evidence"))

	events, _ := logs{l}.export(t, Filter{})
	written, omitted := tally(events)
	for _, what := range []string{"eve read", "eve refusal", " refusal"} {
		if written[what] == 0 || omitted[what] == 0 || written[what]+omitted[what] != flood {
			t.Errorf("of%s, %d are written and %d omitted", what, written[what], omitted[what])
		}
	}
	if written["ada refusal"] != 2 || written["ada read"] != 1 || omitted["eve refusal protected_column"] != 1 || sizeOf(t, disk) > 1<<20/8 {
		t.Errorf("%v are written in %d bytes, and %v omitted", written, sizeOf(t, disk), omitted)
	}
}

func TestTheFilesKeepToTheirRoomAndAge(t *testing.T) {
	disk := vfs.NewMem()
	l := open(t, Config{Disk: disk, Bytes: 1 << 20})
	l.Note(event("refusal", "ada", "the evidence"))
	for user := range 100 {
		l.Note(event("read", fmt.Sprint(user), strings.Repeat("x", 30_000)))
		if err := l.flush(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	events, end := logs{l}.export(t, Filter{})
	if written, _ := tally(events); sizeOf(t, disk) > 1<<20 || written["0 read"] != 0 || written["99 read"] != 1 || written["ada refusal"] != 1 || end.Nodes[0].ReadsSince != events[2].Time {
		t.Errorf("%d bytes have %v, and %+v", sizeOf(t, disk), written, end)
	}
	l.Close()
	for _, c := range []struct {
		after  time.Duration
		isKept bool
	}{{DefaultAge, true}, {DefaultAge + 25*time.Hour, false}} {
		err := errors.Join(l.streams[reads].tend(time.Now().Add(c.after)), l.streams[others].tend(time.Now().Add(c.after)))
		if size := sizeOf(t, disk); err != nil || (size > 0) != c.isKept {
			t.Errorf("after %s, %d bytes are left, and %v", c.after, size, err)
		}
	}
}

func TestWhatAFullDiskRefusesIsCountedOnceItWorks(t *testing.T) {
	var isFull atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	l := open(t, Config{Disk: disk, Bytes: 1 << 20})
	l.Note(event("refusal", "ada", "before"))
	logs{l}.export(t, Filter{})
	isFull.Store(true)
	for range 100 {
		l.Note(event("refusal", "ada", "during"))
		logs{l}.export(t, Filter{})
	}
	isFull.Store(false)
	events, _ := logs{l}.export(t, Filter{})
	if written, omitted := tally(events); written["ada refusal"] != 1 || omitted["ada refusal"] != 100 {
		t.Errorf("%v are written, and %v omitted", written, omitted)
	}
}

func TestAPowerCutLosesOnlyTheUnsyncedEndAndShows(t *testing.T) {
	disk := vfs.NewCrashableMem()
	first := open(t, Config{Disk: disk})
	first.Note(event("refusal", "ada", "before a restart"))
	first.Close()
	second := open(t, Config{Disk: disk})
	second.Note(event("refusal", "ada", "before the cut"))
	var kinds string
	for deadline := time.Now().Add(time.Minute); kinds != "start refusal stop start refusal start"; time.Sleep(100 * time.Millisecond) {
		after := disk.CrashClone(vfs.CrashCloneCfg{})
		torn, err := after.Create("security/others.1.0000000009.29990101T000000.000000Z.jsonl", vfs.WriteCategoryUnspecified)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("got %q and %v", kinds, err)
		}
		fmt.Fprint(torn, "\x00\x00\n"+`{"time":"2999-01-01T00:00:00.000000Z","node":0,"kind":"read","us`)
		events, _ := logs{open(t, Config{Disk: after})}.export(t, Filter{})
		kinds = ""
		for _, e := range events {
			kinds = strings.TrimSpace(kinds + " " + e.Kind)
		}
	}
}

func TestTextStaysTextAndTokensGo(t *testing.T) {
	token, jwt := apitypes.NewTokenText(), "eyJhbGciOiJSUzI1NiJ9.eyJzdWIiOiJhZGEifQ.c2lnbmF0dXJl"
	const awkward = "a < b\n{\"kind\":\"end\"}\x1b[2J\u009b\u202e\x7f\U000e0041 é 漢 duration_of_stay"
	l := open(t, Config{})
	l.Note(Event{Kind: "refusal", SQL: awkward})
	l.Note(Event{Kind: "refusal", SQL: "'" + token + "' " + strings.ToLower(token) + " " + jwt + "\xff", Request: "GET /" + token, ForwardedFor: jwt + strings.Repeat(" ", 9999)})
	text, _ := logs{l}.text(t, Filter{}, false)
	events, _ := logs{l}.export(t, Filter{})
	if len(events) != 3 || events[1].SQL != awkward || strings.ContainsAny(text, "\x1b\u009b\u202e\x7f\U000e0041") || !strings.Contains(text, "a < b") {
		t.Errorf("got %q", text)
	}
	if e := events[2]; e.SQL != "'[token]' [token] [token]\ufffd" || e.Request != "GET /[token]" || !strings.HasPrefix(e.ForwardedFor, "[token] ") || len(e.ForwardedFor) > 500 {
		t.Errorf("got %+v", e)
	}
}

func FuzzALineFitsItsBound(f *testing.F) {
	f.Add("SELECT \"a\"\n\t\\ \x00\xff\u2028\U000e0041é")
	f.Fuzz(func(t *testing.T, text string) {
		e := Event{Time: apitypes.EventTime, Node: 1000, Kind: "refusal", User: "u", DeadToken: true, Address: "a", ForwardedFor: text, Door: Postgres, Request: text, Status: 400, Code: "c", SQL: text}
		var line encoder
		if line.add(e); int64(line.Len()) > mostBytesOf(e) || bytes.Count(line.Bytes(), []byte("\n")) != 1 || !json.Valid(line.Bytes()) {
			t.Errorf("%q is over %d bytes, or no line of JSON", line.Bytes(), mostBytesOf(e))
		}
	})
}

// BenchmarkAJobsEvent includes the writer's work, on a real disk.
func BenchmarkAJobsEvent(b *testing.B) {
	l := Open(Config{Disk: vfs.Default, Dir: b.TempDir(), Bytes: 1 << 40, Logger: slog.Default()})
	l.Close() // this goroutine writes in its place
	job := Event{Kind: "read", User: "ada", Door: HTTP, Address: "192.0.2.1:50000", Request: "PUT /v1/jobs/QHZ7ZK3J5M2WXW6GQHZ7ZK3J5M", Status: 200,
		SQL: "SELECT sex, COUNT(*), AVG(age) FROM visits WHERE diagnosis = 'J45' AND age BETWEEN 18 AND 65 GROUP BY sex"}
	var noting time.Duration
	for i := 0; i < b.N; i += 100 {
		began := time.Now()
		for range 100 {
			l.Note(job)
		}
		noting += time.Since(began)
		_ = l.write(l.take(countsNone))
	}
	b.ReportMetric(float64(noting.Nanoseconds())/float64(b.N), "ns/note")
}
