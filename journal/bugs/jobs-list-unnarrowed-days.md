# A job was listed with 90 days, where 2 paid

**Found by** a trial of the console, there and in `ration jobs`, for a job whose `WHERE` narrowed its days.

**Cause.** The list gave the request's days beside the charge, while the answer and the quote give the days that pay.

**Fix.** The list gives those too.

**Test.** `TestTheForm/lists-the-days-that-paid`.
