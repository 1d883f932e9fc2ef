import { post } from "./api.js";
import { find, h } from "./dom.js";
import { watchBoard, watchFeed } from "./jobs.js";
import { confirmWith, reporting, showOutage } from "./notice.js";
import { Pane } from "./pane.js";

/** @import { NodeState, State } from "./api.js" */

const pollMs = 1000;
const start = await post("state");
const usersOf = (/** @type {string} */ kind) => start.users.filter((user) => user.kind === kind);

// The two users start on different nodes.
const rotated = [...start.nodes.slice(1), start.nodes[0]];
const technician = new Pane(find("#technician"), usersOf("technician"), rotated, watchFeed);
const dispatcher = new Pane(find("#dispatcher"), usersOf("dispatcher"), start.nodes, (pane) =>
  watchBoard(pane, () => technician.user),
);

confirmWith((position, signal) => Promise.all([technician, dispatcher].map((pane) => pane.reach(position, signal))));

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
  showState(await post("traffic", { on: traffic.checked }));
  return traffic.checked ? "Other users are at work again." : "Only you change anything now.";
});

/**
 * @param {NodeState} node
 * @param {number} index
 */
function nodeChip({ name, running, ready }, index) {
  const status = ready ? "ready" : running ? "behind" : "stopped";
  const onclick = reporting(async () => {
    showState(await post("node", { node: index, on: !running }));
    return running
      ? `${name} was killed. Its users resume on another node, if one is left.`
      : `${name} is catching up.`;
  });
  const button = h("button", { onclick, disabled: ready && !running }, status === "stopped" ? "Start" : "Stop");
  return h("li", { id: name, className: status }, h("span", {}, name, h("small", {}, status)), button);
}

let shownState = "";

/** @param {State} state */
function showState(state) {
  // Replacing a button between the press and the release would lose the click.
  if (JSON.stringify(state) === shownState) return;
  shownState = JSON.stringify(state);
  find("#nodes").replaceChildren(...state.nodes.map(nodeChip));
  traffic.checked = state.traffic;
}

async function poll() {
  try {
    showState(await post("state"));
    showOutage(false);
  } catch {
    showOutage(true);
    showState({ ...start, traffic: false, nodes: start.nodes.map((n) => ({ ...n, running: false, ready: false })) });
  }
  setTimeout(poll, pollMs);
}

showState(start);
setTimeout(poll, pollMs);
