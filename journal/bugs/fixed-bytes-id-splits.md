# IDs in Parquet's bytes of a fixed length became other patients

**Found by** a trial of the clients, before 0.3.0 was released. `00000017` in such a column was hashed as `3030303030303137`, so 100
patients from CSV counted 200.

**Cause.** Every such column was spelled in hexadecimal, which is right for binary IDs.

**Fix.** A batch in which every ID is plain text stops the load. Deciding for each value was rejected, since a binary ID that is text by
chance would then differ from its hexadecimal.

**Test.** `TestTextInBytesOfAFixedLengthStopsTheLoad`.
