# `erase` read another column than loads do, and took rounded IDs

Scripts: `erase-reads-another-id-column`, `erase-takes-rounded-ids`.

**Found by** a tester of erasure.

**How it showed.** A list with a row number under the ID's SQL name, and the true IDs under the header that loads read, erased 50 other people. A list that a spreadsheet had rounded erased nobody. Both exited 0.

**Cause.** The list had a reader of its own, which preferred the SQL name and skipped the checks of a whole file.

**Fix.** The list goes through a load's coder and its checks. It is read at the load's header, or at the SQL name if only that is there. A file with both is refused. The command says which column it read, and how many IDs.

**Cost.** A list with both headers must lose one of them.

**Test.** `TestAListWithTwoColumnsThatCouldBeTheIDIsRefused`, `TestAListOfRoundedIDsIsRefusedUnlessTrusted`.
