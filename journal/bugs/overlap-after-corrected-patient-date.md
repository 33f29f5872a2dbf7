# An append stores a visit twice after a patient's date was corrected

What is left of [a bug](same-visits-newer-patients-double.md) that the trial of loading found.

**Cause.** A block keeps only the difference between the patient's date and the visit's. If that has changed, either date may have: the row is the same visit, or another.

**Tried.** Leaving such columns out of the comparison [lost real visits](append-drops-visit-by-derived-column.md), which is worse, and was undone. Telling the two apart needs the visit's own date in the block.

The trial of the mends showed it also for an age that names the day by `day.column` where that has a `source`. A merge can't tell whether the file had such a header, and taking it for the day
[lost visits](append-drops-visit-by-own-day-named-header.md).

**Since 0.4.0** such an append stops, because either guess can be wrong with exit 0. It stops only if the stored row has no exact twin in the file, so a feed that resends a visit beside a new one goes on.
`TestAnAppendAfterACorrectedPatientDateStops` shows it.
