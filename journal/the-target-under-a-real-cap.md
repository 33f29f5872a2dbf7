# The target under a real cap

The target is 20 million patients and 5 billion rows on 200 nodes of one core and 4 GiB, under the cap (10, 10⁻⁷) and with a vault. It makes 40 bucket groups, each with 500,000 patients and five holders.
So 50 cohort jobs a second need 10 scans of a bucket a second from every node.

## The questions for separate machines

On one machine, a node with one core served 12 such scans a second, but the system's cache had room for all of its files, and its core had AVX-512.

1. What does one group of five real machines serve, when 4 GiB must hold the slabs, the columns and the system's cache? Five machines answer that.
2. Do 5 billion rows load into 200 machines with a vault, while each builds slabs, with no machine lost?
3. What do 50 and 100 cohort jobs a second get there, when a job holds on 40 shards that each wait for the vault? How long does a study take?
4. What does a zone's loss and return cost, and does the audit pass after its power cut?
