package audit

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash"
	"io"

	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/canonical"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

// Options name the evidence from outside the export. Without any, the audit fails, since anybody could have made the export.
type Options struct {
	// Answers were received before the export began. Each file must have some of this dataset.
	Answers []AnswerFile
	// Earlier is an older export, which this one must extend.
	Earlier io.Reader
	// PublicKey must have signed the export, or be an earlier key of the same cluster.
	PublicKey ed25519.PublicKey
	// PatientDays lists the k for which to bound a patient seen on k days. Nil
	// chooses some, up to the most that a patient can have.
	PatientDays []int
	// Strict makes a problem of each thing that the report would list as not seen.
	Strict bool

	sortLimits sortLimits // only tests set them
}

// AnswerFile holds job replies, one to a line.
type AnswerFile struct {
	Name string
	io.Reader
}

// Verify checks an export. Whatever is wrong with the evidence is in the
// report's Problems; an error means that a file could not be read or written.
// What it must know of each job goes to temporary files, and not to memory.
func Verify(export io.Reader, options Options) (*Report, error) {
	limits := cmp.Or(options.sortLimits, standardSortLimits)
	v := newVerifier(limits)
	defer v.close()
	if options.Earlier != nil {
		earlier := newVerifier(limits)
		defer earlier.close()
		earlier.onPayment = func(paid mention) {
			v.addSealUse(sealUse{seal: paid.seal, line: fromEarlier, terms: paid.terms, answer: paid.answer})
		}
		if err := earlier.check(options.Earlier, Options{}); err != nil {
			return nil, fmt.Errorf("the earlier export: %w", err)
		}
		if problems := earlier.report.Problems; len(problems) > 0 {
			v.fail(CodeBadEarlier, "the earlier export fails by itself: %s", problems[0].Message)
		} else {
			v.earlier, v.unseen.absentEarlier = new(earlier.marks), earlier.unseen.absent
		}
	}
	if err := v.check(export, options); err != nil {
		return nil, err
	}
	if v.ended && options.PublicKey == nil && options.Earlier == nil && len(options.Answers) == 0 {
		v.fail(CodeNotSeen, "nothing shows that this cluster signed the export: give --key, --earlier or --answers")
		v.report.Valid = false
	}
	return v.report, nil
}

// check fills in the report.
func (v *verifier) check(export io.Reader, options Options) error {
	if len(options.Answers) > 0 || options.Earlier != nil {
		v.onPayment = func(paid mention) {
			v.addSealUse(sealUse{seal: paid.seal, line: fromLedger, terms: paid.terms, whole: paid.whole, answer: paid.answer})
		}
	}
	if err := v.read(export); err != nil {
		return fmt.Errorf("read the export: %w", err)
	}
	if !v.ended || v.sortError() != nil {
		return v.sortError()
	}
	if options.PublicKey != nil && !v.keys.Has(options.PublicKey) {
		v.fail(CodeWrongKey, "the export is signed with the key %x, not with %x or a successor",
			v.keys.Newest(), options.PublicKey)
	}
	for _, file := range options.Answers {
		if err := v.readAnswers(file); err != nil {
			return fmt.Errorf("read %s: %w", file.Name, err)
		}
	}
	v.checkSealUses()
	v.countForgottenPurchases()
	v.checkMentions()
	v.checkUnseenHomes()
	v.checkWriteOffs()
	v.checkSpend()
	v.checkShare()
	v.checkProjects()
	v.listNotSeen(options)
	v.conclude(options.PatientDays)
	return v.sortError()
}

// mark is a point in a hash-chained log.
type mark struct {
	length uint64
	chain  [sha256.Size]byte
}

// marks are all that a later export must agree with.
type marks struct {
	key     ed25519.PublicKey // the first
	dataset string
	changes mark
	chains  []shortHash // after each change
	heads   []mark      // one for each shard read so far
	// kept has, by shard, the length of its log at each restore.
	kept       map[int][]uint64
	writtenOff map[day.Day]privacy.Rho
	fees       map[day.Day]privacy.Rho   // what each day of a shard that was never restored has written off to pay for lanes
	purchases  map[purchaseName]purchase // of shared tables, as the shards' charges are read
}

// uncharged returns the part of a day's spend that no job was charged.
func (m *marks) uncharged(d day.Day) privacy.Rho { return m.writtenOff[d] + m.fees[d] }

type verifier struct {
	marks
	history
	jobs
	keys     receipt.Keys
	report   *Report
	earlier  *marks
	digest   hash.Hash // of the lines so far
	shards   int
	shard    *shardLog // the one being read
	days     []day.Day // those with a block line
	unseen   unseen
	restores restores
	share    patientShare
	answerLines
	// broken means that a line could not be read, and the rest was not tried.
	broken, ended bool
}

func newVerifier(limits sortLimits) *verifier {
	return &verifier{
		report: &Report{Problems: []Problem{}}, digest: sha256.New(), history: newHistory(), jobs: newJobs(limits),
		unseen: newUnseen(), share: patientShare{spent: totals{}}, restores: newRestores(),
		marks: marks{kept: map[int][]uint64{}, writtenOff: map[day.Day]privacy.Rho{}, fees: map[day.Day]privacy.Rho{}, purchases: map[purchaseName]purchase{}},
	}
}

// line is any line of an export, with the fields of its type.
type line struct {
	kind   string
	err    error
	charge ledger.Charge
	other  *otherLine
}

// otherLine keeps the fields of the rare lines out of the many charges.
type otherLine struct {
	format, shards, shard, settled uint64
	dataset, taken, signature      string
	hash                           [sha256.Size]byte
	head                           mark
	catalogUnconfirmed             bool
	block                          budget.Block
}

