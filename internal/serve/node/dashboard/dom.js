// Everything on the page is built here, from elements and text. No string is ever parsed as markup.

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  made.append(...children);
  return made;
}

/** @param {string} id */
export function byId(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found;
}

/**
 * Gives an element these children. What has not changed stays, and so does a selection or the focus in it.
 * @param {string} id
 * @param {...(Node | string)} children
 */
export function fill(id, ...children) {
  patch(byId(id), element("div", "", ...children));
}

/**
 * @param {Node} shown
 * @param {Node} wanted
 */
function patch(shown, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, i) => {
    const old = shown.childNodes[i];
    if (!old) shown.appendChild(child);
    else if (old.cloneNode().isEqualNode(child.cloneNode())) patch(old, child);
    else old.replaceWith(child);
  });
  while (shown.childNodes.length > children.length) shown.lastChild?.remove();
}

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => Node | string} cell
 * @property {string} [className]
 */

/**
 * @template Row
 * @param {string} id
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} whenEmpty
 */
export function fillTable(id, columns, rows, whenEmpty) {
  if (rows.length === 0) {
    fill(id, element("caption", "words quiet", whenEmpty));
    return;
  }
  const head = element("tr", "", ...columns.map((c) => element("th", c.className ?? "", c.title)));
  const body = rows.map((row) =>
    element("tr", "", ...columns.map((c) => element("td", c.className ?? "", c.cell(row)))),
  );
  fill(id, element("thead", "", head), element("tbody", "", ...body));
}
