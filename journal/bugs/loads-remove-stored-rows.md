# Loads removed confirmed rows, with no flag

**Found by** testers of the defaults, of the store and of an exchange's daily use.

**How it showed.** Each of these exited 0:

- A source's late rows, sent without `--append`, replaced its day, and an export that was cut short deleted 45% of one.
- `--correct` lost the corrected row to a new one of its day, and a fuller export evicted a third of the stored rows.
- A source's unchanged file removed all of its rows, once equal rows without a source had come.
- February's member-months replaced January's, and January to August removed the autumn.

**Cause.** The guard on a source compared sizes, any row of a patient passed for a correction of any other, and rows that came again drew lots with new ones.

**Fix.** Each row that goes [needs a successor](../rows-that-go.md), which takes its place first.

**Cost.** A source needs `--allow-fewer` to remove any row.

**Tests.** `TestASourceLosesNoRowWithoutAFlag`, `TestARowWithAKeyIsChangedOnlyByThatKey`, `TestARowThatComesAgainKeepsItsPlace`, `TestACorrectionThatFindsNoRoomStops`,
`TestAResentFileKeepsItsRowsBesideEqualOnesWithNoSource`, `TestAMonthIsReplacedOnlyByItself` and `TestBucketAgreesWithItsTwin`.
