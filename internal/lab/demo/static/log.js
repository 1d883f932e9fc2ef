import { find, h } from "./dom.js";

const keptLines = 5;

/** @param {...string} cells who, at which position, what, and how soon */
export function logEvent(...cells) {
  const log = find("#log");
  log.prepend(h("li", {}, ...cells.map((text) => h("span", {}, text))));
  log.children[keptLines]?.remove();
}

const listed = new Set();

/**
 * @param {string} name
 * @param {string} sql
 */
export function showQuery(name, sql) {
  if (listed.has(name)) return;
  listed.add(name);
  find("#queries").append(h("dt", {}, name), h("dd", {}, sql.replace(/\s+/g, " ").trim()));
}
