"""A rule on a table of the vocabulary denies jobs, but hides nothing else. PostgreSQL's catalog still lists
the table, and a project's member is shown the definitions that read it, with their concept IDs. A hidden
lookup is left out of both. docs/access.md says that a list of tables leaves a hidden one out, and
docs/views.md that "a member can't see a definition that names something hidden from them".

The control hides the table of drug exposures in its place.
"""

import json

import psycopg2
from access_omop import FIRST, LAST, omop
from lab import CONTROL, verdict

cluster, ann, bob = omop()
table = "drug_exposure" if CONTROL else "concept_ancestor"
done = cluster.cli("dataset", "access", "omop", "--table", table, "--user", "ann", check=False)
if done.returncode and not CONTROL:
    verdict(True, "such a rule is refused: " + done.stderr.strip())
drugs = "SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = 1503297"
sql = f"CREATE VIEW treated AS SELECT person_id FROM drug_exposure WHERE drug_concept_id IN ({drugs})"
cluster.cli("query", sql, "--project", "study", token=ann)
code, reply = cluster.decided_job(
    bob, "one", "SELECT COUNT(*) FROM treated", FIRST, LAST, rho=1, project="study"
)
assert code == 403, reply

is_shown = "1503297" in json.dumps(cluster.http("GET", "/v1/views/treated?project=study", bob))
cursor = psycopg2.connect(cluster.nodes[0]["postgres"], user="bob", password=bob).cursor()
cursor.execute("SELECT table_name FROM information_schema.tables")
is_listed = (table,) in cursor.fetchall()
verdict(
    not is_shown and not is_listed,
    f"{table} is hidden from bob. Listed: {is_listed}. The view's text is shown: {is_shown}",
)
