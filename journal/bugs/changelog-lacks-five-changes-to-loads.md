# The changelog left out five changes that stewards meet

**Found by** a tester of upgrades, who ran the same commands on 0.4.0 and on this release.

| How it showed | What the changelog now says |
|---|---|
| A nightly file turned ends of `99991231` into NULL, and a query counted 20 members for 60. | The schema's `missing` now binds. Use `COALESCE`, or take the text out. |
| The old command could not retire days, and its update made no column nullable. | Stewards need the new command first. |
| A repeated list of deletions stopped after the key's header was renamed. | Give `--repeats skip`. |
| Round numbers stopped a load in a column of type `id` that is no key. | Give `--trust-ids`. |
| A list to erase with the header `Id,reason` was refused. | Keep only the first column. |

**Cause.** Each is the intended effect of a fix, which was not listed among what breaks.

**Fix.** Only the changelog changed. Undoing the first would ignore the schema again, and the stops guard against missed deletions, merged values and erasing the wrong people. There is no new test.
