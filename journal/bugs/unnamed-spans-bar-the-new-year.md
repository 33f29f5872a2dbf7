# Spans with no source barred the new year once a source had joined

**Found by** a tester of loads.

**How it showed.** A payer's spans had no source, and a second payer joined. Jobs of the next year were then refused, and no load could end that without deleting the second payer's spans.

**Cause.** Only a replacement opens a year, and one with no source replaces every source's rows.

**Fix.** With `--only-unnamed`, it replaces just those that have none. The job's refusal and the load's stop both name the flag. It can't be the default, since a steward's file of all senders would then leave their old rows beside its corrections.

At first its rows were skipped as repeats if a source had equal ones, as a tester found. Comparing it with none then doubled their keyed rows. So it now guesses nothing: it stops at either, also if an update has changed how the row is read, and `--repeats keep` says that both count. After three testers had each found a fault in it, it was limited to tables of spans, which alone need it.

**Tests.** `TestSpansWithNoSourceReachANewYearBesideASources` and `TestOnlyUnnamedGuessesNothingAboutASourcesRows`.
