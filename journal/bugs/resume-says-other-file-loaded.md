# `--resume` passed another file off as loaded

Found by a trial of the clients, in [the fix for unknown outcomes](told-to-repeat-a-keep-append.md). With Monday's ID, Tuesday's command loaded nothing and exited 0.

**Fix.** The ID begins with a hash of the days, the way of appending and the file, and any other command refuses it. `TestALoadWhoseOutcomeIsUnknownCanBeResumed` shows it.
