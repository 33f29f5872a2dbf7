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

The default form was at first worked out from a list of every outline in the file. It fixed every length that didn't vary there, so a feed of `H12-93` stopped on 361 nights of 365, from `H12-102` on.
Now one ID gives a few candidates, each with one number of free length, and the other IDs rule candidates out. `x23-0` and later `x100-0` still stop, because two free lengths would let a moved hyphen in.

Those candidates still depended on the ID that was read first, and the parts of a large file are read in any order: a file of `x1-0` to `x100-25` loaded or stopped by chance. Now every ID of a file gives the same verdict.
All numbers may be free only if *some* ID has one digit in each. After a first load of `x23-10`, a later `x231-0` may be a new patient or a moved hyphen. So a second number that grows stays a stop, which names the flag that ends it.

No form can see [rounding](rounded-ids.md), nor a change of spelling in the very load that settles an older dataset's form.

## Size

| | Files in `internal/ingest` | Lines |
|---|---|---|
| 0.3.0 | `idform` 314, `ids` 257, `oldids` 130, `scientific` 97, `rounding` 94, `joined` 83 | 975 |
| With outlines | `ids` 166, `idsettle` 153, `iddamage` 120, `idform` 109, `iddefault` 89, `scientific` 44 | 681 |
| With candidates | `idsettle` 179, `ids` 166, `idform` 119, `iddamage` 109, `scientific` 44 | 617 |
| In any order of IDs, and with short stretches of rounding | `idsettle` 195, `ids` 166, `idform` 121, `iddamage` 116, `scientific` 44 | 642 |

The aim was half, and this misses it. Another 85 lines, which categories use too, moved to `number.go`, `lostcodes.go` and `typography.go`, and `draftids.go` adds 75 for the proposal.
The three frozen spellings take 210 lines, and no form can see rounding. Comparing shapes, which took `idform` and `joined`, is gone.
What could still go has a price. A default for bare numbers and UUIDs alone saves about 65 lines, and stops every feed with a prefix. Ignoring 0.3.0's shapes saves 30, and lets the first load after
an upgrade split every patient. Regular expressions save 40, and would run on every row.

Reading 500,000 rows of CSV took 0.41 to 0.75 s before and 0.40 to 0.55 s after, and with UUIDs 0.60 to 1.01 s and 0.83 to 1.00 s. That was three runs each on a busy machine, and shows no difference beyond the noise.
