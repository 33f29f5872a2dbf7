# Codes for no value were loaded as numbers

**Found by** a trial of files, on 0.2.0. `-9` made a mean of 60 read 45, and `> 89` and `$ -` became NULL.

**Cause.** A schema could not say what such texts mean, and numbers were clamped.

**Fix.** A column takes `missing`, `map` and `other`. Many such values stop the load, and `$ -` is zero. This came with [the rules for
files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or stops and names
its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad` and `TestTheSchemaSaysWhereValuesGo`.
