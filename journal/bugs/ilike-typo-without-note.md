# A misspelt value after `ILIKE` read 0 with no note

**Found by** a trial of answers and clients. So did one beside `LOWER` or `COALESCE`.

**Cause.** Only tests of the bare column were looked at.

**Fix.** Any text that is made from one category is evaluated over the declared values.

**Test.** `TestAMisspeltValueIsNotedWhateverItsCase`.

**Cost.** Up to one more pass over the category's values for each such test. Five recorded answers of the unreleased sampler 2 gained a note, and were recorded again.
