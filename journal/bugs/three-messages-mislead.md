# Three messages misled

**Found by** a reader who ran the manual's examples.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| For OMOP, `dataset create` said that a cap buys 4 counts of a week, but 427 of a year. | It priced the first table with days, which was of spans. | It takes the first table of events, if there is one. | `TestExampleCountsAreOfEventsIfThereAreAny` |
| A load advised `nullable: true` for a column that had it. | The hint went only by the kind of problem. | A finding knows whether its column is nullable. | `TestOnlyTheNullsOfAColumnThatIsNotNullableMayBeHidden` |
| A tiny `--rho` was refused as "this offer". | Elsewhere an offer is what Ration proposes. | It says "this rho is too little". | `TestARefusalOfACheapJobInLanesNamesAnOfferThatRuns` reads the amount from it. |
