# A wrong clock could bar a source's token for years

**Found by** a tester who read the code. It was not shown on real processes.

**Cause.** A token is barred until a day after its tenth-last stop. A stop that a node dated years ahead became that one after nine more, however far apart they were.

**Fix.** A stop that is dated over an hour ahead bars nobody.

**Cost.** A token gets one more stop for each such date.

**Test.** `TestAStopThatAWrongClockDatedBarsNoToken`.
