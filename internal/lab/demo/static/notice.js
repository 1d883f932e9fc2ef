// The lines that tell the visitor what came of an action, and what is wrong. They float, so they move no list.

import { lastWrite } from "./api.js";
import { find } from "./dom.js";

const shownMs = 8000;
const confirmMs = 2000;

/** @type {(receipt: string, signal: AbortSignal) => Promise<unknown>} */
let reach = async () => {};
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

/** Says how to wait until the page shows a commit. */
export function confirmWith(/** @type {typeof reach} */ wait) {
  reach = wait;
}

function show(text = "", className = "") {
  Object.assign(find("#notice"), { textContent: text, className });
  clearTimeout(timer);
  if (text) timer = setTimeout(show, shownMs);
}

// It may cover a button.
find("#notice").onclick = () => show();

export const warn = (/** @type {string} */ text) => show(text, "failed");

/** Shows a lasting fault, or none if the text is empty. */
export function showTrouble(/** @type {string} */ text) {
  find("#trouble").textContent = text;
}

/** The actions that have been under way for too long. */
const overdue = new Set();

/** Says that an action waits, for as long as it does. */
function sayingIfSlow(/** @type {Promise<string>} */ outcome) {
  const update = () => {
    find("#waiting").textContent = overdue.size > 0 ? "The database has not answered yet." : "";
  };
  const slow = setTimeout(() => {
    overdue.add(outcome);
    update();
  }, confirmMs);
  return outcome.finally(() => {
    clearTimeout(slow);
    overdue.delete(outcome);
    update();
  });
}

const staleNotice = "The database has the change, but this page is stale and does not show it yet.";

/**
 * Makes a click's handler, which reports a write as done only once the page shows it.
 * @param {() => Promise<string>} action
 */
export const reporting = (action) => async (/** @type {Event} */ event) => {
  // By the second half of a double click, the button may stand for something else.
  if (event instanceof MouseEvent && event.detail > 1) return;
  try {
    const before = lastWrite;
    const outcome = await sayingIfSlow(action());
    const shown = lastWrite === before ? Promise.resolve() : reach(lastWrite, AbortSignal.timeout(confirmMs));
    await shown.then(
      () => show(outcome),
      (error) => warn(error.code === "08007" ? `Not confirmed: ${error.message}.` : staleNotice),
    );
  } catch (error) {
    warn(error instanceof Error ? error.message : String(error));
  }
};
