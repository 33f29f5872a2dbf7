# A name in a title reached a drafted schema

**Found by** a trial of files, on 0.2.0. A schema is public, and `dataset draft` copied a wide title into it.

**Cause.** The widest row was taken for the header.

**Fix.** The header must name the patient or the day, above a row of data. Otherwise the command asks for `--header-line`. This came with
[the rules for files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or
stops and names its cause.

**Test.** `TestATitleIsNotTakenForAHeader`.
