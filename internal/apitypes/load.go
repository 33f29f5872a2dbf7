package apitypes

import (
	"encoding/json"
	"net/http"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/trim"
)

// Limits on a load.
const (
	MaxLoadDays    = 100_000
	MaxUploadDays  = 1024
	MaxUploadBytes = 200 << 20
)

// The refusals after which beginning a load again may succeed.
const (
	CodeLoadConflict   = "concurrent_change" // this load would undo one that finished after it began
	CodeLoadIncomplete = "load_incomplete"   // a day was never uploaded, or its copies are gone
)

// Further refusals of a load.
const (
	CodeDayLost       = "day_lost"
	CodeBadIDForm     = "bad_id_form"
	CodeFutureDay     = "future_day"
	CodeBadLosses     = "bad_losses"
	CodeTooMuchLoss   = "too_much_loss"
	CodeFewerRows     = "fewer_rows"
	CodeUnsureRepeats = "unsure_repeats"
	CodeStewardOnly   = "steward_only"
	CodeNoRoom        = "no_room"
	CodeSchemaChanged = "schema_changed"
	CodeUndeclaredIDs = "undeclared_ids"
	CodeOldLoader     = "old_loader"
)

// LoadRefusals has the codes with which the catalog refuses a commit, and their statuses. Such a
// load was not published and never will be. After any other failure, commit it again to find out.
var LoadRefusals = map[string]int{
	CodeLoadConflict: http.StatusConflict, CodeLoadIncomplete: http.StatusConflict, CodeDayLost: http.StatusConflict,
	CodeFutureDay: http.StatusBadRequest, CodeBadIDForm: http.StatusBadRequest,
	CodeBadLosses: http.StatusBadRequest, CodeTooMuchLoss: http.StatusConflict, CodeFewerRows: http.StatusConflict,
	CodeUnsureRepeats: http.StatusConflict, CodeStewardOnly: http.StatusForbidden,
	CodeNoRoom: http.StatusConflict, CodeSchemaChanged: http.StatusConflict, CodeUndeclaredIDs: http.StatusConflict,
	CodeOldLoader: http.StatusBadRequest,
}

// LoadRequest begins a load.
type LoadRequest struct {
	From            *day.Day       `json:"from" doc:"First day, included. It is null for a table of patients, whose rows are uploaded under 0001-01-01."`
	To              *day.Day       `json:"to" doc:"Last day, included. It is null for a table of patients."`
	Table           string         `json:"table,omitempty" doc:"Needed if the dataset has several."`
	Source          string         `json:"source,omitempty" doc:"Whose rows these are. The load then changes no other source's."`
	OnlyUnnamed     bool           `json:"only_unnamed,omitempty" doc:"Replace only the spans that have no source."`
	Revision        *uint64        `json:"revision,omitempty" doc:"Of the schema under which the rows are coded, from an earlier ticket. Default: the newest."`
	Correct         bool           `json:"correct,omitempty" doc:"Each row replaces the stored rows that have its patient and key, or else is added."`
	Delete          bool           `json:"delete,omitempty" doc:"Each row removes the stored rows that have its patient and key."`
	DryRun          bool           `json:"dry_run,omitempty" doc:"The load will only be tried, so it gives up no lost day."`
	GivesUpLostDays bool           `json:"gives_up_lost_days,omitempty" doc:"If lost days hold up the dataset's migration and this load replaces one, give them all up at once."`
	SendsAllRows    bool           `json:"sends_all_rows,omitempty" doc:"Must be true: the loader leaves the limits on a patient to the cluster."`
	Append          bool           `json:"append,omitempty" doc:"Keep the rows that the days already have, in place of replacing them."`
	KeepRepeats     bool           `json:"keep_repeats,omitempty" doc:"Append a row even if it equals a stored one in every column."`
	IDRules         schema.IDRules `json:"id_rules,omitempty" doc:"The newest rules for spelling patients' IDs that the loader knows."`
	Resumes         string         `json:"resumes,omitempty" doc:"The ID of a load of the same rows. Only one of the two, and of all that resume it, is published, and a commit of any then reports that one."`

	// HasNoRows tells the Go client that the ticket is only for hashing patients' IDs, so that it needs no vocabulary.
	HasNoRows bool `json:"-"`
}

// CodeVocabularyUnavailable is the code of a request that needs a dataset's vocabulary, at a node that has no sound copy at the moment.
const CodeVocabularyUnavailable = "vocabulary_unavailable"

