import type { LiveQuery } from "../livequery.js";
import { nowhere, type Place } from "../records.js";
import type { Results } from "../results.js";
import { clearTimer, setTimer, type Timer } from "../time.js";
import type { Pins } from "./pins.js";
import type { Shelf } from "./shelf.js";
import { keyOf, type SavedResult, type Snapshot } from "./snapshot.js";

/** The least time between two saves. */
const saveEveryMs = 1000;
/** After a slow save the next waits this many times as long. */
const restFactor = 10;
/** How often rows that have not changed are looked for in the store, and given a later position. */
const placeEveryMs = 5000;
/** How long a snapshot may stand for the sake of its queries that are loading again. */
const awaitRowsMs = 60_000;
/** A browser's signs that the page may never run again. */
const leaveEvents = ["visibilitychange", "pagehide"];

export const statementKey = ({ query }: LiveQuery): string => keyOf(query);

/** Whether a subscription has rows that are right at the client's position. */
export const isCurrent = (subscription: LiveQuery): boolean => !!subscription.held && !subscription.lacks(2n ** 64n);

/** The node's own cells, which no parser or application has touched. */
export const resultOf = ({ query, held }: LiveQuery): SavedResult => ({
  sql: query.sql,
  params: query.params,
  cursor: held!.cursor,
  columns: held!.columns,
  rows: [...held!.cells],
});

/** Whether a result still has every row that was saved. */
function hasAll(now: SavedResult, saved: SavedResult): boolean {
  const texts = new Set(now.rows.map((row) => JSON.stringify(row)));
  return saved.rows.every((row) => texts.has(JSON.stringify(row)));
}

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
  /** The last snapshot that this tab has loaded or saved, and since when that has waited for rows. */
  #earlier: Snapshot | undefined;
  #waitingSince: number | undefined;
  /** How many loads are under way. A save would replace what they are about to find. */
  loading = 0;

  /** `current` gives the subscriptions, in the order in which to restore them. */
  constructor(
    private readonly results: Results,
    private readonly shelf: Shelf,
    private readonly pins: Pins,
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
    this.#earlier = undefined;
  }

  found(snapshot: Snapshot): void {
    this.#saved = [];
    this.#earlier = snapshot;
    this.#waitingSince = undefined;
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
    if (!this.results.owned || !this.#begun || this.loading > 0) return;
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
    if (this.#awaitsRows(results)) return;
    const parts = distinct.flatMap(({ held }) => [held!.cursor, held!.share()]);
    const state = [claims, place.history, ...parts];
    const changed = state.length !== this.#saved.length || state.some((part, i) => part !== this.#saved[i]);
    if (!changed && (last ? place.position === this.#place?.position : started - this.#placeAt < placeEveryMs)) return;
    // Another tab may have saved later rows since this one last heard a node.
    const mayReplace = started - this.#heardAt <= saveEveryMs;
    if (changed) this.#since = place;
    const written =
      changed || (last && mayReplace)
        ? this.shelf.save({ claims, place, results }, this.#since, mayReplace || (last && due), last)
        : this.shelf.advance(claims, place).then((stands) => {
            if (stands || !mayReplace) return;
            this.forget();
            this.flush();
          });
    this.#saved = state;
    this.#earlier = { claims, place, results };
    this.#place = place;
    this.#placeAt = started;
    this.#notBefore = started + Math.max(saveEveryMs, restFactor * (performance.now() - started));
    this.#follow(written);
  }

  /**
   * Lets the earlier snapshot stand while queries that it has are loading, since rows of two positions cannot be saved
   * together. Those that have lost a row meanwhile are taken out of it, which only a pinned query is worth.
   */
  #awaitsRows(results: readonly SavedResult[]): boolean {
    const earlier = this.#earlier;
    const answered = new Map(results.map((result) => [keyOf(result), result]));
    const loading = new Set(this.results.all.flatMap((one) => (one.held ? [] : statementKey(one))));
    const saved = earlier?.claims === this.results.claims ? earlier.results : [];
    const missing = saved.map(keyOf).filter((key) => loading.has(key) && !answered.has(key));
    this.#waitingSince = missing.length > 0 ? (this.#waitingSince ?? performance.now()) : undefined;
    if (!earlier || !(performance.now() - this.#waitingSince! < awaitRowsMs)) return false;
    const standing = saved.filter((result) => {
      const now = answered.get(keyOf(result));
      return now ? hasAll(now, result) : loading.has(keyOf(result));
    });
    if (standing.length < saved.length) {
      if (!missing.some((key) => this.pins.has(key))) return false;
      this.#earlier = { ...earlier, results: standing };
      this.#follow(this.shelf.save(this.#earlier, earlier.place, true, true));
    }
    this.#saved = [];
    this.#notBefore = performance.now() + saveEveryMs;
    return true;
  }

  #follow(written: Promise<void>): void {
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
