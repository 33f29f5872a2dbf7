# Waiting jobs with lists of codes deposed each leader in turn

**Found by** a tester of the scheduler under load.

**How it shows.** With 6,000 sliced jobs answered and 600 waiting, an idle cluster held an election every second, and a job that fitted did not run.

**Cause.** A pass read the counters of all waiting slices on all days at once. The leader exported them on its Raft loop, for longer than its followers wait for a heartbeat.

**Fix.** A pass reads a few runs of days at a time, down to one, and names only the slices that wait on those days. A run's balances come with its counters, so each run is consistent. One read is now bounded by one run's counters.

**Test.** `TestPagesCoverEachDayOnceAndTakeOneRunWhereManySlicesWait`
