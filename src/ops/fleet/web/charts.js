// Drawings of a historian's history. They stretch to the box that the style sheet gives them.

import { html, svg } from "./dom.js";
import { STATES, clock, words } from "./format.js";

export const PROMISED_LAG = 3; // Seconds.

function stretched(name, width, height, ...children) {
  const box = { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none" };
  return svg("svg", { class: name, "aria-hidden": "true", ...box }, children);
}

// A gap in `values` is a gap in the line.
function plot(values, top, limit) {
  const y = (value) => (100 - (96 * value) / top).toFixed(1);
  let line = "";
  let area = "";
  let points = [];
  [...values, null].forEach((value, x) => {
    if (value != null) {
      points.push(`${x + 0.5},${y(value)}`);
    } else if (points.length > 0) {
      const start = x - points.length;
      const through = `${start},${y(values[start])} ${points.join(" ")} ${x},${y(values[x - 1])}`;
      line += `M${through}`;
      area += `M${start},100 ${through} ${x},100Z`;
      points = [];
    }
  });
  return stretched("plot", values.length, 100,
    svg("path", { class: "area", d: area }),
    limit > 0 && svg("path", { class: "limit", d: `M0,${y(limit)}H${values.length}` }),
    svg("path", { class: "line", d: line }));
}

// The state at each step, as a band of colour.
export function strip(states) {
  let x = 0;
  const runs = states.match(/(.)\1*/g).map((run) => {
    x += run.length;
    const state = STATES[run[0]] || "unwatched";
    return svg("rect", { x: x - run.length, width: run.length, height: 1, "data-state": state });
  });
  return stretched("strip", x, 1, runs);
}

// All that keep the promise have the same scale.
export function sparkline(history) {
  const top = Math.max(PROMISED_LAG, ...history.lag_seconds);
  return html("div", { class: "sparkline" }, plot(history.lag_seconds, top), strip(history.states));
}

// `limit` is drawn as a dashed line, if it is not so far above the values as to flatten them.
export function chart({ title, values, format, now, limit = 0, limitName, least }, states, period) {
  const known = values.filter((value) => value != null);
  const highest = Math.max(least, ...values);
  const shown = limit <= 10 * highest ? limit : 0;
  const top = 1.25 * Math.max(highest, shown);
  return html("figure", {},
    html("figcaption", {}, html("h3", {}, title), html("b", {}, now),
      known.length > 0 && html("span", { class: "peak faint" }, `peak ${format(Math.max(...known))}`),
      limit > 0 && html("span", { class: "faint" }, shown > 0 && "┄ ", `${limitName} ${format(limit)}`)),
    html("div", { class: "axis" }, html("span", {}, format(top)), html("span", {}, "0")),
    html("div", { class: "canvas" }, plot(values, top, shown), strip(states)),
    html("div", { class: "times" }, [1, 0.5, 0].map((share) =>
      html("span", {}, clock(period.end - share * period.length, period.end)))));
}

// Names the colours of the bands under the charts.
export function key(states) {
  const seen = STATES.filter((state, rank) => states.includes(rank));
  return html("p", { class: "key faint" }, "The band under each chart:",
    [...seen, ...(states.includes("-") ? ["unwatched"] : [])].map((state) =>
      html("span", {}, html("i", { "data-state": state }), words(state))));
}

// A bar that is filled to `share`, with a tick at `mark`.
export function gauge(share, state, mark) {
  return stretched("gauge", 100, 1,
    svg("rect", { class: "track", width: 100, height: 1 }),
    svg("rect", { width: 100 * Math.min(share > 0 ? share : 0, 1), height: 1, "data-state": state }),
    mark != null && svg("rect", { class: "mark", x: 100 * mark - 1, width: 2, height: 1 }));
}
