/**
 * Makes an element. Strings become text, never markup.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...(Node | string | false)} children
 */
export function h(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child !== false));
  return element;
}

/**
 * @template {Element} [E=HTMLElement]
 * @param {string} selector
 * @param {ParentNode} [root]
 */
export const find = (selector, root = document) => /** @type {E} */ (root.querySelector(selector));

/**
 * Gives a function that shows rows in a container. A row that did not change is the same object, so it
 * keeps its element, and only the others flash.
 * @template {object} Row
 * @param {HTMLElement} container
 * @param {(row: Row) => HTMLElement} render
 */
export function list(container, render) {
  /** @type {Map<Row, HTMLElement>} */
  let shown = new Map();
  let first = true;
  container.replaceChildren();
  return (/** @type {readonly Row[]} */ rows) => {
    const next = new Map(rows.map((row) => [row, shown.get(row) ?? flash(render(row), !first)]));
    for (const [row, element] of shown) if (!next.has(row)) element.remove();
    [...next.values()].forEach((element, i) => {
      if (container.children[i] !== element) container.insertBefore(element, container.children[i] ?? null);
    });
    shown = next;
    first = false;
  };
}

/**
 * @param {HTMLElement} element
 * @param {boolean} changed
 */
function flash(element, changed) {
  element.classList.toggle("changed", changed);
  element.onanimationend = () => element.classList.remove("changed");
  return element;
}
