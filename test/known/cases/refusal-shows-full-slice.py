"""Under the reuse policy "own", a refusal tells an analyst which value another has asked about.

Ann spends half of a cap on one age. Bob's jobs for that age and for another are both refused, free of
charge, and the refusals name different room. In the control, Ann's job is about all rows.
"""

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, charged, visits

cluster = Cluster()
visits(cluster)
cluster.cli("dataset", "policy", "visits", "--reuse", "own")
ann, bob = cluster.user("ann"), cluster.user("bob")
assert charged(
    cluster.decided_job(ann, "half", COUNT + ("" if CONTROL else " WHERE age = 30"), DAY, DAY, rho=0.5)
)

messages = set()
for age in [30, 31]:
    code, reply = cluster.decided_job(bob, f"age-{age}", f"{COUNT} WHERE age = {age}", DAY, DAY, rho=2)
    assert code == 422
    messages.add(reply["reason"]["message"])
verdict(len(messages) == 1, f"the refusals say {messages}")
