# An export inside a newer one was loaded twice

**Found by** a trial of the clients, before 0.3.0 was released. Two month-to-date exports in a folder doubled ten days, if the smaller
one's name came first.

**Cause.** A repeat was counted only against the later part.

**Fix.** It counts against both. Exports that overlap by a day had the same effect, so a day with over four fifths of its rows in two parts
stops the load too.

**Test.** `TestExportsThatOverlapStopTheLoadInAnyOrder`. **Cost.** Parts that share many true twins need `--repeats keep` a little sooner.
