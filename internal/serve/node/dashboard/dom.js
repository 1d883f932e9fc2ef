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
    bringForward(shown, i, child);
    const old = shown.childNodes[i];
    if (!old) shown.appendChild(child);
    else if (old.cloneNode().isEqualNode(child.cloneNode())) patch(old, child);
    else old.replaceWith(child);
  });
  while (shown.childNodes.length > children.length) shown.lastChild?.remove();
}

/**
 * Makes the child with the same key as a wanted one the next at a place. Moving an element loses a
 * selection in it, so it is the others that move.
 * @param {Node} parent
 * @param {number} place
 * @param {Node} wanted
 */
function bringForward(parent, place, wanted) {
  const keyOf = (/** @type {Node} */ node) => (node instanceof HTMLElement ? node.dataset.key : undefined);
  if (keyOf(wanted) === undefined) return;
  const rest = [...parent.childNodes].slice(place);
  const at = rest.findIndex((node) => keyOf(node) === keyOf(wanted));
  const passed = rest.slice(0, Math.max(at, 0));
  if (at < 0 || passed.some((node) => getSelection()?.containsNode(node, true))) {
    parent.insertBefore(rest[at] ?? wanted.cloneNode(), rest[0] ?? null);
  } else for (const node of passed) parent.appendChild(node);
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
 * @param {(row: Row) => string} keyOf
 * @param {string} whenEmpty
 */
export function fillTable(id, columns, rows, keyOf, whenEmpty) {
  if (rows.length === 0) {
    fill(id, element("caption", "words quiet", whenEmpty));
    return;
  }
  const head = element("tr", "", ...columns.map((c) => element("th", c.className ?? "", c.title)));
  const body = rows.map((row) => {
    const cells = columns.map((c) => {
      const cell = element("td", c.className ?? "", c.cell(row));
      cell.dataset.title = c.title; // A narrow page has no head, and labels each cell.
      return cell;
    });
    const line = element("tr", "", ...cells);
    line.dataset.key = keyOf(row);
    return line;
  });
  fill(id, element("thead", "", head), element("tbody", "", ...body));
}
