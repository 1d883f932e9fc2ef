import type { LiveQuery } from "../livequery.js";
import { nowhere, type Place } from "../records.js";
import type { Statement } from "../requests.js";
import type { Results } from "../results.js";
import { clearTimer, setTimer, type Timer } from "../time.js";
import type { SavedResult, Shelf } from "./shelf.js";

/** The least time between two saves. */
const saveEveryMs = 1000;
/** After a slow save the next waits this many times as long. */
const restFactor = 10;
/** How often rows that have not changed are looked for in the store, and given a later position. */
const placeEveryMs = 5000;
/** A browser's signs that the page may never run again. */
const leaveEvents = ["visibilitychange", "pagehide"];

export const keyOf = ({ sql, params }: Statement): string => JSON.stringify([sql, params]);
export const statementKey = ({ query }: LiveQuery): string => keyOf(query);

/** Whether a subscription has rows that are right at the client's position. */
export const isCurrent = (subscription: LiveQuery): boolean => !!subscription.held && !subscription.lacks(2n ** 64n);

/** The node's own cells, which no parser or application has touched. They are the subscription's, and change with it. */
export const resultOf = ({ query, held }: LiveQuery): SavedResult => ({
  sql: query.sql,
  params: query.params,
  cursor: held!.cursor,
  columns: held!.columns,
  rows: held!.cells,
});

/** Decides when a client's results are written. It runs only between batches, so they are at one position. */
export class Saver {
  #timer: Timer | undefined;
  #notBefore = 0;
  #writes = 0;
  /** Until a node has been heard, the shelf may have newer rows than the client, from another tab. */
  #begun = false;
  /** What this tab last wrote: its claims, and each result's cursor and rows by identity. */
  #saved: unknown[] = [];
  #place: Place | undefined;
  /** Where it first wrote those rows. */
  #since = nowhere;
  #placeAt = -Infinity;
  #heardAt = -Infinity;

  /** `current` gives the subscriptions, in the order in which to restore them. */
  constructor(
    private readonly results: Results,
    private readonly shelf: Shelf,
    private readonly current: () => LiveQuery[],
    private readonly report: (error: unknown) => void,
  ) {}

  plan(): void {
    this.#begun = true;
    this.#heardAt = performance.now();
    if (this.#timer) return;
    this.#timer = setTimer(this.#whenFree, Math.max(this.#notBefore - performance.now(), 0));
    for (const name of leaveEvents) globalThis.addEventListener?.(name, this.flush);
  }

  readonly flush = (): void => this.#save(true);

  /** The shelf no longer has what was saved. */
  forget(): void {
    this.#saved = [];
  }

  /** Saves nothing more until the next `plan`. */
  end(): void {
    this.#begun = false;
    this.#rest();
  }

  #rest(): void {
    clearTimer(this.#timer);
    this.#timer = undefined;
    for (const name of leaveEvents) globalThis.removeEventListener?.(name, this.flush);
  }

  /** A slow store gets no queue of snapshots. */
  readonly #whenFree = (): void => {
    if (this.#writes > 0) this.#timer = setTimer(this.#whenFree, saveEveryMs);
    else this.#save(false);
  };

  /** A save that may be the `last` has no time to look whether the store still has this tab's rows. */
  #save(last: boolean): void {
    const due = !!this.#timer;
    this.#rest();
    if (!this.results.owned || !this.#begun) return;
    const started = performance.now();
    const { place, claims } = this.results;
    const distinct = [
      ...new Map(
        this.current()
          .filter(isCurrent)
          .map((one) => [statementKey(one), one]),
      ).values(),
    ];
    const results = distinct.map(resultOf);
    const parts = distinct.flatMap(({ held }) => [held!.cursor, held!.share()]);
    const state = [claims, place.history, ...parts];
    const changed = state.length !== this.#saved.length || state.some((part, i) => part !== this.#saved[i]);
    if (!changed && (last ? place.position === this.#place?.position : started - this.#placeAt < placeEveryMs)) return;
    // Another tab may have saved later rows since this one last heard a node.
    const mayReplace = started - this.#heardAt <= saveEveryMs;
    if (changed) this.#since = place;
    const written =
      changed || (last && mayReplace)
        ? this.shelf.save({ claims, place, results }, this.#since, mayReplace || (last && due))
        : this.shelf.advance(claims, place).then((stands) => {
            if (stands || !mayReplace) return;
            this.forget();
            this.flush();
          });
    this.#saved = state;
    this.#place = place;
    this.#placeAt = started;
    this.#notBefore = started + Math.max(saveEveryMs, restFactor * (performance.now() - started));
    this.#writes++;
    void written
      .catch((error) => {
        this.forget();
        this.#notBefore = performance.now() + placeEveryMs;
        this.report(error);
      })
      .finally(() => this.#writes--);
  }
}
