// Package audit writes a dataset's ledger as a signed file, and checks such a
// file offline, by itself and against the answers that analysts were given.
// docs/auditor.md specifies the file.
//
// The simple version stops the world and copies every shard. A live cluster's
// shards are read at different moments, so a job that spans shards can show on
// one and not yet on another. The exporter therefore reads every shard twice.
// The first round only notes each log's length, as Shard.Settled. A charge
// within that length was decided before the second round began, and a job is
// decided only once all its shards hold it. So:
//
//   - A job with a charge within any shard's Settled has, in the export, its
//     home's charge, and a charge or an open hold on each of its other shards.
//   - Every answer released before the export began is such a job.
//   - Any other job that shows at all was decided during the export. It may
//     lack parts, and still counts on all its days.
package audit

import (
	"bufio"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"time"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/canonical"
	"ration/internal/ledger"
)

// The formats of an export.
const (
	// FormatV1 is signed with the key in its header.
	FormatV1 = 1
	// FormatV2 has rotations among its changes, and is signed with the key of the last.
	FormatV2 = 2
	// FormatV3 marks the charges whose answers are stored, and may divide its cap among a patient's days.
	FormatV3 = 3
	// FormatV4 has slices and restores.
	FormatV4 = 4
	// FormatV5 has restores that keep the counters of slices. An export with none has format 4.
	FormatV5 = 5
	// FormatV6 may have wide charges. Only a dataset with a patient share has it.
	FormatV6 = 6
	// FormatV7 may have charges of projects. Only a dataset that has had a project has it.
	FormatV7 = 7
)

// Export is one dataset's ledger, as read from a live cluster.
type Export struct {
	Dataset string
	Taken   time.Time
	// FirstKey names the cluster.
	FirstKey ed25519.PublicKey
	// Changes yields the whole catalog as it was after the shards were read, or ends with an error. It is read twice.
	Changes iter.Seq2[apitypes.Change, error]
	// CatalogUnconfirmed is set if the node could not reach a majority of the catalog, so Changes may lack the newest.
	CatalogUnconfirmed bool
	// HasShare is set if the dataset has a patient share.
	HasShare bool
	// IsLostUser, if set, reports whether the catalog has lost an analyst, and has given their place to another.
	IsLostUser func(analyst uint32) bool
	Shards     []Shard
}

// Shard is one shard's state at one moment.
type Shard struct {
	// Settled is how long the log was before any shard's state was read.
	Settled uint64
	Charges uint64
	Chain   []byte
	// Log yields the Charges entries, or ends with an error.
	Log    iter.Seq2[ledger.Charge, error]
	Holds  []ledger.Charge
	Blocks []budget.Block
	// Restores has the length of the log at each restore.
	Restores []uint64
	// ExactRestores are the places in Restores of those that kept the counters of slices.
	ExactRestores []uint32
	// Absent says that the shard has days of the dataset, and could not be read.
	Absent bool
}

// Empty returns a shard with nothing in it.
func Empty(absent bool) Shard {
	return Shard{Absent: absent, Chain: make([]byte, sha256.Size), Log: func(func(ledger.Charge, error) bool) {}}
}

// format returns the oldest format that can hold the export.
func (e *Export) format() (int, error) {
	for change, err := range e.Changes {
		if err != nil || change.Project != nil && change.Dataset == e.Dataset {
			return FormatV7, err
		}
	}
	if e.HasShare {
		return FormatV6, nil
	} else if slices.ContainsFunc(e.Shards, func(shard Shard) bool { return len(shard.ExactRestores) > 0 }) {
		return FormatV5, nil
	}
	return FormatV4, nil
}

// Write streams the export as JSON Lines. Only a complete one ends with a
// signature, so what was written before an error never verifies. The key must
// be the one in force after the last of the changes.
func (e *Export) Write(w io.Writer, key ed25519.PrivateKey) error {
	digest := sha256.New()
	// The buffer keeps its first error, which the check of each charge and Flush report.
	out := bufio.NewWriterSize(io.MultiWriter(digest, w), 256<<10)
	unconfirmed := ""
	if e.CatalogUnconfirmed {
		unconfirmed = `,"catalog":"unconfirmed"`
	}
	format, err := e.format()
	if err != nil {
		return err
	}
	fmt.Fprintf(out, `{"type":"header","format":%d,"dataset":%s,"shards":%d,"public_key":"%x","taken":"%s"%s}`+"\n",
		format, canonical.AppendString(nil, e.Dataset), len(e.Shards), e.FirstKey, e.Taken.UTC().Format(time.RFC3339), unconfirmed)
	for change, err := range e.Changes {
		if err != nil {
			return err
		}
		text, err := json.Marshal(change)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, `{"type":"change",%s`+"\n", text[1:])
	}
	for index, shard := range e.Shards {
		if shard.Absent {
			fmt.Fprintf(out, `{"type":"absent","shard":%d}`+"\n", index)
			continue
		}
		fmt.Fprintf(out, `{"type":"shard","shard":%d,"settled":%d,"charges":%d,"chain":"%x"}`+"\n", index, shard.Settled, shard.Charges, shard.Chain)
		for i, charges := range shard.Restores {
			kind := "restore"
			if slices.Contains(shard.ExactRestores, uint32(i)) {
				kind = "exact_restore"
			}
			fmt.Fprintf(out, `{"type":"%s","charges":%d}`+"\n", kind, charges)
		}
		for charge, err := range shard.Log {
			if err == nil {
				_, err = out.Write(e.appendCharge(out.AvailableBuffer(), "charge", charge))
			}
			if err != nil {
				return err
			}
		}
		for _, hold := range shard.Holds {
			out.Write(e.appendCharge(out.AvailableBuffer(), "hold", hold))
		}
		for _, b := range shard.Blocks {
			fmt.Fprintf(out, `{"type":"block","day":"%s","cap":"%s","unlocked":"%s","held":"%s","spent":"%s"`, b.Day, b.Cap, b.Unlocked, b.Held, b.AllSpent())
			if b.WrittenOff > 0 {
				fmt.Fprintf(out, `,"written_off":"%s"`, b.WrittenOff)
			}
			if b.Wide > 0 {
				fmt.Fprintf(out, `,"wide":"%s"`, b.Wide)
			}
			fmt.Fprintln(out, "}")
		}
	}
	if err := out.Flush(); err != nil {
		return err
	}
	_, err = io.WriteString(w, endLine(digest.Sum(nil), key))
	return err
}

