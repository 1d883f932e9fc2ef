// What the two kinds of user subscribe to. No query names a region: the policies see to that.

import { nameOf, post } from "./api.js";
import { find, h } from "./dom.js";
import { sql } from "./fanlight.js";
import { list } from "./list.js";
import { reporting } from "./notice.js";

/**
 * @import { User } from "./api.js"
 * @import { Sql } from "./fanlight.js"
 * @import { Pane } from "./pane.js"
 * @typedef {{ id: bigint, title: string, priority: number, confidential: boolean, price: string, due_at: Date }} Job
 */

const money = new Intl.NumberFormat("en", { style: "currency", currency: "USD" });
const dayAndTime = new Intl.DateTimeFormat("en", {
  weekday: "short",
  hour: "2-digit",
  minute: "2-digit",
  hourCycle: "h23",
});

/** A numeric arrives as text, which Intl formats without rounding it to a float. */
const price = (/** @type {string} */ text) => money.format(/** @type {`${number}`} */ (text));

const title = (/** @type {Job} */ job) =>
  h(
    "span",
    { className: "title" },
    h("span", { className: `priority p${job.priority}`, title: "Priority" }, `P${job.priority}`),
    job.title,
    job.confidential && h("span", { className: "tag" }, "confidential"),
  );

/**
 * @param {User} by
 * @param {Job} job
 * @param {User} technician
 */
async function assign(by, job, technician) {
  if (job.confidential && !technician.cleared) {
    throw new Error(`“${job.title}” is confidential, and ${nameOf(technician)} is not cleared.`);
  }
  const { rows } = await post("assign", { user: by.id, assignee: technician.id, job: String(job.id) });
  return rows ? `“${job.title}” went to ${nameOf(technician)}.` : `“${job.title}” was already taken.`;
}

/**
 * @param {Pane} pane
 * @param {() => User} technician who is on show beside the board
 */
export function watchBoard(pane, technician) {
  /** @type {Sql<{ status: string, count: bigint, sum: string }>} */
  const totals = sql`
    SELECT status, count(*), sum(price) FROM jobs WHERE status IN ('open', 'assigned', 'started') GROUP BY status`;
  pane.watch("totals", totals, (rows, known) => {
    const tiles = ["open", "assigned", "started"].map((status) => {
      const { count = 0n, sum = "0" } = rows.find((row) => row.status === status) ?? {};
      const [jobs, worth] = known ? [String(count), price(sum)] : ["–", "–"];
      return h("div", {}, h("span", {}, status), h("strong", {}, jobs), h("small", {}, worth));
    });
    find("#totals").replaceChildren(...tiles);
  });

  /** @type {Sql<Job & { skill: string, customer: string }>} */
  const board = sql`
    SELECT j.id, j.title, j.skill, j.priority, j.confidential, j.price, j.due_at, c.name AS customer
    FROM jobs j JOIN customers c ON c.id = j.customer_id
    WHERE j.status = 'open' ORDER BY j.created_at DESC, j.id DESC LIMIT 10`;
  const row = (/** @type {NonNullable<typeof board.row>} */ job) =>
    h(
      "tr",
      {},
      h("td", {}, title(job)),
      h("td", {}, job.customer),
      h("td", {}, job.skill),
      h("td", { className: "due" }, dayAndTime.format(job.due_at)),
      h("td", { className: "price" }, price(job.price)),
      h("td", {}, h("button", { onclick: reporting(() => assign(pane.user, job, technician())) }, "Assign →")),
    );
  pane.watch("board", board, list(find("#board"), row));
}

/**
 * @param {Job} job
 * @param {string} detail
 * @param {string} label
 * @param {() => Promise<string>} action
 */
const card = (job, detail, label, action) =>
  h(
    "li",
    {},
    h("div", {}, title(job), h("small", {}, `${dayAndTime.format(job.due_at)} · ${detail}`)),
    h("button", { onclick: reporting(action) }, label),
  );

/** @param {Pane} pane */
export function watchFeed(pane) {
  const { user } = pane;
  /** @type {Sql<Job & { status: string, address: string | null }>} */
  const mine = sql`
    SELECT j.id, j.title, j.status, j.priority, j.confidential, j.price, j.due_at, c.address
    FROM jobs j LEFT JOIN customers c ON c.id = j.customer_id
    WHERE j.assignee_id = ${user.id} AND j.status IN ('assigned', 'started') ORDER BY j.created_at DESC, j.id DESC`;
  const myCard = (/** @type {NonNullable<typeof mine.row>} */ job) => {
    const started = job.status === "started";
    return card(job, job.address ?? "address hidden", started ? "Finish" : "Start", async () => {
      const { rows } = await post("advance", { user: user.id, job: String(job.id), status: job.status });
      if (!rows) return `“${job.title}” is no longer ${job.status}, so nothing was done.`;
      return `${nameOf(user)} ${started ? "finished" : "started"} “${job.title}”.`;
    });
  };
  pane.watch("my jobs", mine, list(find("#mine"), myCard));

  /** @type {Sql<Job>} */
  const feed = sql`
    SELECT id, title, priority, confidential, price, due_at FROM jobs
    WHERE status = 'open' AND skill = ${user.skill} ORDER BY created_at DESC, id DESC LIMIT 3`;
  const openCard = (/** @type {Job} */ job) =>
    card(job, `${user.skill} · ${price(job.price)}`, "Take", () => assign(user, job, user));
  pane.watch("feed", feed, list(find("#feed"), openCard));
}
