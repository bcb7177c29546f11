// Every historian, worst first. A large fleet has rows for the worst and tiles for the rest, to fit a screen.

import { gauge, sparkline } from "./charts.js";
import { html } from "./dom.js";
import { STATES, at, lag, percent, rate, seconds, words } from "./format.js";
import { addressOf, badge, holes, plantState, problem, progress, served, since } from "./parts.js";

const MOST_ROWS = 20;
const MOST_ROWS_ABOVE_TILES = 10;

function dots(historian) {
  const group = (role) => html("span", { class: "dots" },
    historian.nodes.filter((node) => node.role === role).map((node) => {
      const title = `${node.name}: ${words(node.state)}`;
      return html("i", { class: "dot", "data-state": node.state, title, role: "img", "aria-label": title });
    }));
  return [group("sender"), group("receiver"), group("mirror"), group("balancer")];
}

function loss({ link, plant }) {
  if (!link) return html("span", { class: "faint" }, "–");
  const [measured, budget, format] = link.long_bursts
    ? [link.longest_gap_seconds, at(plant, "budget.burst_seconds"), seconds]
    : [link.loss_ratio, at(plant, "budget.loss_ratio"), percent];
  const state = link.over_budget ? "degraded" : "live";
  return [
    link.long_bursts ? html("div", {}, "bursts") : gauge(measured / (2 * budget), state, 0.5),
    html("span", { class: "toned", "data-state": state }, format(measured)),
    html("span", { class: "faint" }, ` of ${format(budget)}`),
  ];
}

// What either side runs. The historian's own page says which side runs what.
function versionsOf({ versions }) {
  if (!versions) return [];
  return [["PostgreSQL", "postgres"], ["pgdiode", "pgdiode"]]
    .map(([name, key]) => [name, [...new Set([...versions[`plant_${key}`], ...versions[key]])]])
    .filter(([, found]) => found.length > 0);
}

function versionLines(historian) {
  return versionsOf(historian).map(([name, found]) => `${name} ${found.join(", ")}`);
}

// Those that need somebody's hand, apart from the `named`.
function alsoDown(nodes, named) {
  return ["halted", "unreachable"].map((state) => {
    const names = nodes.filter((node) => node.state === state && !named.includes(node.name))
      .map(({ name }) => name);
    return names.length > 0 && html("div", { class: "toned", "data-state": state },
      html("bdi", {}, `${names.join(", ")} ${state}`));
  });
}

function note(historian, now) {
  const { nodes, problems, work } = historian;
  const [address] = at(historian, "readers.addresses") || [];
  const progressLine = work.length > 0 && html("div", {}, progress(work[0]));
  if (problems.length === 0) return progressLine || (address && html("code", { class: "faint" }, address));
  // The name is the news about a dead node. What all nodes say needs no names.
  const [first] = problems;
  const saidByAll = nodes.every(({ name, role }) => role === "balancer" || first.nodes.includes(name));
  const mostNames = saidByAll ? 0 : 2;
  const more = problems.length > 1 && html("b", { class: "more" }, `+${problems.length - 1}`);
  const title = problems.map((each) => `${each.nodes.join(", ")}: ${each.text}`).join("\n");
  return [
    html("div", {}, since(historian, now), " · ", served(historian)),
    html("div", { class: "reason", title }, more, problem(first, mostNames)),
    alsoDown(nodes, saidByAll ? first.nodes : first.nodes.slice(0, mostNames)),
    progressLine,
  ];
}

const COLUMNS = [
  ["Historian", "name", (h) => html("a", { href: addressOf(h), title: h.name }, h.name)],
  ["State", "state", (h) => badge(h.state)],
  ["Lag", "lag", (h) => lag(h.data_age_seconds)],
  ["Past lag and state", "past", (h) => sparkline(h.history)],
  ["Nodes", "nodes", dots],
  ["Loss against budget", "loss", loss],
  ["Link", "rate", (h) => rate(at(h, "link.bytes_per_second"))],
  ["Holes", "holes", holes],
  ["Plant", "plant", (h) => plantState(h.plant)],
  ["Versions", "versions", (h) => versionLines(h).map((line) => html("div", {}, line))],
  ["What is wrong, or the address to query", "note", note],
];

function row(historian, now) {
  return html("tr", { class: "historian", "data-state": historian.state },
    COLUMNS.map(([, name, cell]) => html("td", { class: name }, cell(historian, now))));
}

function tile(historian) {
  const { name, state } = historian;
  return html("a", { class: "historian tile", href: addressOf(historian), "data-state": state, title: name },
    html("span", { class: "name" }, name),
    html("span", { class: "lag" }, lag(historian.data_age_seconds)),
    state !== "live" && state !== "unknown" && badge(state),
    sparkline(historian.history));
}

export function overview(historians, now) {
  if (historians.length === 0) return [html("p", { class: "empty" }, "No historian matches the filter.")];
  const notable = (h) => h.state !== "live" || h.work.length > 0;
  const rows = historians.length <= MOST_ROWS
    ? historians
    : historians.filter(notable).slice(0, MOST_ROWS_ABOVE_TILES);
  const tiles = historians.filter((h) => !rows.includes(h));
  const heading = html("tr", {}, COLUMNS.map(([title, name]) => html("th", { class: name }, title)));
  return [
    html("table", { class: tiles.length > 0 ? "fleet tight" : "fleet" },
      rows.length > 0 && [html("thead", {}, heading), html("tbody", {}, rows.map((h) => row(h, now)))]),
    html("div", { class: "tiles" }, tiles.map(tile)),
  ];
}

export function hubList(hubs, now) {
  const line = (each) => [
    html("div", {}, problem(each, 0), " · ", since(each, now)),
    each.hint && html("i", {}, `What to do: ${each.hint}`),
  ];
  const hub = ({ name, state, listen, problems, further_problems: further = [] }) =>
    html("li", { class: "hub" },
      html("div", {}, !name.startsWith("hub") && "Hub ",
        html("b", {}, name), " ", badge(state), " ", html("code", {}, listen)),
      html("div", {}, problems.map(line)),
      further.length > 0 &&
        html("details", {},
          html("summary", { class: "faint" }, `and ${further.length} more`), further.map(line)));
  return hubs.length > 0 ? [html("ul", { class: "hubs" }, hubs.map(hub))] : [];
}

// Whether the overview's words about the historian or hub include these. Its measurements do not count.
export function matches(historian, filter) {
  const { name, state, nodes = [], problems, further_problems: further = [], plant } = historian;
  const states = [state, ...nodes.map((node) => node.state).filter((each) => each !== "live")];
  const texts = [
    name, ...nodes.filter(({ role }) => role === "mirror").map((node) => node.name),
    ...[...problems, ...further].flatMap((each) => [each.text, ...each.nodes]), ...versionLines(historian),
    ...versionsOf(historian).flatMap(([program, found]) => found.map((version) => `${program} ${version}`)),
    at(historian, "readers.refused") ? "readers are refused; refusing readers" : "",
    plant ? words(plant.state) : "", ...at(historian, "readers.addresses") || [historian.listen || ""],
  ];
  return STATES.map(words).includes(words(filter))
    ? states.map(words).includes(words(filter)) || name.toLowerCase().includes(filter)
    : texts.some((text) => text.toLowerCase().includes(filter));
}
