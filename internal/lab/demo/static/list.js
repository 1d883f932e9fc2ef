import { warn } from "./notice.js";

/** How long a row must have had its place before a click can be meant for it. */
const settleMs = 800;

/** The same for a list that is held, whose rows a visitor has seen stand still. */
const heldSettleMs = 250;

/** How far a row may shift and still have its place. */
const slackPx = 8;

/**
 * The rows of every list, since one that grows pushes down those below it.
 * @type {Map<HTMLElement, { element: HTMLElement, top: number, placedAt: number }[]>}
 */
const places = new Map();
const allPlaces = () => [...places.values()].flat();
const topOf = (/** @type {HTMLElement} */ element) => element.getBoundingClientRect().top;

const moved = "The list moved under the pointer, so that click did nothing.";

/** Makes a click do nothing on a control that a list has only just pushed to its place. */
export function keepPlace(/** @type {HTMLElement} */ element) {
  const place = { element, top: 0, placedAt: -settleMs };
  places.set(element, [place]);
  const guard = (/** @type {MouseEvent} */ event) => {
    if (event.detail === 0 || performance.now() - place.placedAt >= settleMs) return;
    event.stopImmediatePropagation();
    warn(moved);
  };
  element.addEventListener("click", guard, true);
}

/** @type {WeakMap<HTMLElement, (event: MouseEvent) => void>} */
const guards = new WeakMap();

/**
 * Gives a function that shows rows in a container. A row that did not change is the same object, so it
 * keeps its element, and only the others flash.
 *
 * Under a mouse the rows keep their places: those that leave the result are dimmed, and new ones wait. A finger gives
 * no warning, and another list can push this one. So a click does nothing on a row that has only just come to its
 * place, or that came there while the pointer rested.
 * @template {{ id: bigint }} Row
 * @param {HTMLElement} container
 * @param {(row: Row) => HTMLElement} render
 */
export function list(container, render) {
  /** @type {{ row: Row, element: HTMLElement, top: number, placedAt: number }[] | undefined} */
  let shown;
  /** When the visitor last took aim, while a pointer is over the list. */
  let aimedAt = Infinity;
  /** @type {readonly Row[] | undefined} */
  let latest;
  let pressed = false;
  const held = () => container.classList.contains("held");

  const guard = (/** @type {MouseEvent} */ event) => {
    const clicked = shown?.find(({ element }) => event.composedPath().includes(element));
    // A key acts on the button with the focus, wherever that is.
    if (!clicked || event.detail === 0) return;
    const unaimed = aimedAt < clicked.placedAt;
    if (unaimed) aimedAt = performance.now();
    if (!unaimed && performance.now() - clicked.placedAt >= (held() ? heldSettleMs : settleMs)) return;
    event.stopPropagation();
    if (event.detail === 1) warn(moved);
  };

  const last = guards.get(container);
  if (last) container.removeEventListener("click", last, true);
  guards.set(container, guard);
  container.addEventListener("click", guard, true);
  container.onpointermove = ({ pointerType }) => {
    aimedAt = performance.now();
    container.classList.toggle("held", pointerType === "mouse");
  };
  container.onpointerleave = () => {
    aimedAt = Infinity;
    pressed = false;
    container.classList.remove("held");
    if (latest) update(latest);
  };
  // A button that is replaced between the press and the release gets no click.
  container.onpointerdown = () => {
    pressed = held();
  };
  container.onpointerup = () => {
    pressed = false;
    if (held()) setTimeout(() => latest && update(latest));
  };
  container.replaceChildren();

  /** @param {readonly Row[]} rows */
  function update(rows) {
    latest = rows;
    // Nothing stays on show for a user who has lost access.
    const kept = held() && rows.length > 0 && shown?.length ? shown : undefined;
    if (kept && pressed) return;
    const current = (/** @type {Row} */ { id }) => rows.find((row) => row.id === id);
    arrange(kept?.map(({ row }) => current(row) ?? row) ?? rows);
    for (const { row, element } of shown ?? []) element.classList.toggle("left", !current(row));
    container.classList.toggle("behind", !rows.every(({ id }) => shown?.some(({ row }) => row.id === id)));
  }

  /** @param {readonly Row[]} rows */
  function arrange(rows) {
    const before = shown ?? [];
    const active = document.activeElement;
    const focused = before.findIndex(({ element }) => element.contains(active));
    for (const place of allPlaces()) place.top = topOf(place.element);
    const next = rows.map((row) => {
      const old = before.find((old) => old.row.id === row.id);
      const element = old?.row === row ? old.element : flash(render(row), !!shown);
      return { top: Infinity, placedAt: 0, ...old, row, element };
    });
    for (const old of before) if (!next.some(({ element }) => element === old.element)) old.element.remove();
    next.forEach(({ element }, i) => {
      if (container.children[i] !== element) container.insertBefore(element, container.children[i] ?? null);
    });
    shown = next;
    places.set(container, next);
    for (const place of allPlaces()) {
      if (Math.abs(topOf(place.element) - place.top) > slackPx) place.placedAt = performance.now();
    }

    if (focused < 0 || container.contains(document.activeElement)) return;
    // If the row has gone, its successor gets the focus, but not its button: a key was not meant for that.
    const same = next.find(({ row }) => row.id === before[focused].row.id)?.element;
    const successor = next[Math.min(focused, next.length - 1)]?.element;
    const button = active instanceof HTMLButtonElement ? same?.querySelector("button") : undefined;
    const heir = button ?? Object.assign(same ?? successor ?? container, { tabIndex: -1 });
    heir.focus({ preventScroll: true });
  }

  return update;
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
