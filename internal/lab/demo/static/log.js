import { find, h } from "./dom.js";

const keptLines = 8;

/** @param {...string} cells who, at which position, what, and how soon */
export function logEvent(...cells) {
  const log = find("#log");
  log.prepend(h("li", {}, ...cells.map((text) => h("span", {}, text))));
  log.children[keptLines]?.remove();
}

/** @type {Map<string, HTMLElement>} */
const listed = new Map();

/**
 * @param {string} name
 * @param {string} sql
 */
export function showQuery(name, sql) {
  const text = listed.get(name) ?? h("dd", {});
  text.textContent = sql.replace(/\s+/g, " ").trim();
  if (!listed.has(name)) find("#queries").append(h("dt", {}, name), text);
  listed.set(name, text);
}
