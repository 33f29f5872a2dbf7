# A sender's IDs were not the declared ones

Found by a tester of privacy, in three forms.

- Beside sources that all had their own IDs, a load with no `--source` stored 100 patients a second time. Erased ones came back, and one job passed the cap.
- Patients were erased before the first load, the hospitals were then declared `--ids own`, and their loads stored the erased patients.
- A laboratory was declared `--ids-of north`, and kept the shared IDs when north was given its own.

**Cause.** The first user of the shared IDs needed no declaration, an erasure bound only the sources that were already declared, and `--ids-of` was not kept as a link.

**Fix.** [Only the very first sender is undeclared](../whose-ids.md#every-load-belongs-to-a-declared-space), and the other two declarations are refused.
`TestNobodyJoinsSourcesWithOwnIDsUndeclared`, `TestTheFirstSenderHasTheIDsOfAnEarlierErasure` and `TestASourceIsNotPartedFromOneThatUsesItsIDs` show it.
A tester of that fix got round the second by declaring a source shared and then own, which is refused too.

**Cost.** If any source is declared before the first load, the sender of that load needs a declaration too.
