# One form of ID for each dataset

## The problem

Release 0.3.0 reduced each ID to a shape, and guessed whether two shapes could be spellings of one ID. Each fix added a case, and seven still failed. A moved hyphen,
zeros dropped inside `1A2B00017`, a FHIR version and .NET's byte order each split patients. So did IDs rounded to six digits, and six rounded IDs in a small file. `17,0` was refused,
with advice that split every patient.

## The argument

A person is split only if two of their spellings both load and hash differently. A form leaves one spelling: fixed text, parts of a fixed length, and numbers without leading zeros.
An ID loads if it matches as written, or if the text that is hashed matches. In the second case it has the hash of an ID that matches. People are merged only by folding case or padding. Cutting padding is
one-to-one among parts of a fixed length, so `<hex>` and `<alnum>` need a length. Mixed case is refused in `<alnum>`, and `<base62>` turns folding off.

A form says nothing of changes that stay inside it. With two numbers of free length, `1-23` and `12-3` are two patients.

## Options

| Option | Outcome |
|---|---|
| A regular expression | The natural ones, such as `[\d-]+`, let the second spelling in. |
| A default for numbers and UUIDs only | About 110 lines fewer. But `synth`'s own `P0012345678`, and every feed with a prefix, would stop for a setting that adds nothing. |
| The first load settles a form of numbers with fixed text (chosen) | No two shapes are ever compared. A form that is too narrow stops a later load, and can be added to. |
| New hashing rules, numbered 3 | Not needed, since a strict form is safe under any rules. A fourth spelling would have to be kept for good. |
| Drop IDs of another form under `--allow-bad-values` | A feed that has the flag would load no rows, with exit 0. |

The form is kept in the catalog's `IDForm`, which nodes of 0.3.0 store unread if it has a shape. So a stored dataset declares its form with a flag, and its schema stays fixed.

The spellings were rewritten shorter. On 3 million random IDs, built from 46 awkward pieces under rules 0, 1 and 2, every ID that 0.3.0 spelled got the same text. The first run found one
difference, a lone NUL under rules 1. `17,0` is now cut to `17` unless the form takes it as written, or 0.3.0 may have stored it so.

The same form tells a title from a row: several words above the header are an ID only if they match it.

## Rounding

0.3.0 asked for 20 bits of evidence that a file was rounded, so small files passed. Now the file must show that it was not. The cost is false alarms in tiny files: one sound row stops one time in ten
at 7 or 16 digits, and about every second time just above 2^24. Three rows stop one time in 1,000 and one in 8. IDs that go up in tens always need `--trust-ids`.

What can't be seen: a few rounded IDs among sound ones; fewer than five IDs rounded to 7 to 14 digits; one reordered UUID whose two version digits both look right; and a change of spelling in the very load that
settles an older dataset's form.

## Size

| | Files in `internal/ingest` | Lines |
|---|---|---|
| 0.3.0 | `idform` 314, `ids` 257, `oldids` 130, `scientific` 97, `rounding` 94, `joined` 83 | 975 |
| Now | `ids` 166, `idsettle` 153, `iddamage` 120, `idform` 109, `iddefault` 89, `scientific` 44 | 681 |

The aim was half, and this misses it. Another 75 lines, which categories use too, moved to `number.go` and `typography.go`, and `draftids.go` adds 75 for the proposal.
The three frozen spellings take 210 lines, and no form can see rounding. Comparing shapes, which took `idform` and `joined`, is gone.

Reading 500,000 rows of CSV took 0.41 to 0.75 s before and 0.40 to 0.55 s after, and with UUIDs 0.60 to 1.01 s and 0.83 to 1.00 s. That was three runs each on a busy machine, and shows no difference beyond the noise.
