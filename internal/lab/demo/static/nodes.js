// The chips that show each node, and stop or start it.

import { post } from "./api.js";
import { find, h } from "./dom.js";
import { reporting } from "./notice.js";

/** @import { NodeState, State } from "./api.js" */

/**
 * Adds a node's chip, and gives a function that updates it. The elements stay, so that a click and the focus do.
 * @param {NodeState} node
 * @param {number} index
 * @param {(state: State) => void} showState
 */
export function nodeChip({ name, dashboard, running }, index, showState) {
  const onclick = reporting(async () => {
    const on = !running;
    showState(await post("node", { node: index, on }));
    return on ? `${name} is catching up.` : `${name} was killed. Its users resume on another node, if one is left.`;
  });
  const button = h("button", { onclick });
  const detail = h("small", {});
  const link = h("a", { href: dashboard, target: "_blank", title: "This node's dashboard" }, name);
  const chip = h("li", {}, h("span", {}, link, detail), button);
  find("#nodes").append(chip);

  return (/** @type {NodeState | undefined} */ node) => {
    running = node?.running ?? running;
    const status = !node ? "unknown" : node.ready ? "ready" : running ? "behind" : "stopped";
    chip.className = status;
    detail.textContent = node?.role && status !== "stopped" ? `${status} · ${node.role}` : status;
    button.textContent = status === "stopped" ? "Start" : "Stop";
    button.disabled = !node || (node.ready && !running);
  };
}
