/** How long after the pointer last moved over a list its rows keep their places. */
const holdMs = 1500;

/**
 * Gives a function that shows rows in a container. A row that did not change is the same object, so it
 * keeps its element, and only the others flash.
 *
 * While the visitor aims at a row, no other may slide under the pointer. New rows then wait, and one
 * that has gone leaves a blank.
 * @template {{ id: bigint }} Row
 * @param {HTMLElement} container
 * @param {(row: Row) => HTMLElement} render
 */
export function list(container, render) {
  /** @type {{ row: Row, element: HTMLElement }[]} */
  let shown = [];
  /** @type {readonly Row[] | undefined} */
  let latest;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let hold;

  const draw = (/** @type {readonly Row[]} */ rows) => {
    const show = (/** @type {Row} */ row) =>
      shown.find((old) => old.row === row) ?? { row, element: flash(render(row), !!latest) };
    const inPlace = (/** @type {(typeof shown)[number]} */ old) => {
      const row = rows.find(({ id }) => id === old.row.id);
      const place = row ? show(row) : old;
      place.element.classList.toggle("gone", !row);
      return place;
    };
    const next = hold ? shown.map(inPlace) : rows.map(show);
    for (const old of shown) if (!next.includes(old)) old.element.remove();
    next.forEach(({ element }, i) => {
      if (!hold) element.classList.remove("gone");
      if (container.children[i] !== element) container.insertBefore(element, container.children[i] ?? null);
    });
    [shown, latest] = [next, rows];
  };
  const release = () => {
    clearTimeout(hold);
    hold = undefined;
    container.classList.remove("held");
    if (latest) draw(latest);
  };

  container.onpointerleave?.(new PointerEvent("pointerleave")); // Ends the hold of the last user's list.
  container.replaceChildren();
  container.onpointerleave = release;
  container.onpointermove = container.onpointerdown = () => {
    clearTimeout(hold);
    hold = setTimeout(release, holdMs);
    container.classList.add("held");
  };
  return draw;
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
