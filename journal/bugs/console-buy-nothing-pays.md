# Run paid at a price that said "Buy nothing"

**Found by** a trial of the clients. A charged job lost its rows, and was abandoned while the price offered its answer.

**Cause.** A job that is finishing counts as answered. When Run then found no answer, it went on to send a new job.

**Fix.** If an earlier answer was on offer and none is found, Run sends nothing and shows a new price. It costs a second click.

**Test.** `TestOutages/pays-nothing-if-the-answer-on-offer-is-abandoned`.
