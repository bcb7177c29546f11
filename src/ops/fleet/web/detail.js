// One historian: its problems, its past, the plant side and each node.

import { PROMISED_LAG, chart, gauge, key } from "./charts.js";
import { html } from "./dom.js";
import { at, bytes, clock, count, lag, percent, rate, seconds } from "./format.js";
import { badge, holes, plantState, problem, progress, served, since } from "./parts.js";

function charts(historian, period) {
  const { history } = historian;
  const value = (path) => at(historian, path);
  return [
    {
      title: "Lag", values: history.lag_seconds, format: seconds, now: lag(historian.data_age_seconds),
      limit: PROMISED_LAG, limitName: "promised", least: 1,
    },
    {
      title: "Loss outside bursts", values: history.loss_ratio, format: percent,
      now: percent(value("link.loss_ratio")), limit: value("plant.budget.loss_ratio"), limitName: "budget",
      least: 0.01,
    },
    {
      title: "Longest burst", values: history.longest_gap_seconds, format: seconds,
      now: seconds(value("link.longest_gap_seconds")), limit: 2 * value("plant.budget.burst_seconds"),
      limitName: "budget, for two in a row", least: 0.1,
    },
    { title: "Holes", values: history.hole_bytes, format: bytes, now: holes(historian), least: 8e5 },
    {
      title: "Link", values: history.bytes_per_second, format: rate,
      now: rate(value("link.bytes_per_second")), limit: value("plant.budget.bytes_per_second"),
      limitName: "rate", least: 1e5,
    },
  ].map((options) => chart(options, history.states, period));
}

function usage(used, limit) {
  return limit > 0 ? [gauge(used / limit, "live"), `${bytes(used)} of ${bytes(limit)}`] : bytes(used);
}

function position(lsn) {
  return html("code", {}, lsn == null ? "–" : lsn);
}

// A mirror's own address is marked if its data may be old.
function address(text, nodes) {
  const mirror = nodes.find((node) => node.role === "mirror" && node.listen === text) || { state: "live" };
  return html("div", { class: "address" }, position(text),
    mirror.mirror_role === "audit" && html("span", { class: "faint" }, " for audits"),
    mirror.state !== "live" && [" ", badge(mirror.state)]);
}

function terms(pairs) {
  return html("dl", {}, pairs.map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]));
}

function section(title, ...children) {
  return html("section", {}, html("h3", {}, title), children);
}

function readersSide(historian) {
  const { nodes, readers, versions } = historian;
  if (!readers) return null;
  const list = (found) => found.join(", ") || "–";
  return section("Readers and versions", terms([
    ["Query at", readers.addresses.length > 0 ? readers.addresses.map((each) => address(each, nodes)) : "–"],
    ["PostgreSQL here", list(versions.postgres)],
    ["PostgreSQL on the plant", list(versions.plant_postgres)],
    ["pgdiode here", list(versions.pgdiode)],
    ["pgdiode on the plant", list(versions.plant_pgdiode)],
  ]));
}

function plantSide({ plant }) {
  const skew = plant.clock_skew_seconds;
  const facts = plant.time == null ? [] : [
    ["Clock", skew == null ? "–" : `${seconds(Math.abs(skew))} ${skew > 0 ? "ahead" : "behind"}`],
    ["WAL written", position(plant.flushed_lsn)],
    ["WAL shipped", position(plant.shipped_lsn)],
    ["Repairable from", position(plant.repairable_from_lsn)],
    ["Waiting for the link", bytes(plant.backlog_bytes)],
    ["Slot", usage(plant.slot_bytes, plant.slot_limit_bytes)],
    ["Spool", usage(plant.spool_bytes, plant.spool_quota_bytes)],
    ["Base copy", at(plant, "base_copy.owed") ? "owed" : "sent"],
    ["Burst budget", seconds(at(plant, "budget.burst_seconds"))],
    ...(plant.trouble ? [["Trouble", html("bdi", {}, plant.trouble)]] : []),
  ];
  return section(plant.state === "silent" ? "Plant, when it was last heard" : "Plant, from its beacons",
    terms([["State", plantState(plant)], ...facts]));
}

const field = (path, format) => (node) => format(at(node, path));
const spool = (node) => usage(at(node, "spool.bytes"), at(node, "spool.quota_bytes"));
const version = ["pgdiode", field("version", position)];
const yesOrNo = (value) => (value ? "yes" : "no");

