# Zeros inside an ID that looks like a hash make a second patient

**Found by** work on [the fix for hidden padding](hex-prefix-hides-padding.md). `1A2B00017` on one night and `1A2B17` on the next load as two patients, with exit 0.

**Cause.** A hexadecimal hash has such zeros by chance, and hashes that are written without leading zeros have several widths. So the form passes over both.

**Since then.** [Fixed in 0.4.0](../one-form-of-id.md).

A load sees only the IDs. `1A2B017` and `1A2B17` are one patient if a number was padded, and two if they are hashes, which 0.2.0 loaded rightly. A rule can split them, join them or stop, and each is wrong
for one of those sources. All three rules below were built and run, and none was kept.

| Rule | Closes | Breaks |
|---|---|---|
| Inner zeros are padding in any ID under 24 characters | Every case that was tried | Files of 32-bit or 64-bit hashes without leading zeros stop within a dozen lines, also in datasets of 0.2.0. |
| The last number of each word loses its padding | `1A2B00017`, in new datasets only. Not `1A00017B7`. | Of a million 32-bit hashes it joins 5 pairs, where today's rule joins 1. A dataset of 0.2.0 can't take a new spelling. |
| A short hash must end in a letter | `1A2B00017` and `1A00017B7`. Not `1A2B00017C`. | Every file of 1,000 IDs that are a hash and a member's number (`%x%02d`, or `PT-%08x%02d`) stops, and 2 in 100 files of three plain hashes. |

Not tried: looking each ID's other paddings up among the stored patients. That would be evidence and no guess, but it is a further step in every load, and hexadecimal counters have such twins too.
