// Save a cohort definition of OHDSI's ATLAS as two views.

import { call, changeViews } from "./api.js";
import { button, el, fill, notice, select, showFailure } from "./dom.js";
import { foldName, quotedName } from "./format.js";
import { tablesOf } from "./schema.js";

// atlasImport returns a form, or nothing unless some dataset has OMOP's tables. It saves to the draft's project, and calls changed after each try.
export function atlasImport(datasets, draft, changed, signal) {
  const names = datasets.filter((dataset) => tablesOf(dataset.schema).some((table) => table.name === "observation_period")).map(({ name }) => name);
  if (names.length === 0) return [];
  const dataset = select(names, undefined, { id: "atlas-dataset" });
  const name = el("input", { id: "atlas-name", placeholder: "my_cohort" });
  const file = el("input", { id: "atlas-file", type: "file", accept: ".json" });
  const replace = el("input", { id: "atlas-replace", type: "checkbox" });
  const outcome = el("div.stack", { id: "atlas-outcome" });

  async function save() {
    const [chosen, view, verb] = [dataset.value, foldName(name.value.trim()), replace.checked ? "CREATE OR REPLACE" : "CREATE"];
    if (!view || file.files.length === 0) return fill(outcome, notice("bad", "Choose a file, and give the cohort a name."));
    const cohort = await call("POST", `/v1/datasets/${encodeURIComponent(chosen)}/atlas`, { body: { definition: await file.files[0].text() }, signal });
    const create = (saved, sql) => `${verb} VIEW ${quotedName(chosen)}.${quotedName(saved)} AS\n${sql}`;
    await changeViews([create(view, cohort.sql), create(`${view}_attrition`, cohort.attrition_sql)], draft.project, signal).finally(changed);
    fill(outcome,
      notice("info", `Saved the views ${view} and ${view}_attrition.`),
      (cohort.notes ?? []).map((note) => notice("warn", note)),
      el("details", el("summary", "The cohort's SQL"), el("pre", cohort.sql)));
  }

  return el("details", { id: "atlas" },
    el("summary", "Import a cohort from ATLAS"),
    el("div.row.fields", el("label", "Dataset", dataset), el("label", "Name", name), el("label", "Definition (JSON)", file)),
    el("div.row", el("label.check", replace, "Replace a cohort of this name"), button("Save", () => save().catch(showFailure(outcome)), { id: "atlas-save" })),
    outcome);
}
