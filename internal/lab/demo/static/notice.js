// The line that tells the visitor what came of an action.

import { lastWrite } from "./api.js";
import { find } from "./dom.js";

const shownMs = 8000;
const confirmMs = 2000;
const outage = "fanlight dev does not answer.";

/** @type {(position: string, signal: AbortSignal) => Promise<unknown>} */
let reach = async () => {};
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

/** Says how to wait until the page shows a commit. */
export function confirmWith(/** @type {typeof reach} */ wait) {
  reach = wait;
}

function show(text = "", className = "") {
  const notice = find("#notice");
  // It never shrinks, or the lists would jump when it expires.
  notice.style.minHeight = `${notice.offsetHeight}px`;
  Object.assign(notice, { textContent: text, className });
  clearTimeout(timer);
  if (text && text !== outage) timer = setTimeout(show, shownMs);
}

export const warn = (/** @type {string} */ text) => show(text, "failed");

/** @param {boolean} down */
export function showOutage(down) {
  if (down) warn(outage);
  else if (find("#notice").textContent === outage) show();
}

/**
 * Makes a click's handler, which reports a write as done only once the page shows it.
 * @param {() => Promise<string>} action
 */
export const reporting = (action) => async (/** @type {Event} */ event) => {
  // By the second half of a double click, the button may stand for something else.
  if (event instanceof MouseEvent && event.detail > 1) return;
  const slow = setTimeout(warn, confirmMs, "The database has not answered yet.");
  try {
    const before = lastWrite;
    const outcome = await action().finally(() => clearTimeout(slow));
    const shown = lastWrite === before ? Promise.resolve() : reach(lastWrite, AbortSignal.timeout(confirmMs));
    await shown.then(
      () => show(outcome),
      () => warn("The database has the change, but this page is stale and does not show it yet."),
    );
  } catch (error) {
    warn(error instanceof Error ? error.message : String(error));
  }
};
