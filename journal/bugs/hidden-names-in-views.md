# A member was shown definitions that name what is hidden from them

**Found by** testers of release 0.6.0. The fourth case was known from [a review](../one-patient-in-0.6.0.md).

**How it showed.** A colleague's view, with a hidden column's codes, was shown in four ways:

1. The hidden name fell through to a visible column of an enclosing query.
2. The member named the view in a `WITH` query that their job never used, and read their own receipt.
3. The view read a hidden table of the vocabulary, which PostgreSQL's catalog also listed.
4. The name stood in a `WITH` query that the view itself never used.

**Cause.** A definition was shown if it could be described without the hidden parts, while a job was checked by comparing two normal forms. Neither reached what the binder skips. `Dataset.Without` kept the whole vocabulary.

**Fix.** `Statement.CheckAccess` decides both: a definition is shown only if a count of its view would not be denied. It now also resolves every name of every view that the parser met, with the hidden columns and without, and demands the same column at the same depth. `Without` leaves out hidden tables of the vocabulary.

**Why names, and not normal forms.** A normal form drops whatever no answer depends on, such as an unused select item, but the text keeps it. A name of a hidden column can't resolve to that column once it is gone, so the two lists differ. Hidden columns are stand-ins with no values during this, so the outcome says nothing of their codes.

**What is left.** Comments in a definition are shown.

**Cost.** A user with a hidden column in a query's tables has its views bound twice more. For that user, a view with any fault is denied, since the fault could hide later names.

**Tests.** `TestAViewIsShownOnlyIfItNamesNothingHidden` in `internal/query`, and `test/known/mended/hidden-vocabulary-table-is-listed-and-its-views-shown.py`.

**A tester of the clients then found one more place,** of about 45 that were tried: a `WINDOW` that no call uses, which the parser dropped. Its terms are now resolved too. The same test has it, and failed without that.
