# A vocabulary was read unlike other files, and a missing table counted as an empty one

**Found by** a tester of OMOP. In each case a cohort of 400 was answered and charged as 40.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| R's `NA` made every concept invalid. | Only the empty text was NULL. | The words for NULL are those of other files, in the columns that the model lets be NULL. A concept named `NA`, or of the vocabulary `None`, stays so. | `TestExportsOfOtherProgramsGiveTheSameFile` |
| With tabs and quotes, no relationship was `Maps to`. | Any file with tabs was taken for Athena's, which has no quoting. | A mark in the header, or outside names and codes, shows that the file is quoted. | The same |
| `includeDescendants` did nothing without `CONCEPT_ANCESTOR`. | A table that was not given had no rows. | A query of it is refused under sampler 6, so old answers are not reused. An import is refused by its field. | `TestAnAtlasDefinitionBecomesTwoViews` |

**Left.** A vocabulary that 0.6.0 misread stays so until `ration dataset update`. A column that the file lacks is still NULL, since the format does not say which were given.
A file with tabs that quotes only the names which hold a mark keeps those marks in the names.
