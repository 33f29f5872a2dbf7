# A source that had left had to load its spans in each new year

**Found by** a trial of enrolment. It was a known issue of 0.4.0.

**How it showed.** All of a payer's spans ended in 2025. Jobs on each later year were refused until somebody loaded its old file again.

**Cause.** A span has a copy in each of its years, so a year needs every source whose spans may reach it. Nothing public said that they don't.

**Fix.** `--final` says so, on a load that replaces all of the source's spans. Such a load covers every loaded year, so afterwards the source has only that file's spans. The trial stops it if one of them is open or ends in a later year. The command stops at one that starts in a later year, which it would not send; a tester of the fix found that gap. So no later year lacks a copy. Any later load of the source but a deletion ends the mark, unless it has the flag too.

A job's refusal still follows from the list of loads alone. The stop goes by the rows that were sent, so it tells a token nothing about stored ones. It is one more [stop that one patient can cause](../stops-that-leak.md).

| Option | Why not |
|---|---|
| Note at each load whether all of its spans have ended | A free refusal would show one member's open span, for every source and without any stop. |
| The steward's word alone | A forgotten open span would be missing from answers. |
| A new year's first load copies the others' open spans | It can't tell a payer that has left from one that is late. The late one's former members would count as covered, with no refusal. |

**Cost.** One load with the flag, once every node is upgraded.

**Test.** `TestASourceThatHasLeftLoadsNoLaterYear`.
