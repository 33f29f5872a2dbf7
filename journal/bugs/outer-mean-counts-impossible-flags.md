# An outer mean counted an impossible pair of facts about a patient

**Found by** a tester of the clients. Release 0.6.0 has it too.

**How it showed.** Patients were grouped by `BOOL_OR(kind = 'er')` and `BOOL_AND(kind = 'er')`. The mean of the counts was 75 for 100, since the group of "none, and all" counted. So it was for `EXISTS` of any lab beside `EXISTS` of one test.
A test of 78 pairs of 13 such facts had 25 wrong.

**Cause.** [The search](../ruled-out-groups.md) stated each fact alone. A fact that some row exists chose a row, and a fact that none does banned rows. But a ban was tried only on the query's own row, and a false `EXISTS` or a count of 0 made none.

**Options.**

| Option | Outcome |
|---|---|
| Let every group count only if its noisy count stands clear | Not built. A mean over 1,096 days of a few first visits each would be that of the luckiest days. |
| Refuse any two facts about one table | Not built. It refuses a table of two diagnoses. |
| Hold every chosen row to every ban | Chosen |

**Fix.** Under sampler 6, each row that any fact has chosen must pass each ban on its table. If they all do, the patient with just those rows makes all the facts true, so for `EXISTS`, `MIN`, `MAX`, `BOOL_AND`, `BOOL_OR` and counts of 0 the search is now complete.
The lack of a match in a join can't be a ban, and is refused beside another such flag or total of its tables.

**Cost.** Such a query is searched once more. Two of the 78 pairs are newly refused, and both were wrong. Two `EXISTS` of one column were refused, and now run. The limits on a patient are still left out.

**Test.** `TestAnOuterQueryCountsNoImpossiblePairOfFactsAboutAPatient` in `internal/query`.

**Two more forms.** A count of different Booleans or numbers could be one more than there are, since its domain has room for NULL. It is now bounded, as a category's was. That of another computed value is not.
And a self-join by a table's key counted pairs of different values. Two sources, or a steward, can repeat a key, so those groups can't be ruled out. A further search finds them, and they count only if their rows stand clear of the noise.
`TestAnOuterQueryCountsNoGroupThatTakesARepeatedKeyOrMoreValuesThanThereAre` counted 9 groups for 3 without that.
