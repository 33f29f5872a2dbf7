# `--date-format` also changed how the patient file was read

**Found by** a trial of loading, once and with no script. With the schema's format month first and the flag day first, birth dates had
day and month exchanged.

**Cause.** The flag replaced the schema's format in both files, though the manual says that it is for the one file.

**Fix.** The patient file follows the schema, or `--patients-date-format`. Letting the flag stand in where the schema has no format was
rejected as one more guess.

**Test.** `TestEachFileHasItsOwnDateFormat`. **Cost.** A script that relied on one flag for both files needs the second.
