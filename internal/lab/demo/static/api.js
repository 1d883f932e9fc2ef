// The application's own backend. It signs tokens and writes, and answers no query.

/**
 * @typedef {{ id: number, kind: "dispatcher" | "technician", region: number, cleared: boolean, skill?: string }} User
 * @typedef {{ name: string, url: string, dashboard: string, role: string, running: boolean, ready: boolean }} NodeState
 * @typedef {{ users: User[], nodes: NodeState[], traffic: boolean, trouble: string }} State
 * @typedef {{ rows: number, receipt: string }} Written
 * @typedef {{ state: State, node: State, traffic: State, token: string }
 *   & Record<"create" | "assign" | "advance" | "access" | "bulk", Written>} Answers
 * @typedef {{ user?: number, assignee?: number, job?: string, skill?: string, status?: string, node?: number,
 *   on?: boolean }} Request
 */

/** The receipt of this page's latest write. */
export let lastWrite = "";

/**
 * @template {keyof Answers} Action
 * @param {Action} action
 * @param {Request} [request]
 * @param {AbortSignal} [signal]
 * @returns {Promise<Answers[Action]>}
 */
export async function post(action, request = {}, signal = undefined) {
  const response = await fetch(`api/${action}`, {
    method: "POST",
    body: JSON.stringify(request),
    signal: signal ?? null,
  }).catch(() => {
    throw new Error(navigator.onLine ? "fanlight dev does not answer." : "This browser is offline.");
  });
  if (!response.ok) throw new Error(await response.text());
  const answer = await response.json();
  if (answer.rows > 0) lastWrite = answer.receipt;
  return answer;
}

export const nameOf = (/** @type {User} */ { kind, id }) =>
  `${kind === "dispatcher" ? "Dispatcher" : "Technician"} ${id}`;
