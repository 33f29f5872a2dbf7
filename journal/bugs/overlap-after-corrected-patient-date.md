# An append stores a visit twice after a patient's date was corrected

What is left of [a bug](same-visits-newer-patients-double.md) that the tester of loading found. It is open.

**Cause.** A block keeps only the difference between the patient's date and the visit's. If that has changed, either date may have: the row is the same visit, or another.

**Tried.** Leaving such columns out of the comparison [lost real visits](append-drops-visit-by-derived-column.md), which is worse, and was undone. Telling the two apart needs the visit's own date in the block.

The tester of the mends showed it also for an age that names the day by `day.column` where that has a `source`. A merge can't tell whether the file had such a header, and taking it for the day
[lost visits](append-drops-visit-by-own-day-named-header.md).

**Test.** `test/known/cases/overlap-after-corrected-patient-date.py`, which is expected to fail.