const ROLES = [
  ["mirror", "Mirrors", [
    ["Kind", field("mirror_role", (role) => (role === "live" ? "ordinary" : role))],
    ["Lag", field("lag_seconds", lag)],
    ["Admits readers", field("open", yesOrNo)],
    ["Received", field("received_lsn", position)],
    ["Replayed", field("replayed_lsn", position)],
    ["Receivers answering", field("receivers_answering", count)],
    ["Readers' address", field("listen", position)],
    ["PostgreSQL", field("postgres_version", position)],
    version,
  ]],
  ["receiver", "Receivers", [
    ["Loss", field("link.recent.loss_ratio", percent)],
    ["Longest gap", field("link.recent.longest_gap_seconds", seconds)],
    ["Socket drops", field("drops.socket", count)],
    ["Holes", holes],
    ["Repair gathered", field("holes.gathered_bytes", bytes)],
    ["Fountain solves", field("repair.fountain_solves", count)],
    ["From peers", field("repair.frames_from_peers", count)],
    ["Can seed", field("spool.can_seed", yesOrNo)],
    ["Spool", spool],
    version,
  ]],
  ["balancer", "Balancers", [["Leads to a mirror", field("open", yesOrNo)]]],
  ["sender", "Senders", [
    ["Sent", field("link.wire_bytes", bytes)],
    ["Send errors", field("link.send_errors", count)],
    ["Spool", spool],
    version,
  ]],
];

const moment = (time) => (time == null ? "–" : clock(time, 0));
const ofHistory = (cell) => (node) => (node.history ? cell(node.history) : "–");

// The mirrors that keep a vault, and from it perhaps years of readings.
const KEEPERS = ["mirror", "The past", [
  ["Restores from", field("past.from_ms", moment)],
  ["Restores until", field("past.until_ms", moment)],
  ["Vault", (node) => usage(at(node, "past.bytes"), at(node, "past.bytes") + at(node, "past.room_bytes"))],
  ["History until", ofHistory(({ until_ms: until }) => (until == null ? "no day yet" : moment(until)))],
  ["History behind", ofHistory((history) => seconds(history.behind_seconds))],
  ["History's size", ofHistory((history) => bytes(history.bytes))],
  ["Disputed days", ofHistory((history) => count(history.disputed_slices))],
  ["Late rows", ofHistory((history) => count(history.late_rows))],
  ["Doing", ofHistory((history) => history.doing || "–")],
]];

function whyUnknown(node, now) {
  return [node.unreachable_since && `since ${clock(node.unreachable_since, now)}: `, node.reason];
}

function nodeTable([role, title, columns], nodes, now) {
  const rows = nodes.filter((node) => node.role === role).map((node) => html("tr", { class: "node" },
    html("td", { class: "name", title: node.address || node.name }, node.name),
    html("td", {}, badge(node.state)),
    node.state === "unreachable" || node.state === "unknown"
      ? html("td", { colspan: columns.length, class: "faint" }, whyUnknown(node, now))
      : columns.map(([, cell]) => html("td", {}, cell(node)))));
  const headings = ["Node", "State", ...columns.map(([name]) => name)].map((name) => html("th", {}, name));
  return rows.length > 0 &&
    section(title, html("table", {}, html("thead", {}, html("tr", {}, headings)), html("tbody", {}, rows)));
}

export function heading(name, ...more) {
  return html("div", { class: "title" },
    html("a", { href: "#" }, "← Fleet"), html("h2", { tabindex: -1 }, name), more);
}

// `period` has the `end` and the `length` of the charts, in milliseconds.
export function detail(historian, period) {
  const hint = (text) => text && html("div", { class: "hint" }, `What to do: ${text}.`);
  return [
    heading(historian.name, badge(historian.state), since(historian, period.end), served(historian)),
    html("ul", { class: "problems", "data-state": historian.state },
      historian.problems.map((each) =>
        html("li", {}, problem(each, 6), " · ", since(each, period.end), hint(each.hint))),
      historian.work.map((each) => html("li", {}, progress(each)))),
    html("div", { class: "charts" }, readersSide(historian), charts(historian, period)),
    key(historian.history.states),
    html("div", { class: "facts" },
      plantSide(historian),
      html("div", {}, ROLES.map((role) => nodeTable(role, historian.nodes, period.end)),
        nodeTable(KEEPERS, historian.nodes.filter(({ past }) => past), period.end))),
  ];
}
