const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const rough = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} n */
export function count(n) {
  if (n > 0 && n < 0.005) return "<0.01";
  return n >= 10 ? whole.format(n) : rough.format(Math.round(n * 100) / 100);
}

/**
 * @param {number} n
 * @param {string} noun
 */
export function counted(n, noun) {
  return `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
}

/** @param {number} n */
export function short(n) {
  return n >= 1000 ? compact.format(n) : count(n);
}

/** @param {number} ms */
export function span(ms) {
  return ms >= 1000 ? `${count(ms / 1000)}\u00a0s` : `${count(ms)}\u00a0ms`;
}

/**
 * A delay or a lag, of which zero means that there was none to measure.
 * @param {number} ms
 */
export function measured(ms) {
  return ms > 0 ? span(ms) : "–";
}

/** @param {number} bytes */
export function size(bytes) {
  const power = Math.min(Math.max(Math.floor(Math.log2(bytes) / 10), 1), 4);
  return `${count(bytes / 1024 ** power)} ${"KMGT".charAt(power - 1)}iB`;
}

/** @param {number} seconds */
export function age(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} days`;
}

/**
 * @param {number} part
 * @param {number} all
 */
export function share(part, all) {
  return `${whole.format(all > 0 ? (100 * part) / all : 0)}%`;
}
