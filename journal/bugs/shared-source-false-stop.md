# Two columns with one source made it look empty

**Found by** a trial of the clients, before 0.3.0 was released. A half-empty column stopped the load as having no value at all.

**Cause.** Both columns' NULLs were added up under their header.

**Fix.** They are counted for each field.

**Test.** `TestTwoColumnsOfOneSourceAreJudgedApart`.