// LoadTicket holds what a steward needs to code a file and upload it.
type LoadTicket struct {
	ID         string          `json:"id" doc:"Names the load, on any node."`
	Schema     *schema.Schema  `json:"schema"`
	HashKey    []byte          `json:"hash_key" doc:"Secret key of the hashes of patient IDs."`
	IDForm     json.RawMessage `json:"id_form,omitempty" doc:"What the dataset's IDs look like, once some are loaded."`
	IDsOf      string          `json:"ids_of,omitempty" doc:"The source whose own IDs hash_key and id_form are for. It is absent for the shared IDs."`
	Loaded     []Span          `json:"loaded" doc:"All of the dataset's days."`
	LoadedDays int             `json:"loaded_days" doc:"How many of the days are already loaded."`

	Source       string `json:"source,omitempty"`
	Revision     uint64 `json:"revision"`
	SeesCounts   bool   `json:"sees_counts" doc:"False for a source's own token, which is not told what becomes of single rows."`
	NeedsRelease int    `json:"needs_release,omitempty" doc:"The oldest release, such as 7 for 0.7.0, whose loader follows every rule of the table. If it is present, the commit must have release."`

	NeedsOwnIDs bool `json:"needs_own_ids,omitempty" doc:"No sender uses the shared IDs, so a load with no source may have only the rows of with_ids_of."`

	TakesLaterTables bool `json:"takes_later_tables,omitempty" doc:"A commit may have later_tables. It is always true."`
	TakesNamedDays   bool `json:"takes_named_days,omitempty" doc:"A commit may have named_days. It is true for spans with a start and an end, once every node has release 0.7.0."`

	Vocabulary *schema.Vocabulary `json:"vocabulary,omitempty" doc:"A load reports the concepts' IDs that this lacks."`

	EarlierReadings []schema.DayReading `json:"earlier_readings,omitempty" doc:"Other ways in which stored rows may have got their days."`
}

// FormerDays says where a load's rows may be stored already.
type FormerDays struct {
	Reading schema.DayReading `json:"reading" doc:"One of the ticket's earlier_readings."`
	Days    []Span            `json:"days" doc:"The days that it gives to the load's rows, in place of their own. They are in order, and don't overlap."`
}

// UploadReply answers an upload.
type UploadReply struct {
	Part   []byte `json:"part" doc:"Stands for these days in the commit."`
	Merged []Pair `json:"merged,omitempty" doc:"Only for a steward: the merged IDs among these rows. A drop counts such a row under the kept ID's hash."`
}

// LoadActivity says what one node is doing for a load.
type LoadActivity struct {
	Steps int `json:"steps" doc:"How many of the load's requests the node is serving."`
}

// CommitRequest publishes a load.
type CommitRequest struct {
	IDForm         json.RawMessage `json:"id_form,omitempty" doc:"The form of the dataset's IDs, if this load changes it."`
	WithIDsOf      []string        `json:"with_ids_of,omitempty" doc:"For a load with no source: the ids_of of each further ticket under whose key it has hashed that source's rows."`
	Parts          [][]byte        `json:"parts,omitempty" doc:"What the uploads returned, in order of day."`
	Clamps         []trim.Clamps   `json:"clamps,omitempty" doc:"One for each of the load's days."`
	AllowFewer     bool            `json:"allow_fewer,omitempty" doc:"Let the load remove stored rows that it lacks."`
	AllowNulls     bool            `json:"allow_nulls,omitempty" doc:"Let a column with no value at all remove the stored ones."`
	SkipRepeats    bool            `json:"skip_repeats,omitempty" doc:"Appended rows that equal stored ones are known to be those rows again. Stored rows that the load can't change are meant to stay."`
	LackedColumns  []int           `json:"lacked_columns,omitzero" doc:"The positions of the columns that the file doesn't have, from 0. Their stored values go only with allow_fewer. Default: all that an update added."`
	FormerDays     []FormerDays    `json:"former_days,omitempty" doc:"The load stops if one of these days keeps rows that were read in that way."`
	BesideUnnamed  bool            `json:"beside_unnamed,omitempty" doc:"With a source, or with only_unnamed: the rows that have no source are of a sender of their own."`
	Final          bool            `json:"final,omitempty" doc:"The source has left, and all of its spans end within the load's years. It need not load later ones."`
	Restore        string          `json:"restore,omitempty" enum:"all,some,prepare" doc:"Which of the rows that lost days were ever given are in this load. With prepare it has all of its table's, and stores none."`
	AllowShortDays bool            `json:"allow_short_days,omitempty" doc:"With restore: a lost day on which the load has fewer rows than were stored counts against every patient."`
	MaxLoss        trim.Bound      `json:"max_loss,omitempty" doc:"The dataset's public bound on losses from now on, as a whole percentage from 2 to 100."`
	LaterTables    []LaterTable    `json:"later_tables,omitempty" doc:"Loaded days that the next loads of the same folder will change. Until loads of those days have come, no job joins them to other tables."`
	Release        int             `json:"release,omitempty" doc:"The newest release whose rules for files the loader follows."`
	NamedDays      *Span           `json:"named_days,omitempty" doc:"The days that the sender means. The load covers its other days only as far as the stored spans need."`
	Follows        string          `json:"follows,omitempty" doc:"For a source's own token: the ID of the load before this one in its folder. If that is held, so is this."`
}

