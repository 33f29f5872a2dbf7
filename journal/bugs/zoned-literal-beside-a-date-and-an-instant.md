# A time with a zone had the wrong type in IN or before BETWEEN

**Found by** a tester of the clients, as a lead.

**How it showed.** `day IN ('2024-01-02 00:00:00-11', date_trunc('month', day))` counted 3 January in Auckland, where PostgreSQL counts the 2nd.

**Cause.** All of a list had one type, but PostgreSQL compares an item that reads a column by itself. And it types a literal before `BETWEEN` once for each end.

**Fix.** Lists are typed as PostgreSQL does. A literal that gets two types is refused if its two readings differ.

**Cost.** Such a literal needs a cast.

**Test.** `TestAZonedLiteralBetweenADateAndAnInstantHasPostgreSQLsType`.
