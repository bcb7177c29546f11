// Quantities and states, in words. What is not known is never shown as zero.

// Worst first, as in summary.h. A history's digits are places in this list.
export const STATES = [
  "unreachable", "halted", "stale", "repairing", "starting", "catching_up", "degraded", "live",
];

// Follows a dotted path through JSON of any shape.
export function at(json, path) {
  return path.split(".").reduce((value, key) => (value == null ? undefined : value[key]), json);
}

export function words(name) {
  return String(name).replace(/_/g, " ");
}

function quantity(format) {
  return (value) => (Number.isFinite(value) ? format(value) : "–");
}

function scaled(value, units) {
  const power = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), units.length - 1);
  const rest = value / 1000 ** power;
  return `${rest.toFixed(power > 0 && rest < 10 ? 1 : 0)} ${units[power]}`;
}

export const count = quantity((value) => value.toLocaleString("en"));
export const percent = quantity((ratio) => `${(100 * ratio).toFixed(1)}%`);
export const bytes = quantity((value) => scaled(value, ["B", "kB", "MB", "GB", "TB"]));
export const rate = quantity((value) => scaled(8 * value, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"]));
export const seconds = quantity((value) => {
  if (value < 120) return `${value.toFixed(value < 10 && !Number.isInteger(value) ? 2 : 0)} s`;
  return value < 7200 ? `${(value / 60).toFixed(0)} min` : `${(value / 3600).toFixed(1)} h`;
});

export function lag(value) {
  return Number.isFinite(value) ? seconds(value) : "unknown";
}

// A time of day in UTC. It has its date too, unless that is the date of `now`.
export function clock(time, now = time) {
  const [text, today] = [time, now].map((each) => new Date(each).toISOString());
  const date = text.slice(0, 10);
  return `${today.startsWith(date) ? "" : `${date} `}${text.slice(11, 19)} UTC`;
}
