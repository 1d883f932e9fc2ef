import { nameOf, post } from "./api.js";
import { find, h } from "./dom.js";
import { createClient, sql } from "./fanlight.js";
import { keepPlace } from "./list.js";
import { logEvent, showQuery } from "./log.js";
import { reporting } from "./notice.js";

/**
 * @import { NodeState, User } from "./api.js"
 * @import { Client, ClientEvent, Sql, Subscription } from "./fanlight.js"
 */

/** One user's screen, with a connection of its own. The tab remembers the user. */
export class Pane {
  /** @type {Client | undefined} */
  #client;
  /** @type {Map<Subscription<unknown>, string>} */
  #names = new Map();
  #counts = { steps: 0, resets: 0 };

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
    keepPlace(find(".access", root));
    const signIn = () => {
      this.user = users[select.selectedIndex];
      sessionStorage.setItem(root.id, select.value);
      this.#connect();
      subscribe(this);
    };
    select.onchange = signIn;
    signIn();
  }

  /**
   * @template Row
   * @param {string} name
   * @param {Sql<Row>} query
   * @param {(rows: readonly Row[], known: boolean) => void} show
   */
  watch(name, query, show) {
    const subscription = /** @type {Subscription<Row>} */ (this.#client?.subscribe(query));
    this.#names.set(subscription, name);
    subscription.onChange(({ rows, state }) => {
      show(rows, state === "live" || state === "stale");
      this.#showStatus();
    });
    showQuery(name, query.sql);
  }

  /**
   * Resolves once the pane shows a commit.
   * @param {string} receipt
   * @param {AbortSignal} signal
   */
  async reach(receipt, signal) {
    await this.#client?.waitFor(receipt, { signal });
  }

  #connect() {
    // Closing drops the last user's rows before anything of the next one arrives.
    this.#client?.close();
    this.#names.clear();
    this.#counts = { steps: 0, resets: 0 };
    const { user } = this;
    this.#client = createClient({
      url: this.nodes.map(({ url }) => url),
      token: () => post("token", { user: user.id }),
    });
    this.#client.onEvent((event) => this.#note(event));

    /** @type {HTMLButtonElement} */
    const button = find(".access", this.root);
    const access = /** @type {Sql<{ active: boolean }>} */ (sql`SELECT active FROM region_members`);
    this.watch("access", access, ([membership]) => {
      button.disabled = !membership;
      button.textContent = membership?.active === false ? "Restore access" : "Revoke access";
      button.onclick = reporting(async () => {
        await post("access", { user: user.id, on: !membership?.active });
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
