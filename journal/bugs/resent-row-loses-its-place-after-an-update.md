# After an update, a row that was sent again could lose its place

**Found by** a tester of loads, for spans. Events without a key had it too.

**How it showed.** An update added a column. The next file had every stored span, and one more of some members who were at their limit. The new spans took the places of 15 stored ones, with no flag.

**Cause.** Only an equal row claimed a place. With the new column none was equal, so any rival passed for the revision.

**Fix.** Where places are short, each leaving row without a key is paired with the rival that differs from it in the fewest columns, and those rivals come first. First of all comes a row that only gains values in the newest columns. Two simpler counts of such NULLs, as a difference and as none, each let a tester's other row win. Three or more differences are all alike, since a pass for each column made that tester's reload of 110,000 crowded rows take minutes. That still goes by one patient's rows alone.

For that reason too, the first pairing goes by hashes, and the others are left out if over 64 of a patient's rows of a day change. Those then draw lots, as any correction did before.

**Cost.** If a file corrects a crowded day, rows like the stored ones are now more likely to stay than others.

**Tests.** `TestARowThatComesAgainAfterAnUpdateKeepsItsPlace`, and `TestEveryKindOfTableAgreesWithAPlainOne`, in which a row that comes again must stay.
