package catalog

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/schema"
)

// addCodes updates the schema so that visits has a column with more codes, and returns the schema's new text.
func (l *feedLog) addCodes(count int) []byte {
	d, updated := l.dataset(), new(schema.Dataset)
	l.equal(json.Unmarshal(d.schemaJSON, updated), nil)
	column := &updated.Tables[0].Columns[0]
	for range count {
		column.Values = append(column.Values, fmt.Sprint(rand.Text(), " of a list"))
	}
	text, err := json.Marshal(updated.Pack())
	l.equal(err, nil)
	change := &catalogpb.UpdateDataset{Dataset: "health", SchemaPatch: makePatch(d.schemaJSON, text), BaseRevision: d.Revision}
	l.apply(&catalogpb.Entry{Change: &catalogpb.Entry_UpdateDataset{UpdateDataset: change}})
	return text
}

func TestAnUpdateLogsLittleAndIsAuditedInFull(t *testing.T) {
	l := newFeedLog(t)
	texts := [][]byte{l.addCodes(74_000), l.addCodes(3), l.addCodes(3)}
	if size := len(l.entries[4]); size > 4000 {
		t.Errorf("three more codes took %d bytes", size)
	}
	c := l.store()()
	defer c.Close()
	l.equal(len(c.View().Dataset("health").Schema.Tables[0].Columns[0].Values), 74_006)
	records, err := AllChanges(c)
	l.equal(err, nil)
	for i, text := range texts {
		l.equal(bytes.Equal(records[2+i].Schema, text), true)
	}

	other, patch := newFeedLog(t), decodeEntry(l.entries[4])
	other.addCodes(74_000)
	patch.GetUpdateDataset().BaseRevision = other.dataset().Revision
	if _, err := other.view.Apply(patch); !hasCode(err, CodeConflict) {
		t.Errorf("a patch to another text got %v", err)
	}
}

func BenchmarkTenYearsOfMonthlyCodes(b *testing.B) {
	l := newFeedLog(b)
	l.addCodes(74_000)
	for range 120 {
		l.addCodes(50)
	}
	open := l.store()
	c := open()
	defer c.Close()
	measureStart(b, c.config.Dir, func() any {
		c := open()
		l.equal(c.Close(), nil)
		return c
	})
}

func TestAReplacedLookupLeavesMemoryAndCanStillBeRead(t *testing.T) {
	l := newFeedLog(t)
	var versions []uint64
	var lookups []weak.Pointer[schema.Lookup]
	codes := []string{"a", "b", "c", "d"}
	for count := range codes {
		d := l.dataset()
		updated := *d.Schema
		updated.Lookups = []*schema.Lookup{{Name: "codes", Columns: []schema.LookupColumn{{Name: "code", Type: schema.Text, Values: codes[:count+1]}}}}
		text, err := json.Marshal(updated.Pack())
		l.equal(err, nil)
		change := &catalogpb.UpdateDataset{Dataset: "health", SchemaPatch: makePatch(d.schemaJSON, text), BaseRevision: d.Revision}
		l.apply(&catalogpb.Entry{Change: &catalogpb.Entry_UpdateDataset{UpdateDataset: change}})
		versions, lookups = append(versions, l.dataset().Revision), append(lookups, weak.Make(l.dataset().Schema.Lookups[0]))
	}
	runtime.GC()
	for i, version := range versions {
		if isKept := lookups[i].Value() != nil; isKept != (i == len(versions)-1) {
			t.Errorf("update %d: its lookup is in memory is %v", i, isKept)
		}
		lookup := l.dataset().SchemaAt(version).Lookup("codes")
		if whole := lookup.WithRows(); !slices.Equal(whole.Columns[0].Values, codes[:i+1]) || whole.Digest() != lookup.Digest() {
			t.Errorf("update %d: its lookup has %v", i, whole.Columns)
		}
	}
}

func TestTwoViewsKeepAnEqualCodeListOnce(t *testing.T) {
	l := newFeedLog(t)
	before := l.view
	l.addCodes(leastSharedValues)
	again := before.replay(decodeEntry(l.entries[len(l.entries)-1])).Dataset("health")
	l.equal(&again.Schema.Tables[0].Columns[0].Values[0] == &l.dataset().Schema.Tables[0].Columns[0].Values[0], true)
}

// AllChanges is for tests outside the package too.
func AllChanges(c *Catalog) (changes []apitypes.Change, _ error) {
	for change, err := range c.Changes(c.View().Version) {
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

func TestLargeEntriesLeaveMemoryAndAreReadFromTheFile(t *testing.T) {
	l := newFeedLog(t)
	for i := range 40 {
		change := &catalogpb.AddUser{Name: fmt.Sprint("user", i), Roles: uint32(Analyst), Token: storedToken(fmt.Sprint(i), time.Time{})}
		l.apply(&catalogpb.Entry{Id: bytes.Repeat([]byte{byte(i)}, 1<<20), Change: &catalogpb.Entry_AddUser{AddUser: change}})
	}
	c := l.store()()
	defer c.Close()
	if held := len(slices.Concat(c.log().recent...)); held > 16<<20 {
		t.Errorf("the recent entries take %d MiB", held>>20)
	}
	for version, want := range l.entries {
		got, err := c.log().after(uint64(version), 1)
		l.equal(err == nil && bytes.Equal(got[0], want), true)
	}
}

func TestSchemasKeepToTheirShareOfMemory(t *testing.T) {
	l := newFeedLog(t)
	l.addCodes(74_000)
	used, creation := l.view.schemaBytes(), func(text []byte) *catalogpb.Entry {
		change := &catalogpb.CreateDataset{SchemaJson: bytes.Replace(text, []byte(`"health"`), []byte(`"other"`), 1), Settings: encode(l.dataset().Settings)}
		return &catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: change}}
	}
	l.view.datasets = slices.Grow(l.view.datasets, 1)
	l.equal(l.view.checkRoomForSchema(creation(l.dataset().schemaJSON), 2*used), nil)
	l.equal(hasCode(l.view.checkRoomForSchema(creation(l.dataset().schemaJSON), used), CodeBadSchema), true)
	l.equal(l.view.checkRoomForSchema(creation(l.dataset().schemaLog.created), 1), nil)
	l.equal(l.view.datasets[:2][1] == nil, true)
}

func TestAListOfTooManySourcesIsNeverProposed(t *testing.T) {
	l := newFeedLog(t)
	c, names := l.store()(), slices.Repeat([]string{"a"}, 2*mostSources)
	defer c.Close()
	l.equal(hasCode(c.ExpectSources(t.Context(), "admin", "health", 0, names, day.All, 0), CodeInvalid), true)
	l.equal(hasCode(c.DeclareIDs(t.Context(), "admin", "health", IDDeclaration{Sources: names}), CodeInvalid), true)
}
