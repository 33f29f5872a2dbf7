// Search a dataset's vocabulary, and put what is found into the query. A vocabulary is public, so that is free.

import { call, jobPath, newID, sleep } from "./api.js";
import { button, el, fill, select, showFailure, table } from "./dom.js";
import { quotedName, quotedText } from "./format.js";

const mostFound = 50;
const typingPauseMillis = 300;

// conceptSearch returns a form, or nothing unless some dataset has a vocabulary. It gives insert a piece of SQL.
export function conceptSearch(datasets, insert, signal) {
  const withConcepts = datasets.filter(({ schema }) => schema.vocabulary);
  if (withConcepts.length === 0) return [];
  const dataset = select(withConcepts.map(({ name }) => name), search, { id: "concept-dataset" });
  const words = el("input", { id: "concept-words", type: "search", size: 32, placeholder: "type 2 diabetes, E11 or 201826", oninput: search });
  const standard = el("input", { id: "concept-standard", type: "checkbox", onchange: search });
  const found = el("div.stack", { id: "concepts-found", ariaLive: "polite" });
  let searching = new AbortController();

  async function search() {
    searching.abort();
    const current = AbortSignal.any([signal, (searching = new AbortController()).signal]);
    const [text, { name, schema }] = [words.value.trim(), withConcepts[dataset.selectedIndex]];
    if (text === "") return fill(found);
    const ask = (test, order) => call("PUT", jobPath(newID()), { signal: current, body: {
      sql: `SELECT concept_id, concept_name, domain_id, vocabulary_id, concept_code, standard_concept FROM ${quotedName(name)}.concept
        WHERE ${test}${standard.checked ? " AND standard_concept = 'S'" : ""} ${order} LIMIT ${mostFound + 1}`,
    } });
    // The shortest names are the likeliest. If too many match for a node to sort, any will do.
    const find = (test) => ask(test, "ORDER BY standard_concept IS NULL, LENGTH(concept_name), concept_name").catch((error) => (error.status === 400 ? ask(test, "") : Promise.reject(error)));
    try {
      await sleep(typingPauseMillis, current);
      const answers = await Promise.all(testsFor(text).map(find));
      const rows = [...new Map(answers.flatMap((answer) => answer.rows).map((row) => [row[0], row])).values()];
      const ancestors = schema.vocabulary.ancestors > 0 && `${withConcepts.length > 1 ? `${quotedName(name)}.` : ""}concept_ancestor`;
      const row = ([id, title, domain, vocabulary, code, kind]) => [
        String(id), [title, el("div.muted.small", [domain, `${vocabulary} ${code}`, { S: "standard", C: "classification" }[kind]].filter(Boolean).join(" · "))],
        [button("Insert", () => insert(String(id)), { ariaLabel: `Insert ${id}` }), " ", ancestors &&
          button("With descendants", () => insert(`(SELECT descendant_concept_id FROM ${ancestors} WHERE ancestor_concept_id = ${id})`), { ariaLabel: `Insert ${id} with descendants` })],
      ];
      fill(found, table([["ID", "number"], ["Concept", "wide"], ""], rows.slice(0, mostFound).map(row), "No concept has all of these words, this code or this ID."),
        rows.length > mostFound && el("p.muted.small", `Only ${mostFound} are shown. Add a word to find fewer.`));
    } catch (error) {
      showFailure(found)(error);
    }
  }

  return el("details", { id: "concepts" },
    el("summary", "Search concepts"),
    el("div.row.fields", withConcepts.length > 1 && el("label", "Dataset", dataset), el("label", "Words of a name, a code or an ID", words), el("label.check", standard, "Only standard concepts")),
    found);
}

// testsFor returns a query's test for each way to match. Joined with OR, they would take a node ten times as long.
function testsFor(text) {
  const words = text.split(/\s+/).sort((a, b) => b.length - a.length);
  return [
    /^\d{1,10}$/.test(text) && `concept_id = ${text}`,
    `concept_code = ${quotedText(text)}`,
    words.map((word) => `concept_name ILIKE ${quotedText(`%${word.replace(/[\\%_]/g, "\\$&")}%`)}`).join(" AND "),
  ].filter(Boolean);
}
