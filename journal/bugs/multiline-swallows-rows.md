# With `--multiline`, two stray quotation marks swallowed rows

**Found by** a trial of the clients, before 0.3.0 was released. 20 of 300 visits were loaded, with an empty report.

**Cause.** The flag had replaced 0.2.0's check for lines that look like rows, and a nightly script gives it for good.

**Fix.** The check is back under the flag. It used to refuse valid addresses, so a line now counts only if it has the header's width, an ID
and no unreadable value.

**Test.** `TestStrayQuotationMarksStopAFileWithLineBreaksToo`. **Cost.** A true field with two such lines needs `--allow-bad-values`.
