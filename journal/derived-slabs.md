# Slabs that are derived from the last ones

## The problem

A job on the newest day pins the last load, and that state needed [a whole build](slabs-in-nodes.md): 9 seconds of one core for 60 million rows. Jobs that waited for it filled the node's window, so others got 429.

## Jobs that wait

- **A job that may wait for a build leaves the window** for a pool that is 16 times as large, and keeps that place until it is computed. So callers who leave still can't start unbounded work.
- **While a build is under way, a job that would need another is held back before its charge,** so that all such jobs pin one load. It first asks its home whether it would pay: a retry, a free answer and a job without budget go on at once.
- **While no node with the rows can build their slabs, such a job gets 503 and is not charged.** That is after a lack of room, or three failures in a row. The home's own queue was not used, since a claim doesn't say that it runs in lanes, and plain scans must go on.
  The refusal shows that the disk lacks room for a size that follows from the shape. Free room follows the padded files, as it does for a load's refusal. The analyst is never told the cause.

## Deriving

A night's load changes only a table's last segments. A segment's name is the hash of its bytes, so a set notes the names that it was built from. A later build *keeps* the first segments whose names are the same, whatever the loads were.
It decodes only the rest. Each lane's kept rows are copied from the earlier planes, moved up by the number of rows that the lane has gained. The lanes of a word that move equally far take one loop.
Patients keep their lanes unless they no longer fit, or a taller patient needs the lane. Empty slots get new random bits, so no bit of a removed row is left. A table that keeps under two thirds of its segments is built as before.

## What its time can show

1. **Whether a build derives, and from which segments on, is public.** Each load stamps the segments that it covers, so [their names change](what-a-load-makes-cold.md#the-rule) whatever the rows are. A segment that is not yet merged has no name here.
   Which earlier set is in memory follows from shapes and earlier jobs. An erasure covers every segment, so nothing is kept through one.
2. **The allowance follows from the shape and those numbers of segments.** It has a part for each vector of the planes, and gives the segments that are read again twice their share of a whole build. The seats spin until it is used up, as before.
3. **So a derivation that ends within its allowance shows nothing new.** Which lane a patient has now depends on earlier states, but no job's instructions or addresses follow from that.
4. **The allowance is no longer a bound on all rows that the shape could hold.** The work grows with the rows of the last segments, and with the patients who change their lanes. If the last segments have far over twice their share of the slots,
   or a large part of all patients rise a class in one load, the build overruns, and shows the first of 2, 4 and 8 allowances by which it ended. One patient changes that only if the work ends within their own time of such a moment.
   That time is at most a few copies of the tallest lane: one for them, and one for each patient who is displaced in turn. This is the limit that slow disks already had, and `ration_slab_builds_overrun_total` counts it.

A whole build also checks that each patient keeps the schema's limits. A derivation checks only the rows that it reads. Loads enforce the limits, and that check is a second one.
