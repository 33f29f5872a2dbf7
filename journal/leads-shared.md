# Leads about free answers

| Lead | Verdict |
|---|---|
| With reuse off, `EXPLAIN` shows a price for a repeat that is free. | True on a real node, and [fixed](bugs/explain-prices-a-free-repeat.md) |
| A former analyst's weight can't be removed. | True in a test of the API, and [fixed](bugs/former-analysts-weight-stays.md) |
| `TestAQuoteIsFreeOnlyIfItsLargeAnswerIs` fails now and then. | It failed three times in three runs. That was a bug, and is [fixed](bugs/job-pays-by-an-old-list-of-purchases.md). |
