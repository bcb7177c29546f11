// Asks the server each second and draws the answer. An answer that has grown old is not drawn as the present.

import { detail, heading } from "./detail.js";
import { html, patch } from "./dom.js";
import { STATES, at, clock, words } from "./format.js";
import { chosenName, follow, show } from "./navigation.js";
import { hubList, matches, overview } from "./overview.js";

const INTERVAL_MS = 1000;
const OLDEST_MS = 4000;

const $ = (selector) => document.querySelector(selector);

// The latest answer, and when it came.
let latest = { came: mark(), fleet: null, chosen: null };
let round = 0; // Asking again overtakes whatever is under way.

// One clock can be set back, and the other stands still while the machine sleeps.
function mark() {
  return { wall: Date.now(), steady: performance.now() };
}

function isOld(moment) {
  return Math.max(Date.now() - moment.wall, performance.now() - moment.steady) > OLDEST_MS;
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(OLDEST_MS) });
  if (!response.ok) throw new Error(`${path} gives ${response.status}`);
  return response.json();
}

// It goes by its number in the latest answer, which a reload of the server may have ended.
function getChosen(path) {
  const wanted = latest.fleet && latest.fleet.historians.find(({ name }) => name === chosenName());
  return wanted && get(`${path}/${wanted.number}`).catch(() => null);
}

// Only its name and those of its nodes are still true.
function forgotten({ name, nodes, history }) {
  const blank = [...history.states].fill(null);
  return {
    name,
    state: "unknown",
    problems: [],
    work: [],
    plant: { state: "unknown" },
    nodes: nodes.map((node) => ({ name: node.name, role: node.role, state: "unknown" })),
    history: {
      states: "-".repeat(blank.length),
      lag_seconds: blank, loss_ratio: blank, longest_gap_seconds: blank, hole_bytes: blank,
      bytes_per_second: blank,
    },
  };
}

// The number in each state that any has, worst first.
function tally(all) {
  return ["unknown", ...STATES]
    .map((state) => ({ state, number: all.filter((each) => each.state === state).length }))
    .filter(({ number }) => number > 0);
}

// Hubs count only when they are known to be unwell, and then stand before the live historians. The title
// has those that are `always` news, and the worst of the rest.
function countsOf(historians, hubs) {
  const unwell = hubs.filter(({ state }) => state !== "live" && state !== "unknown");
  const refusing = historians.filter((historian) => at(historian, "readers.refused")).length;
  return [
    ...(refusing > 0 ? [{ state: "halted", number: refusing, text: "refusing readers", always: true }] : []),
    ...tally(historians).map((count) => ({ ...count, text: words(count.state) })),
    ...tally(unwell).map(({ state, number }) =>
      ({ state, number, text: `${number > 1 ? "hubs" : "hub"} ${words(state)}`, always: true })),
  ].sort((a, b) => (a.state === "live") - (b.state === "live"));
}

function viewOf(historians, hubs, lost) {
  const now = Date.parse(latest.fleet.time);
  const name = chosenName();
  const filter = $("#filter").value.trim().toLowerCase();
  if (!name) {
    const matching = (all) => all.filter((each) => matches(each, filter));
    return [...hubList(matching(hubs), now), ...overview(matching(historians), now)];
  }
  const listed = historians.find((historian) => historian.name === name);
  const chosen = lost ? listed : latest.chosen;
  if (listed && chosen && chosen.name === name) return detail(chosen, { end: now, length: latest.spanMs });
  const message = listed ? "Asking the fleet server." : "The fleet has no historian of this name.";
  return [heading(name), html("p", { class: "empty" }, message)];
}

function draw() {
  const lost = isOld(latest.came);
  // A screen reader would repeat the alert each time that its words changed.
  const alert = `No word from the fleet server since ${clock(latest.came.wall)}. ` +
    "The state of every mirror is unknown.";
  patch($("#lost"), lost ? [new Text(alert)] : []);
  if (!latest.fleet) return;
  $("#clock").textContent = `as of ${clock(latest.fleet.time)}`;

  const historians = lost ? latest.fleet.historians.map(forgotten) : latest.fleet.historians;
  const unknown = (hub) => ({ name: hub.name, state: "unknown", problems: [] });
  const hubs = lost ? latest.fleet.hubs.map(unknown) : latest.fleet.hubs;
  const counts = countsOf(historians, hubs);
  patch($("#counts"), counts.map(({ state, number, text }) =>
    html("span", { class: "badge", "data-state": state }, html("b", {}, number), ` ${text}`)));
  const open = historians.find((historian) => historian.name === chosenName());
  const worst = counts.find(({ always, state }) => !always && (state !== "live" || counts.length === 1));
  const headlines = counts.filter((each) => each === worst || each.always);
  const news = open
    ? `${open.name} ${at(open, "readers.refused") ? "refusing readers" : words(open.state)}`
    : headlines.map(({ number, text }) => `${number} ${text}`).join(", ");
  document.title = `${news} · pgdiode`;

  let view = [html("p", { class: "empty" }, "What the nodes say cannot be shown. Try pgdiode status.")];
  try {
    view = viewOf(historians, hubs, lost);
  } finally {
    show($("main"), view); // Whatever went wrong, the last figures must not stay up.
  }
}

async function refresh() {
  const mine = ++round;
  const asked = mark();
  try {
    const [span] = $("#span").selectedOptions;
    const path = `view/${span.value}`;
    const [fleet, chosen] = await Promise.all([get(path), getChosen(path)]);
    if (mine === round && !isOld(asked)) {
      latest = { came: mark(), fleet, chosen, spanMs: 1000 * span.dataset.seconds };
    }
  } catch (error) {
    // The latest answer then grows old, which is what the page shows.
  }
  if (mine !== round) return;
  setTimeout(() => mine === round && refresh(), INTERVAL_MS - (performance.now() - asked.steady));
  draw();
}

follow($("main"), [$("#span"), $("#filter")], () => {
  refresh();
  draw();
});
document.addEventListener("visibilitychange", refresh);
// This does not depend on any request ending.
setInterval(() => isOld(latest.came) && draw(), INTERVAL_MS / 2);
refresh();
