import { nameOf, post } from "./api.js";
import { find, h } from "./dom.js";
import { createClient, offlineStorage, sql } from "./fanlight.js";
import { logEvent, showQuery } from "./log.js";
import { reporting } from "./notice.js";

/**
 * @import { NodeState, User } from "./api.js"
 * @import { Client, ClientEvent, Sql, Subscription } from "./fanlight.js"
 */

/**
 * One user's screen, with a connection of its own. One that has a switch for its signal saves its rows.
 * The tab remembers the user and the switch.
 */
export class Pane {
  /** @type {Client | undefined} */
  #client;
  /** @type {Map<Subscription<unknown>, string>} */
  #names = new Map();
  #counts = { steps: 0, resets: 0 };
  /** @type {HTMLInputElement | null} */
  #noSignal;

  /**
   * @param {HTMLElement} root
   * @param {User[]} users
   * @param {NodeState[]} nodes in the order in which to try them
   * @param {(pane: Pane) => void} subscribe starts the pane's queries, for each user that signs in
   */
  constructor(root, users, nodes, subscribe) {
    this.root = root;
    this.nodes = nodes;
    this.user = users[0];
    /** @type {HTMLSelectElement} */
    const select = find("select", root);
    for (const user of users) {
      const traits = [nameOf(user), `region ${user.region}`, user.cleared && "cleared"];
      select.append(h("option", { value: String(user.id) }, traits.filter(Boolean).join(" · ")));
    }
    const remembered = users.findIndex(({ id }) => String(id) === sessionStorage.getItem(root.id));
    select.selectedIndex = Math.max(remembered, 0);
    this.#noSignal = root.querySelector("#offline");
    if (this.#noSignal) {
      this.#noSignal.checked = sessionStorage.getItem("offline") === "true";
      this.#noSignal.onchange = reporting(async () => this.#switchSignal());
    }
    const signIn = () => {
      this.user = users[select.selectedIndex];
      sessionStorage.setItem(root.id, select.value);
      this.#connect();
      subscribe(this);
    };
    select.onchange = signIn;
    signIn();
  }

  get offline() {
    return !!this.#noSignal?.checked;
  }

  /**
   * Calls the backend as the pane's user.
   * @type {typeof post}
   */
  post = async (action, request) => {
    if (this.offline) throw new Error("The phone has no signal, so nothing was sent.");
    return post(action, { user: this.user.id, ...request });
  };

  /**
   * Starts a query in place of the last one of that name, whose rows stay on show until the new ones come.
   * @template Row
   * @param {string} name
   * @param {Sql<Row>} query
   * @param {(rows: readonly Row[], known: boolean) => void} show
   */
  watch(name, query, show) {
    for (const [old, oldName] of this.#names) {
      if (oldName !== name) continue;
      this.#names.delete(old);
      old.close();
    }
    const subscription = /** @type {Subscription<Row>} */ (this.#client?.subscribe(query));
    this.#names.set(subscription, name);
    subscription.onChange(({ rows, state }) => {
      if (!this.#names.has(subscription)) return;
      show(rows, state === "live" || state === "stale");
      this.#showStatus();
    });
    showQuery(name, query.sql);
  }

  /**
   * Resolves once the pane shows a commit, or at once if it has no signal.
   * @param {string} position
   * @param {AbortSignal} signal
   */
  async reach(position, signal) {
    if (!this.offline) await this.#client?.waitFor(position, { signal });
  }

  #switchSignal() {
    sessionStorage.setItem("offline", String(this.offline));
    if (this.offline) this.#client?.disconnect();
    else this.#client?.reconnect();
    this.#showStatus();
    return this.offline
      ? "The phone keeps its rows, even through a reload. Assign it a job meanwhile."
      : "The phone has a signal again, and gets what it missed.";
  }

  /** The last token says whose saved rows to show while there is no signal. */
  async #token(/** @type {User} */ { id }) {
    const key = `token of ${id}`;
    if (!this.offline) sessionStorage.setItem(key, await post("token", { user: id }));
    return sessionStorage.getItem(key);
  }

  #connect() {
    // Closing drops the last user's rows before anything of the next one arrives.
    this.#client?.close();
    this.#names.clear();
    this.#counts = { steps: 0, resets: 0 };
    const { user } = this;
    this.#client = createClient({
      url: this.nodes.map(({ url }) => url),
      token: () => this.#token(user),
      storage: this.#noSignal ? offlineStorage({ name: "tallyhouse" }) : undefined,
    });
    if (this.offline) this.#client.disconnect();
    this.#client.onEvent((event) => this.#note(event));

    const button = find(".access", this.root);
    const access = /** @type {Sql<{ active: boolean }>} */ (sql`SELECT active FROM region_members`);
    this.watch("access", access, ([membership]) => {
      button.hidden = !membership;
      button.textContent = membership?.active ? "Revoke access" : "Restore access";
      button.onclick = reporting(async () => {
        await this.post("access", { on: !membership?.active });
        return `${nameOf(user)} ${membership?.active ? "lost" : "regained"} access to region ${user.region}.`;
      });
    });
    this.#showStatus();
  }

  /** @param {ClientEvent} event */
  #note(event) {
    const who = nameOf(this.user);
    if (event.kind === "step") {
      const later = event.changes.filter(({ reason }) => reason !== "initial");
      const resets = later.filter(({ kind }) => kind === "reset").length;
      if (resets > 0) this.#counts.resets++;
      else if (later.length > 0) this.#counts.steps++;
      const names = later.map(({ subscription }) => this.#names.get(subscription)).join(", ");
      const delay = event.replayed
        ? "replayed"
        : `${Math.max(Date.now() - event.commitTime, 0).toFixed(0)} ms after the commit`;
      if (names) logEvent(who, event.position, names, resets > 0 ? "sent whole" : delay);
    } else if (event.kind === "connected") {
      logEvent(who, "", `connected to ${this.#nodeName()}`, "");
    }
    this.#showStatus();
  }

  #nodeName() {
    if (this.offline) return "no signal";
    return this.nodes.find(({ url }) => url === this.#client?.url)?.name ?? "no node";
  }

  #showStatus() {
    const results = [...this.#names.keys()].map(({ result }) => result);
    const worst = ["error", "loading", "stale"].find((bad) => results.some(({ state }) => state === bad)) ?? "live";
    this.root.dataset.state = worst;
    find(".state", this.root).textContent = worst;
    const { steps, resets } = this.#counts;
    const status = `${this.#nodeName()} · at ${this.#client?.position} · steps ${steps} · resets ${resets}`;
    find("footer", this.root).textContent = results.find(({ error }) => error)?.error?.message ?? status;
  }
}
