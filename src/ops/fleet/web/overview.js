// Every historian, worst first. A large fleet has rows for the worst and tiles for the rest, to fit a screen.

import { gauge, sparkline } from "./charts.js";
import { html } from "./dom.js";
import { at, lag, percent, rate, words } from "./format.js";
import { addressOf, badge, holes, plantState, problem, progress } from "./parts.js";

const MOST_ROWS = 20;
const MOST_ROWS_ABOVE_TILES = 10;

function dots(historian) {
  const group = (role) => html("span", { class: "dots" },
    historian.nodes.filter((node) => node.role === role).map((node) => {
      const title = `${node.name}: ${words(node.state)}`;
      return html("i", { class: "dot", "data-state": node.state, title, role: "img", "aria-label": title });
    }));
  return [group("sender"), group("receiver"), group("mirror")];
}

function loss({ link, plant }) {
  if (!link) return html("span", { class: "faint" }, "–");
  const budget = at(plant, "budget.loss_ratio");
  const state = link.over_budget ? "degraded" : "live";
  return [
    gauge(link.loss_ratio / (2 * budget), state, 0.5),
    html("span", { class: "toned", "data-state": state }, percent(link.loss_ratio)),
    html("span", { class: "faint" }, ` of ${percent(budget)}`),
  ];
}

function note({ problems, work }) {
  const more = problems.length > 1 && html("b", { class: "more" }, `+${problems.length - 1}`);
  return [
    problems.length > 0 && html("div", { title: problems[0].text }, more, problem(problems[0], 1)),
    work.length > 0 && html("div", {}, progress(work[0])),
  ];
}

const COLUMNS = [
  ["Historian", "name", (h) => html("a", { href: addressOf(h), title: h.name }, h.name)],
  ["State", "state", (h) => badge(h.state)],
  ["Lag", "lag", (h) => lag(h.lag_seconds)],
  ["Lag and state over time", "past", (h) => sparkline(h.history)],
  ["Nodes", "nodes", dots],
  ["Loss against budget", "loss", loss],
  ["Link", "rate", (h) => rate(at(h, "link.bytes_per_second"))],
  ["Holes", "holes", holes],
  ["Plant", "plant", (h) => plantState(h.plant)],
  ["", "note", note],
];

function row(historian) {
  return html("tr", { class: "historian", "data-state": historian.state },
    COLUMNS.map(([, name, cell]) => html("td", { class: name }, cell(historian))));
}

function tile(historian) {
  const { name, state } = historian;
  return html("a", { class: "historian tile", href: addressOf(historian), "data-state": state, title: name },
    html("span", { class: "name" }, name),
    html("span", { class: "lag" }, state === "live" ? lag(historian.lag_seconds) : badge(state)),
    sparkline(historian.history));
}

export function overview(historians) {
  if (historians.length === 0) return [html("p", { class: "empty" }, "No historian matches the filter.")];
  const notable = (h) => h.state !== "live" || h.work.length > 0;
  const rows = historians.length <= MOST_ROWS
    ? historians
    : historians.filter(notable).slice(0, MOST_ROWS_ABOVE_TILES);
  const tiles = historians.filter((h) => !rows.includes(h));
  const heading = html("tr", {}, COLUMNS.map(([title, name]) => html("th", { class: name }, title)));
  return [
    html("table", { class: tiles.length > 0 ? "fleet tight" : "fleet" },
      rows.length > 0 && [html("thead", {}, heading), html("tbody", {}, rows.map(row))]),
    html("div", { class: "tiles" }, tiles.map(tile)),
  ];
}