func endLine(digest []byte, key ed25519.PrivateKey) string {
	signature := base64.StdEncoding.EncodeToString(ed25519.Sign(key, statement(digest)))
	return fmt.Sprintf(`{"type":"end","sha256":"%x","signature":"%s"}`+"\n", digest, signature)
}

// statement is what an export's signature covers. No receipt starts like it.
func statement(digest []byte) []byte { return fmt.Appendf(nil, "ration audit export %x", digest) }

func (e *Export) appendCharge(line []byte, kind string, c ledger.Charge) []byte {
	line = append(append(line, `{"type":"`...), kind...)
	line = strconv.AppendUint(append(line, `","millis":`...), uint64(c.Millis), 10)
	line = strconv.AppendUint(append(line, `,"analyst":`...), uint64(c.Exported().Analyst), 10)
	if e.IsLostUser != nil && e.IsLostUser(c.Analyst) {
		line = append(line, `,"lost_user":true`...)
	}
	line = c.Days.First.Append(append(line, `,"from":"`...))
	line = c.Days.Last.Append(append(line, `","to":"`...))
	line = c.Cost.Append(append(line, `","cost":"`...))
	line = strconv.AppendUint(append(line, `","home":`...), uint64(c.Home), 10)
	line = strconv.AppendUint(append(line, `,"term":`...), c.Term, 10)
	line = strconv.AppendUint(append(line, `,"sequence":`...), c.Sequence, 10)
	if c.Sliced.Slice != "" {
		line = receipt.AppendSlice(append(line, `,"slice":`...), c.Sliced)
		line = strconv.AppendUint(append(line, `,"version":`...), c.Sliced.Version, 10)
	}
	if c.Wide.Cost != 0 {
		line = receipt.AppendWide(append(line, `,"wide":`...), c.Wide)
	}
	if c.Project != 0 {
		line = strconv.AppendUint(append(line, `,"project":`...), c.Project, 10)
	}
	if c.OnBase {
		line = append(line, `,"on_base":true`...)
	}
	if len(c.Seal) > 0 {
		line = hex.AppendEncode(append(line, `,"seal":"`...), c.Seal)
		line = canonical.AppendString(append(line, `","job":`...), c.ID)
	}
	if c.Mark != nil {
		line = append(hex.AppendEncode(append(line, `,"mark":"`...), c.Mark), '"')
	}
	return append(line, "}\n"...)
}

func readCharge(line canonical.Value) (ledger.Charge, error) {
	charge := ledger.Charge{
		Millis: int64(line.Get("millis").Whole(64)), Analyst: uint32(line.Get("analyst").Whole(32)), Days: line.Days(), Cost: line.Get("cost").Rho(),
		Home: uint32(line.Get("home").Whole(32)), Term: line.Get("term").Whole(64), Sequence: line.Get("sequence").Whole(64),
	}
	if isLostUser(charge.Analyst) {
		return charge, errors.New("its analyst is no user's place")
	} else if line.Get("lost_user").True() {
		charge.Analyst = ledger.TaggedAnalyst(charge.Analyst, 0)
	}
	if line.Get("slice").Present() {
		var err error
		if charge.Sliced, err = receipt.ReadSlice(line.Get("slice"), charge.Cost); err != nil {
			return charge, err
		}
		charge.Sliced.Version, charge.OnBase = line.Get("version").Whole(64), line.Get("on_base").True()
	} else if line.Get("wide").Present() {
		var err error
		if charge.Wide, err = receipt.ReadWide(line.Get("wide"), charge.Cost); err != nil {
			return charge, err
		}
	}
	if line.Get("project").Present() {
		charge.Project = line.Get("project").Whole(64)
	}
	if line.Get("seal").Present() {
		seal := line.Get("seal").Hash()
		charge.Seal, charge.ID = seal[:], line.Get("job").Text()
	}
	if !line.Get("mark").Present() {
		return charge, nil
	}
	mark, err := hex.DecodeString(line.Get("mark").Text())
	if err != nil || len(mark) != ledger.MarkBytes {
		return charge, fmt.Errorf("its mark is not %d bytes in hexadecimal", ledger.MarkBytes)
	}
	charge.Mark = mark
	return charge, nil
}
