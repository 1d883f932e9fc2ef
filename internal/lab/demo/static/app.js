import { post } from "./api.js";
import { find } from "./dom.js";
import { watchBoard, watchFeed } from "./jobs.js";
import { nodeChip } from "./nodes.js";
import { confirmWith, reporting, showTrouble } from "./notice.js";
import { Pane } from "./pane.js";

/** @import { State } from "./api.js" */

const pollMs = 1000;
const stateMs = 5000;

/** Gives the demo's state, or says why there is none. */
async function askState() {
  try {
    return await post("state", {}, AbortSignal.timeout(stateMs));
  } catch {
    showTrouble(navigator.onLine ? "fanlight dev does not answer. Trying again…" : "This browser is offline.");
    return undefined;
  }
}

/** @returns {Promise<State>} */
async function firstState() {
  for (;;) {
    const state = await askState();
    if (state) return state;
    await new Promise((resolve) => setTimeout(resolve, pollMs));
  }
}

const slow = setTimeout(() => find("#trouble").textContent || showTrouble("Waiting for fanlight dev…"), pollMs);
const start = await firstState();
clearTimeout(slow);
const usersOf = (/** @type {string} */ kind) => start.users.filter((user) => user.kind === kind);

// The two users start on different nodes.
const rotated = [...start.nodes.slice(1), start.nodes[0]];
const technician = new Pane(find("#technician"), usersOf("technician"), rotated, watchFeed);
const dispatcher = new Pane(find("#dispatcher"), usersOf("dispatcher"), start.nodes, (pane) =>
  watchBoard(pane, () => technician.user),
);

confirmWith((receipt, signal) => Promise.all([technician, dispatcher].map((pane) => pane.reach(receipt, signal))));

find("#create").onclick = reporting(async () => {
  const { region, id } = dispatcher.user;
  const { skill } = technician.user;
  await post("create", { user: id, skill });
  return `There is a new ${skill} job in region ${region}.`;
});

find("#bulk").onclick = reporting(async () => {
  const { rows } = await post("bulk");
  return `One transaction moved ${rows} jobs by an hour, and each user got it as one step.`;
});

/** @type {HTMLInputElement} */
const traffic = find("#traffic");
traffic.onchange = reporting(async () => {
  const on = traffic.checked;
  const state = await post("traffic", { on }).catch((error) => {
    traffic.checked = !on;
    throw error;
  });
  shownState = "";
  showState(state);
  return traffic.checked ? "Other users are at work again." : "Only you change anything now.";
});

const chips = start.nodes.map((node, i) => nodeChip(node, i, showState));
let shownState = "";

/** @param {State} state */
function showState(state) {
  // A poll must not undo a click on the checkbox that is still on its way.
  if (JSON.stringify(state) === shownState) return;
  shownState = JSON.stringify(state);
  for (const [i, node] of state.nodes.entries()) chips[i]?.(node);
  showTrouble(state.trouble);
  traffic.checked = state.traffic;
}

async function poll() {
  const state = await askState();
  if (state) {
    showState(state);
  } else {
    shownState = "";
    for (const chip of chips) chip(undefined);
  }
  setTimeout(poll, pollMs);
}

showState(start);
setTimeout(poll, pollMs);
