# Updating a schema, erasing patients, retiring days

**Problem.** A new diagnosis code could not be added, and nobody could be removed. A block's layout depends on the whole schema: one more value moves
the code of NULL, and can change the number of planes and the sort order. The options were weighed, and only the chosen one was built.

| Option for an update | Why not |
|---|---|
| Leave old blocks, and compile a scan for each revision | Partial results of different shapes would have to be merged, on the path of every job. |
| Leave old blocks, and recode them when read | A day that doesn't fit in memory would be recoded by every scan, in a time that no job pays for. |
| Rewrite all days and switch in one entry | A job that waits was priced under the old schema, and is charged on the new blocks. Its sensitivity may differ, so it can't be planned again. |
| **Switch, then rewrite, and recode when a job and a block differ** | Chosen. The recoding that waiting jobs need also covers the rewrite's few seconds. |

A stored job names no revision. Its plan's hash covers the schema, so the node tries each revision until the hash matches, and the ledger needed no new field.

All four commands share one mechanism. An entry records the order, and spoils every load that began before it. Then the command appends no rows to
the days concerned, and the node applies the order as it builds each block. Which days are still to do follows from their versions, so there is no state
to lose, and running the command again finishes it. Superseded blocks were already deleted once no charge pins them, which is what erases the rows.

Two things nearly went wrong:

- Nightly files overlap, and an appended row is skipped if it equals a stored one. After an update the stored row has NULL in the new column, so
  every overlapping row would have counted twice. Columns that were updated since a day was first loaded are now left out of that comparison.
- A job that waits on a day that is then retired would have been charged, and answered 0. The scheduler already asks whether a job's data can be read, so a
  retired day now says no. That also makes deleting safe without a new ledger command: once the shards have the loads that emptied a closed
  dataset, nothing more can be charged, and its spend can be read as final.

## The earlier answer

Any load ends reuse, so on spent days a question that had been free could never be answered again. The ledger files each release under a hash of its question and its days' version, and never
deletes one. So a job that can't run looks its question up under the days' earlier versions, newest first, in one read. Filing each release under its question alone as well would have found it in
one look-up, at one more write for every paid job on the busiest leader.

Reusing the earlier answer unasked would pass off old rows as new. Returning it in the refusal would leave no record for a retry, and no receipt. So it is taken by a job of its own, whose request names the load.
An update changes every question's hash, so the question is planned again under the schema that each load had.
