// Asks the server each second and draws the answer. An answer that has grown old is not drawn as the present.

import { detail } from "./detail.js";
import { html, patch } from "./dom.js";
import { STATES, seconds, words } from "./format.js";
import { overview } from "./overview.js";

const INTERVAL_MS = 1000;
const OLDEST_MS = 4000;

const $ = (selector) => document.querySelector(selector);

// The latest answer, dated from when it was asked for.
let latest = { asked: mark(), fleet: null, chosen: null };
let round = 0; // Asking again overtakes whatever is under way.

// One clock can be set back, and the other stands still while the machine sleeps.
function mark() {
  return { wall: Date.now(), steady: performance.now() };
}

function age() {
  return Math.max(Date.now() - latest.asked.wall, performance.now() - latest.asked.steady);
}

function chosenName() {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch (malformed) {
    return location.hash;
  }
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(OLDEST_MS) });
  if (!response.ok) throw new Error(`${path} gives ${response.status}`);
  return response.json();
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
      lag_seconds: blank, loss_ratio: blank, hole_bytes: blank, bytes_per_second: blank,
    },
  };
}

function draw() {
  const lost = age() > OLDEST_MS;
  const present = lost ? forgotten : (historian) => historian;
  $("#lost").hidden = !lost;
  $("#lost").textContent = `No word from the fleet server for ${seconds(Math.round(age() / 1000))}. ` +
    "The state of every mirror is unknown.";
  if (!latest.fleet) return;
  $("#clock").textContent = `as of ${latest.fleet.time.slice(11, 19)} UTC`;

  const historians = latest.fleet.historians.map(present);
  const counts = ["unknown", ...STATES]
    .map((state) => [state, historians.filter((historian) => historian.state === state).length])
    .filter(([, number]) => number > 0);
  patch($("#counts"), counts.map(([state, number]) =>
    html("span", { class: "badge", "data-state": state }, html("b", {}, number), ` ${words(state)}`)));
  document.title = `${counts[0][1]} ${words(counts[0][0])} · pgdiode`;

  const filter = $("#filter").value.trim().toLowerCase();
  const matches = ({ name, state }) => name.toLowerCase().includes(filter) || words(state) === filter;
  let view = [html("p", { class: "empty" }, "What the nodes say cannot be shown. Try pgdiode status.")];
  try {
    view = latest.chosen
      ? detail(present(latest.chosen), $("#span").selectedOptions[0].text)
      : overview(historians.filter(matches));
  } finally {
    const focused = document.activeElement.matches("main a") && document.activeElement.href;
    patch($("main"), view); // Whatever went wrong, the last figures must not stay up.
    // The list sorts itself, so the link that has the focus may now be another historian's.
    if (focused && document.activeElement.href !== focused) {
      document.activeElement.blur();
      const same = [...$("main").querySelectorAll("a")].find((link) => link.href === focused);
      if (same) same.focus({ preventScroll: true });
    }
  }
}

async function refresh() {
  const mine = ++round;
  const asked = mark();
  try {
    const path = `view/${$("#span").value}`;
    const fleet = await get(path);
    const wanted = fleet.historians.find((historian) => historian.name === chosenName());
    const chosen = wanted && await get(`${path}/${wanted.number}`);
    if (mine === round) latest = { asked, fleet, chosen };
  } catch (error) {
    // The latest answer then grows old, which is what the page shows.
  }
  if (mine !== round) return;
  setTimeout(() => mine === round && refresh(), INTERVAL_MS - (performance.now() - asked.steady));
  draw();
}

// The address keeps the span and the filter, so that a wall comes back as it was.
for (const input of [$("#span"), $("#filter")]) {
  input.value = new URLSearchParams(location.search).get(input.id) || input.value;
  input.addEventListener("input", () => {
    const url = new URL(location);
    url.searchParams.set(input.id, input.value);
    if (input.id === "filter") url.hash = "";
    history.replaceState(null, "", url);
    refresh();
  });
}
if (!$("#span").value) $("#span").selectedIndex = 0;
addEventListener("hashchange", refresh);
document.addEventListener("visibilitychange", refresh);
// This does not depend on any request ending.
setInterval(() => age() > OLDEST_MS && draw(), INTERVAL_MS / 2);
refresh();
