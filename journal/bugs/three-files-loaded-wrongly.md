# Three kinds of file loaded wrongly, with exit 0

**Found by** a tester of files. Each row is named for its script.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `stray-quote-gives-a-patient-the-next-ones-row` | A line counted as a whole row only with exactly the header's number of delimiters. | Further delimiters are taken to be in the free text. | `TestStrayQuotationMarksStopAFileWithLineBreaksToo` |
| `row-above-header-is-dropped-unreported` | One row of another width was taken for a title. | A wider row stops the load if it surely begins as a record. | `TestRowsOfAnyWidthAboveTheHeaderAreNoTitles` |
| `draft-protects-an-account-and-not-the-patient` | Any name with `patient` in it could be drafted as the patient. | The name must also say that it is an ID, or else the draft asks. | `TestADraftAsksWhereTheHeaderLeavesADoubt` |

**Limit.** A single row above the header that is narrower, or has its columns in another order, is still taken for a title. Ordinary titles with a date and a number look the same.

**Cost.** None.
