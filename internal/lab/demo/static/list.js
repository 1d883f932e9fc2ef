import { warn } from "./notice.js";

/** How long a row must have had its place before a click can be meant for it. */
const settleMs = 800;

/** @type {WeakMap<HTMLElement, (event: MouseEvent) => void>} */
const guards = new WeakMap();

/**
 * Gives a function that shows rows in a container. A row that did not change is the same object, so it
 * keeps its element, and only the others flash.
 *
 * Rows slide under the pointer at any time. So a click does nothing on one that has only just come to
 * its place, or that came there while the pointer rested.
 * @template {{ id: bigint }} Row
 * @param {HTMLElement} container
 * @param {(row: Row) => HTMLElement} render
 */
export function list(container, render) {
  /** @type {{ row: Row, element: HTMLElement, placedAt: number }[] | undefined} */
  let shown;
  /** When the visitor last took aim, while a pointer is over the list. */
  let aimedAt = Infinity;

  const guard = (/** @type {MouseEvent} */ event) => {
    const clicked = shown?.find(({ element }) => event.composedPath().includes(element));
    // A key acts on the button with the focus, wherever that is.
    if (!clicked || event.detail === 0) return;
    const unaimed = aimedAt < clicked.placedAt;
    if (unaimed) aimedAt = performance.now();
    if (!unaimed && performance.now() - clicked.placedAt >= settleMs) return;
    event.stopPropagation();
    if (event.detail === 1) warn("The list moved under the pointer, so that click did nothing.");
  };

  const last = guards.get(container);
  if (last) container.removeEventListener("click", last, true);
  guards.set(container, guard);
  container.addEventListener("click", guard, true);
  container.onpointermove = () => {
    aimedAt = performance.now();
  };
  container.onpointerleave = () => {
    aimedAt = Infinity;
  };
  container.replaceChildren();

  return (/** @type {readonly Row[]} */ rows) => {
    const before = shown ?? [];
    const next = rows.map((row, i) => ({
      row,
      element: before.find((old) => old.row === row)?.element ?? flash(render(row), !!shown),
      placedAt: before[i]?.row.id === row.id ? before[i].placedAt : performance.now(),
    }));
    for (const old of before) if (!next.some(({ element }) => element === old.element)) old.element.remove();
    next.forEach(({ element }, i) => {
      if (container.children[i] !== element) container.insertBefore(element, container.children[i] ?? null);
    });
    shown = next;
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
