# Requests waited for each other's memory

**Found by** a tester of one user's load on others.

**How it shows.** Sixty free excerpts of one large answer stopped a node for two minutes.

**Cause.** Each took memory for its plan, and then more for the answer. First takes filled the pool. Quotes and PostgreSQL's queries also take several times.

**Fix.** The pool knows what each request holds. One that needs more goes ahead once it would fit if all such waiting requests held nothing. When the others have ended, that is always so, since no take is over a fifth. So no cycle of waits is left, on any path. An excerpt's memory also counts now until its job is decided: before, it was given back at once.

Taking everything at the start lost, since an answer's size is known only once the home has replied. Giving back before each wait lost too, since the answer that was fetched would be held uncounted.

**Cost.** In an overload, each step of such requests can take up to the whole pool, which is an eighth of the node's memory. An excerpt has three steps.

**Test.** `TestRequestsThatFillThePoolAndNeedMoreFinishInTurn`
