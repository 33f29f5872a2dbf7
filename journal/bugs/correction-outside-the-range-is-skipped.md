# A correction outside the load's range was skipped

**Found by** the testers of 0.4.0, and again by a tester of loads.

**How it showed.** A correction moved a row to a day after `--to`. The load exited with 0, and the old row stayed. A deletion there removed nothing.

**Cause.** Every load skips its file's other days. That suits an export, but each row of a file of corrections is an order.

**Fix.** The command stops at such a row, unless `--allow-other-days` says that the old one may stay. The nodes never get those rows, so they can't decide this.

At first `--repeats skip` said so. A tester of the fix saw that other stops advise that flag, to a token above all, whose script then lost this guard. So it has a flag of its own.

**Cost.** A script that applies one file of corrections in several ranges needs that flag.

**Test.** `TestACorrectionOutsideTheRangeIsNotSkippedUnasked`.
