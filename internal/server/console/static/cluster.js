// Nodes, shards, leaders, lag and holds in doubt.

import { get, sleep } from "./api.js";
import { badge, card, el, figure, notice, refill, showFailure, table } from "./dom.js";
import { count, duration, moment, number, range, rho } from "./format.js";

const refreshMillis = 3000;

export async function clusterPage({ signal }) {
  const place = el("div.stack");
  async function keepFresh() {
    for (;;) {
      await get("/v1/status", signal).then((status) => refill(place, describe(status)), showFailure(place));
      await sleep(refreshMillis, signal);
    }
  }
  keepFresh().catch(showFailure(place));
  return place;
}

function describe(status) {
  const { nodes, shards, catalog, problems } = status;
  const holds = status.holds_in_doubt ?? [];
  const up = new Set(nodes.filter((node) => node.up).map((node) => node.id));
  const lag = (group) => Math.max(0, ...(group.members ?? []).filter((member) => up.has(member.node)).map((member) => member.lag));
  // A group without a leader reports no members, so those that it should have stand in.
  const voters = (group) => (group.members?.length > 0 ? group.members.filter((member) => !member.learner).map((member) => member.node) : (group.wanted ?? []));
  const lacksMajority = (group) => !group.leader && 2 * voters(group).filter((id) => up.has(id)).length <= voters(group).length;
  const stopped = shards.filter(lacksMajority).length;
  const groupRow = (name, group) => [
    name,
    group.leader ? `node ${group.leader}` : lacksMajority(group) ? badge("bad", "no majority") : badge("warn", "electing"),
    (group.members ?? []).map((member) => memberBadge(member, group, up)),
    number(group.term), number(group.committed), number(lag(group)),
  ];
  return [
    el("div.row", el("h1", "Cluster ", status.healthy ? badge("good", "healthy") : badge("bad", count(problems.length, "problem"))),
      el("span.muted.small", `As of ${moment(Date.now())}`)),
    (stopped > 0 || lacksMajority(catalog)) && notice("bad",
      el("strong", "No majority: too few nodes are up."),
      stopped > 0 && el("p", `${stopped} of ${count(shards.length, "shard")} grant no budget, so jobs on their days are neither charged nor answered.`),
      lacksMajority(catalog) && el("p", "Users, datasets, loads and nodes cannot be changed."),
      el("p", "Start the nodes that are down, or restore the network. Work then goes on by itself.")),
    !status.healthy && notice("warn", (status.problem_details ?? problems.map((text) => ({ text }))).map(({ text, remedy }) => el("p", text, remedy && el("span.muted", ` – ${remedy}`)))),
    el("div.figures",
      figure("Nodes up", `${up.size} of ${nodes.length}`, count(new Set(nodes.map((node) => node.zone)).size, "zone")),
      figure("Shards with a leader", `${shards.filter((shard) => shard.leader).length} of ${shards.length}`, `${count(status.replicas, "replica")} each`),
      figure("Largest lag", number(Math.max(...[catalog, ...shards].map(lag))), "log entries, among the nodes that are up"),
      figure("Holds in doubt", number(holds.length), "waiting for their home shard")),
    el("div.tall", card("Nodes", table(
      ["Node", "State", "URL", "Zone", ["Replicas", "number"], ["Leaders", "number"], ["Blocks to fetch", "number"], "Up for", "Version"],
      nodes.map((node) => [
        String(node.id), nodeBadge(node), node.url, node.zone || "–", number(node.replicas), number(node.leaders),
        node.up ? number(node.blocks_missing) : "–", node.started ? duration(Math.max(0, Date.now() - Date.parse(node.started)) / 1000) : "–", node.version ?? "–",
      ])))),
    card("Holds in doubt", table(
      ["Since", "Shard", "Home", "Dataset", "Analyst", "Days", ["Cost (ρ)", "number"]],
      holds.map((hold) => [moment(hold.since), String(hold.shard), String(hold.home), hold.dataset, hold.analyst, range(hold), rho(hold.cost)]),
      "None. A hold is in doubt only while its job's home shard has no majority.")),
    el("div.tall", card("Shards", table(
      ["Shard", "Leader", "Replicas, by node", ["Term", "number"], ["Committed", "number"], ["Lag", "number"]],
      [groupRow("catalog", catalog), ...shards.map((shard, index) => groupRow(String(index), shard))]))),
  ];
}

function nodeBadge(node) {
  if (!node.up) return badge("bad", node.state === "active" ? "down" : `${node.state}, down`);
  if (node.not_ready) return el("span", { title: node.not_ready }, badge("warn", "not ready"));
  return badge(["active", "spare"].includes(node.state) ? "good" : "warn", node.state === "active" ? "up" : node.state);
}

function memberBadge(member, group, up) {
  if (!up.has(member.node)) return badge("bad", `${member.node} down`);
  if (member.learner) return badge("warn", `${member.node} catching up`);
  return badge(member.node === group.leader ? "info" : "", String(member.node));
}
