// What the overview and the detail both show.

import { gauge } from "./charts.js";
import { html } from "./dom.js";
import { at, bytes, clock, seconds, words } from "./format.js";

export function badge(state) {
  return html("span", { class: "badge", "data-state": state }, words(state));
}

export function addressOf(historian) {
  return `#${encodeURIComponent(historian.name)}`;
}

export function plantState(plant) {
  const state = { ok: "live", trouble: "degraded", unknown: "unknown" }[plant.state] || "stale";
  const text = plant.state === "silent" ? `silent ${seconds(plant.heard_seconds_ago)}` : words(plant.state);
  return html("span", { class: "toned", "data-state": state }, text);
}

export function holes(historian) {
  if (at(historian, "holes.lost")) return html("span", { class: "toned", "data-state": "halted" }, "lost");
  const count = at(historian, "holes.count");
  if (!(count > 0)) return html("span", { class: "faint" }, count === 0 ? "none" : "–");
  const text = `${bytes(historian.holes.bytes)} in ${count}`;
  return html("span", { class: "toned", "data-state": "repairing" }, text);
}

export function served({ readers, state: overall }) {
  if (!readers) return null;
  if (readers.mirrors === 0) return html("span", { class: "faint" }, "No mirror is watched from here");
  const { serving, mirrors, refused, refused_at: refusedAt } = readers;
  const toned = (state, text) => html("span", { class: "served toned", "data-state": state }, text);
  if (refused) return toned("halted", `Readers are refused at ${refusedAt.join(" and ")}`);
  const but = serving > 0 && refusedAt.length > 0 ? `, but not at ${refusedAt.join(" or ")}` : "";
  const state = serving === 0 ? "halted" : serving < mirrors || but ? "degraded" : "live";
  const who = serving === 0 ? "No mirror" : `${serving} of ${mirrors} ${mirrors > 1 ? "mirrors" : "mirror"}`;
  const verb = overall === "unreachable" ? "is known to serve" : serving > 1 ? "serve" : "serves";
  return toned(state, `${who} ${verb} readers${but}`);
}

// Of a historian or a problem.
export function since({ since: onset }, now) {
  if (!onset) return null;
  const { time, or_earlier: orEarlier } = onset;
  return html("span", { class: "since faint" }, `since ${clock(time, now)}${orEarlier ? " or earlier" : ""}`);
}

export function problem({ nodes, text }, mostNames) {
  const others = nodes.length - mostNames;
  const who = nodes.slice(0, mostNames).join(", ") + (others > 0 ? ` and ${others} more` : "");
  return [mostNames > 0 && [html("bdi", { class: "faint" }, `${who} ·`), " "], html("bdi", {}, text)];
}

export function progress(work) {
  const whole = Math.max(work.bytes, work.estimated_bytes);
  const sized = work.estimated_bytes > 0;
  const amount = bytes(work.bytes) + (sized ? ` of about ${bytes(whole)}` : "");
  return [
    sized && gauge(work.bytes / whole, "starting"),
    work.bytes > 0 && `${amount} · `,
    problem({ nodes: [work.node], text: work.doing }, 1),
  ];
}