func parseLine(reader *canonical.Reader, text []byte) line {
	object := reader.Read(text)
	l := line{kind: object.Get("type").Text()}
	switch get := object.Get; l.kind {
	case "charge", "hold":
		l.charge, l.err = readCharge(object)
	case "header":
		l.other = &otherLine{format: get("format").Whole(32), dataset: get("dataset").Text(), shards: get("shards").Whole(16), hash: get("public_key").Hash(), taken: get("taken").Text()}
		l.other.catalogUnconfirmed = get("catalog").Present()
	case "shard":
		l.other = &otherLine{shard: get("shard").Whole(16), settled: get("settled").Whole(64), head: mark{get("charges").Whole(64), get("chain").Hash()}}
	case "absent":
		l.other = &otherLine{shard: get("shard").Whole(16)}
	case "block":
		l.other = &otherLine{block: budget.Block{Day: get("day").Day(), Cap: get("cap").Rho(), Unlocked: get("unlocked").Rho(), Held: get("held").Rho(), Spent: get("spent").Rho()}}
		if get("written_off").Present() {
			l.other.block.WrittenOff = get("written_off").Rho()
		}
		if get("wide").Present() {
			l.other.block.Wide = get("wide").Rho()
		}
	case "restore", "exact_restore":
		l.other = &otherLine{head: mark{length: get("charges").Whole(64)}}
	case "end":
		l.other = &otherLine{hash: get("sha256").Hash(), signature: get("signature").Text()}
	}
	l.err = cmp.Or(reader.Err(), l.err)
	return l
}

func (v *verifier) read(export io.Reader) error {
	err := eachLine(export, parseLine, func(number int, text []byte, l *line) bool {
		if l.err == nil {
			l.err = v.take(number, text, l)
		}
		if v.broken = l.err != nil; v.broken {
			v.fail(CodeMalformed, "line %d of the export is unusable: %v", number, l.err)
		}
		v.digest.Write(text)
		return !v.broken && v.sortError() == nil
	})
	if !v.broken && !v.ended {
		v.fail(CodeIncomplete, "the export has no end line, so it was cut short: export again")
	}
	return err
}

// take checks one line. It returns an error if the line does not belong here.
func (v *verifier) take(number int, text []byte, l *line) error {
	switch {
	case v.ended:
		return fmt.Errorf("it follows the end line")
	case l.kind == "header" && number == 1:
		return v.begin(l.other)
	case number == 1:
		return fmt.Errorf("it is not the header of an export")
	case l.kind == "change" && len(v.heads) == 0:
		return v.change(text)
	case l.kind == "shard" && v.isNextShard(l.other.shard):
		v.closeShard()
		v.openShard(l.other.head, l.other.settled)
	case l.kind == "absent" && v.isNextShard(l.other.shard):
		v.closeShard()
		v.skipShard()
	case (l.kind == "restore" || l.kind == "exact_restore") && v.shard != nil && v.shard.at.length == 0:
		v.kept[v.shard.index] = append(v.kept[v.shard.index], l.other.head.length)
		if v.report.Restores++; l.kind == "restore" {
			v.shard.foldsAt = append(v.shard.foldsAt, l.other.head.length)
		}
	case l.kind == "charge" && v.shard != nil:
		v.charge(l.charge)
	case l.kind == "hold" && v.shard != nil:
		v.hold(l.charge)
	case l.kind == "block" && v.shard != nil:
		v.block(l.other.block)
	case l.kind == "end" && len(v.heads) == v.shards:
		v.closeShard()
		v.end(l.other)
	default:
		return fmt.Errorf("a line of type %.20q cannot come here, so lines are missing or out of order", l.kind)
	}
	return nil
}

func (v *verifier) isNextShard(shard uint64) bool {
	return shard == uint64(len(v.heads)) && len(v.heads) < v.shards && v.schema != nil
}

func (v *verifier) begin(header *otherLine) error {
	if header.format < FormatV1 || header.format > FormatV7 {
		return fmt.Errorf("it has format %d: use a newer version of Ration", header.format)
	}
	if header.shards == 0 {
		return fmt.Errorf("it names no shards")
	}
	v.key, v.dataset, v.shards = header.hash[:], header.dataset, int(header.shards)
	v.keys, v.unseen.catalogUnconfirmed = receipt.Keys{{Public: v.key}}, header.catalogUnconfirmed
	v.report.Dataset, v.report.Taken, v.report.PublicKey, v.report.Shards = v.dataset, header.taken, hex.EncodeToString(v.key), v.shards
	if e := v.earlier; e != nil && (!e.key.Equal(v.key) || e.dataset != v.dataset || len(e.heads) != v.shards) {
		v.fail(CodeBadEarlier, "the earlier export is of another cluster or dataset")
		v.earlier = nil
	}
	return nil
}

func (v *verifier) end(end *otherLine) {
	v.ended = true
	signature, err := base64.StdEncoding.DecodeString(end.signature)
	digest := v.digest.Sum(nil)
	signed := err == nil && ed25519.Verify(v.keys.Newest(), statement(digest), signature)
	if !signed || !bytes.Equal(digest, end.hash[:]) {
		v.fail(CodeBadSignature, "the export was changed after it was signed, or is not signed with its newest key")
	}
	if v.catalogIsShorter() && !v.unseen.mayLackChanges() {
		v.fail(CodeRolledBack, "the catalog has %d changes, and had %d in the earlier export", v.changes.length, v.earlier.changes.length)
	}
	v.closeJobs()
}