// A LaterTable is a load that is to follow another.
type LaterTable struct {
	Table    string         `json:"table"`
	From     day.Day        `json:"from"`
	To       day.Day        `json:"to"`
	Replaces bool           `json:"replaces,omitempty" doc:"It neither appends nor corrects."`
	Load     string         `json:"load,omitempty" doc:"The ID that goes with commit."`
	Commit   *CommitRequest `json:"commit,omitempty" doc:"For a source's own token: this is tried first, and if it would be held, so is the load that it is to follow."`
}

// LoadCounts say what a load does. The counts that say "sent" add up to the rows that were uploaded, unless the load deletes.
type LoadCounts struct {
	Stored       int64 `json:"stored" doc:"Sent rows that the load stores."`
	Repeated     int64 `json:"repeated" doc:"Sent rows that are left out because they equal a stored one."`
	MaybeFurther int64 `json:"maybe_further" doc:"Those of the repeated rows that rows_per_day had room for."`
	Erased       int64 `json:"erased" doc:"Sent rows of erased patients."`
	BeyondRows   int64 `json:"beyond_rows_per_day" doc:"Sent rows that this limit, rows_per_year or rows_per_patient drops."`
	BeyondDays   int64 `json:"beyond_days_per_year" doc:"Sent rows that this limit drops."`
	Changed      int64 `json:"changed" doc:"Stored rows that give way to a row with their key, or if they have none, to another of the same patient and day."`
	Removed      int64 `json:"removed" doc:"Stored rows that give way to nothing."`
}

// LoadOutcome says what becomes of a load's rows.
type LoadOutcome struct {
	Counts     LoadCounts `json:"counts"`
	Drops      []Drop     `json:"drops,omitempty"`
	Overlaps   int64      `json:"overlaps,omitempty" doc:"Sent spans that overlap a stored one, against overlap: false."`
	Days       *Span      `json:"days,omitempty" doc:"With named_days: the days that the load covers."`
	ListedDays int        `json:"listed_days" doc:"For how many of the load's days, from the first, drops is complete."`
}

// A Drop lists the rows that the limits drop on one day, among those whose patients' hashes are in a range.
type Drop struct {
	Day        day.Day `json:"day"`
	FirstHash  uint64  `json:"first_hash"`
	LastHash   uint64  `json:"last_hash"`
	BeyondRows []byte  `json:"beyond_rows_per_day,omitempty" doc:"Each row's position among those rows, less the position before it, as a varint."`
	BeyondDays []byte  `json:"beyond_days_per_year,omitempty" doc:"Likewise."`
}

// SizeBytes returns about how long the Drop is in JSON.
func (d Drop) SizeBytes() int { return 128 + 2*(len(d.BeyondRows)+len(d.BeyondDays)) }

// LoadTrial says what a commit would do.
type LoadTrial struct {
	Outcome   *LoadOutcome `json:"outcome"`
	Stop      *Reason      `json:"stop,omitempty" doc:"Why the commit would be refused."`
	Excess    *trim.Excess `json:"excess,omitempty" doc:"The worst loss beyond the bound, if there is one."`
	StoredKey uint64       `json:"stored_key,omitempty" doc:"The hash of one of the load's keys that is also on a stored row which would stay."`
}

// LoadCommit describes a published load.
type LoadCommit struct {
	Version    uint64       `json:"version" doc:"The new version of each of the load's blocks. It is 0 for a source's own token."`
	Ready      bool         `json:"ready" doc:"Always true: a load that is not yet in force on every shard gets 503."`
	Outcome    *LoadOutcome `json:"outcome,omitempty" doc:"Only for a steward."`
	Received   bool         `json:"received,omitempty" doc:"For a source's own token: the load is either published or held for a steward."`
	IsAnothers bool         `json:"is_anothers,omitempty" doc:"The rows were published by another load that resumes the same one."`
}

// CodeLoadPublished is for a step of a load that is already published.
const CodeLoadPublished = "load_published"

// CodeLoadHeld is for a steward's commit of a load that a source's token has committed, and that was held.
const CodeLoadHeld = "load_held"

// CodeUnknownLoad is for an ID that the node can't read as a load's.
const CodeUnknownLoad = "unknown_load"
