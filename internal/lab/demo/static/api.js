// The application's own backend. It signs tokens and writes, and answers no query.

import { find } from "./dom.js";

/**
 * @typedef {{ id: number, kind: "dispatcher" | "technician", region: number, cleared: boolean, skill?: string }} User
 * @typedef {{ name: string, url: string, running: boolean, ready: boolean }} NodeState
 * @typedef {{ users: User[], nodes: NodeState[], traffic: boolean }} State
 * @typedef {{ rows: number, position: string }} Written
 * @typedef {{ state: State, node: State, traffic: State, token: string }
 *   & Record<"create" | "assign" | "advance" | "access" | "bulk", Written>} Answers
 * @typedef {{ user?: number, job?: string, skill?: string, node?: number, on?: boolean }} Request
 */

/**
 * @template {keyof Answers} Action
 * @param {Action} action
 * @param {Request} [request]
 * @returns {Promise<Answers[Action]>}
 */
export async function post(action, request = {}) {
  const response = await fetch(`api/${action}`, { method: "POST", body: JSON.stringify(request) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/**
 * Makes a handler that tells the visitor what came of an action.
 * @param {() => Promise<string>} action
 */
export const reporting = (action) => async () => {
  const notice = find("#notice");
  try {
    notice.textContent = await action();
    notice.className = "";
  } catch (error) {
    notice.textContent = String(error);
    notice.className = "failed";
  }
};

export const nameOf = (/** @type {User} */ { kind, id }) =>
  `${kind === "dispatcher" ? "Dispatcher" : "Technician"} ${id}`;
