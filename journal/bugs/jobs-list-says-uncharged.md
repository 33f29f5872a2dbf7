# Paid jobs were listed as charged 0, in 1970

**Found by** a trial of the clients, while one shard had no majority.

**Cause.** A job that could not be read was written with the zero of every field.

**Fix.** It is listed with its ID, its state and the reason alone, and the command shows `?`. Failing the whole list would have hidden every job for good behind one frozen shard. In Go the other fields are still zero, so a program must check `State`.

**Test.** `TestAJobThatCannotBeReadIsNotListedAsFree`.
