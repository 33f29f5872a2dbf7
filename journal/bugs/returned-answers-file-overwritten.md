# A file of answers that was away for a moment was overwritten

Found by a trial of the last mends. The newest file was moved out and back while a retry met the gap, and none of 20 paid answers was left.

**Cause.** [A fix](deleted-answers-file-still-written.md) opened the store again during the gap. It numbered its next file by those that were there, and wrote into the returned one from its start.

**Fix.** That fix is undone, since it lost more than the bug that it mended. A file that came back after a restart could be overwritten in the same way, so a new file of answers is now never begun in one that has bytes. The next start indexes that one.

**Tests.** `TestAFileThatIsAwayForAMomentKeepsItsAnswers` fails with the undone fix, and `TestAFileThatIsPutBackIsNeitherOverwrittenNorDeleted` without the new rule. The trial's script passes on one node and on three.
