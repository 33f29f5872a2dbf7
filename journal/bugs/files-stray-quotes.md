# Two stray quotation marks swallowed the rows between them

**Found by** a trial of files, on 0.2.0. A folder named for its day loaded 20 of 300 rows, and a patient file lost patients in the same
way.

**Cause.** A quoted line break was let in unless its lines looked like records, which these files hid.

**Fix.** A quoted line break stops the load until `--multiline` vouches for it. That flag also lets in the valid addresses that used to be
refused. This came with [the rules for files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and
each loads right or stops and names its cause.

**Test.** `TestQuotedLineBreaksNeedVouchingFor`.
