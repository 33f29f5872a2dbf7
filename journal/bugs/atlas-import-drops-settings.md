# An import from ATLAS left out some of a definition

**Found by** a tester of OMOP, and the last row by a tester of access.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A selection with no `CodesetId` kept all rows. | It gave no test. | It asks for any concept, or for none. | `TestRandomDefinitionsAgreeWithTheNaiveEvaluator` |
| Events that ended before their adjusted start were kept. | ATLAS's test of that was missing, in the naive evaluator too. | Both have it. | The same |
| PostgreSQL refused the printed SQL. | A step's bare NULL is a text there. | A union has the NULL itself. A cast to integer failed, since Ration's IDs are texts. | `TestAUnionTakesNoVisitFromAStepThatHasNone` |
| A hidden column was taken as NULL, and the view saved for a project. | The definition was compiled against what its importer sees. | It is also compiled against the whole schema, and refused unless both have one normal form. So a cohort that never reads a drug's end still imports. | `TestAnAtlasDefinitionBecomesTwoViews` |

A view that 0.6.0 imported keeps its SQL, so it must be imported again.
