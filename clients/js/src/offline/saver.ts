import type { Place } from "../records.js";
import type { Results } from "../results.js";
import type { LiveQuery } from "../subscription.js";
import { clearTimer, setTimer, type Timer } from "../time.js";
import type { SavedResult, Shelf } from "./shelf.js";

/** The least time between two saves. */
const saveEveryMs = 1000;
/** After a slow save the next waits this many times as long. */
const restFactor = 10;
/** How often a position is saved that brought no change. */
const placeEveryMs = 5000;
/** A browser's signs that the page may never run again. */
const leaveEvents = ["visibilitychange", "pagehide"];

export const statementKey = ({ query }: LiveQuery): string => JSON.stringify([query.sql, query.params]);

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
  /** What the shelf has: its owner, and each result's cursor and rows by identity. */
  #saved: unknown[] = [];
  #place: Place | undefined;
  #placeAt = -Infinity;

  /** `current` gives whose rows the client holds, if that is certain, and the subscriptions that have them. */
  constructor(
    private readonly results: Results,
    private readonly shelf: Shelf,
    private readonly current: () => [owner: string | undefined, subscriptions: LiveQuery[]],
    private readonly report: (error: unknown) => void,
  ) {}

  plan(): void {
    this.#begun = true;
    if (this.#timer) return;
    this.#timer = setTimer(this.#whenFree, Math.max(this.#notBefore - performance.now(), 0));
    for (const name of leaveEvents) globalThis.addEventListener?.(name, this.flush);
  }

  readonly flush = (): void => this.#save(0);

  /** The shelf no longer has what was saved. */
  forget(): void {
    this.#saved = [];
  }

  stop(): void {
    clearTimer(this.#timer);
    this.#timer = undefined;
    for (const name of leaveEvents) globalThis.removeEventListener?.(name, this.flush);
  }

  /** A slow store gets no queue of snapshots. */
  readonly #whenFree = (): void => {
    if (this.#writes > 0) this.#timer = setTimer(this.#whenFree, saveEveryMs);
    else this.#save(placeEveryMs);
  };

  #save(placeAfterMs: number): void {
    this.stop();
    const [owner, all] = this.current();
    if (!owner || !this.#begun) return;
    const started = performance.now();
    const { place } = this.results;
    const distinct = [...new Map(all.filter(isCurrent).map((one) => [statementKey(one), one])).values()];
    const state = [owner, place.history, ...distinct.flatMap(({ held }) => [held!.cursor, held!.share()])];
    const changed = state.length !== this.#saved.length || state.some((part, i) => part !== this.#saved[i]);
    if (!changed && (place.position === this.#place?.position || started - this.#placeAt < placeAfterMs)) return;
    const written = changed
      ? this.shelf.save(owner, { place, results: distinct.map(resultOf) })
      : this.shelf.advance(owner, place);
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
