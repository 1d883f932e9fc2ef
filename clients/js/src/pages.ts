import { alike } from "./differs.js";
import type { Maker, Values } from "./drizzle.js";
import type { FanlightError } from "./errors.js";
import { origins } from "./origin.js";
import type { Query } from "./query.js";
import { loading, type Result } from "./subscription.js";
import type { Views } from "./views.js";

/** A stretch of a list, in the list's order. An end that is not given is open. */
export interface Page<Row> {
  /** The page has only rows that sort after this one. */
  readonly after: Row | undefined;
  /** It has none that sort after this one. */
  readonly through: Row | undefined;
  readonly limit: number;
}

/** The start of a list. */
export type PagesResult<Row> = Result<Row> & {
  readonly hasMore: boolean;
  /** Set from `loadMore` until its rows are there. */
  readonly loadingMore: boolean;
  /** Adds a page, unless there is none or one is being added. */
  readonly loadMore: () => void;
};

export interface PagesOptions {
  /** The rows that each `loadMore` adds. 50 by default. */
  size?: number;
}

/** @internal */
export const defaultPageSize = 50;

/** The query with which a list starts, for `preload`. It reads one row more than shows. */
export const firstPage = <Row>(
  query: (page: Page<Row>) => Query,
  { size = defaultPageSize }: PagesOptions = {},
): Query => query({ after: undefined, through: undefined, limit: size + 1 });

/** A page between two rows is split once it has this many times the size, and read up to once more. */
const splitFactor = 2;
/** Rows that come by themselves may add so many pages, and each `loadMore` a few, since joined pages can be small. */
const sparePages = 16;
const pagesPerLoad = 4;

/** A list that is cut into pages at some rows. The last page is open at its end. */
interface Layout {
  readonly cuts: readonly unknown[];
  read(): Result<unknown>[];
  stop(): void;
}

/** Whether the error is one that a cut gives, to the pages on both its sides, after a migration has changed its type. */
const mayBlameCut = ({ error }: Result<unknown>): boolean => /^22/.test((error as FanlightError)?.code);

/**
 * How many pages are still in order. A migration can put a cut before the one that it followed. The page between them is
 * then empty, and the next repeats rows.
 */
function pagesInOrder(results: readonly Result<unknown>[]): number {
  let filled = 0;
  for (const [i, { rows }] of results.entries()) {
    if (rows.length === 0) continue;
    if (filled < i && results.slice(0, filled).some((page) => page.rows.some((row) => alike(row, rows[0]))))
      return filled;
    filled = i + 1;
  }
  return results.length;
}

/**
 * Keeps the start of a list current, as pages that meet at fixed rows.
 *
 * Pages with offsets or limits alone would overlap or part when rows come and go. These cover the
 * order without a gap whatever happens, and all stand at one position. When the cuts change, the old
 * pages stay on show until all of the new ones have their rows.
 */
export class Pages {
  #result: PagesResult<unknown> | undefined;
  #shown: Layout | undefined;
  #next: Layout | undefined;
  #results: readonly Result<unknown>[] = [];
  #wantsMore = false;
  /** Past this, the list gives up its last pages, or it would have to hold every row that comes before them. */
  #maxCuts = sparePages;
  /** Set from when cuts are dropped for an error until others work. An error that comes again is the query's own. */
  #startedAgain = false;
  /** Set while the list is watched. */
  #changed: (() => void) | undefined;

  constructor(
    private readonly views: Views,
    private readonly query: (page: Page<never>) => Query,
    private readonly size: number,
    private readonly maker?: Maker,
  ) {
    if (!Number.isInteger(size) || size < 1) throw new TypeError("a page's size must be a positive integer");
  }

  /** It follows the views also while nobody watches, as in a hidden part of a page, and before their next publication. */
  get result(): PagesResult<unknown> {
    const results = this.#shown?.read() ?? [loading];
    const same = results.length === this.#results.length && results.every((result, i) => result === this.#results[i]);
    if (!same || this.#result!.loadingMore !== this.#wantsMore) {
      this.#results = results;
      this.#result = { ...this.#join(results), loadingMore: this.#wantsMore, loadMore: this.#loadMore };
    }
    return this.#result!;
  }

  /** Returns a function that stops watching. */
  readonly watch = (changed: () => void): (() => void) => {
    this.#changed = changed;
    this.#shown = this.#open(this.#shown?.cuts ?? []);
    // A list starts uncut, so that is what a later run looks for among the saved rows.
    const uncut = this.views.saves ? this.#open([]) : undefined;
    this.#update();
    return () => {
      this.#changed = undefined;
      this.#shown?.stop();
      this.#next?.stop();
      this.#next = undefined;
      uncut?.stop();
    };
  };

  readonly #loadMore = (): void => {
    if (!this.#changed || !this.result.hasMore || this.result.loadingMore) return;
    this.#wantsMore = true;
    this.#maxCuts += pagesPerLoad;
    this.#update();
  };

  #open(cuts: readonly unknown[]): Layout {
    // The first render's conversions fit its query, but may not know what a later row refers to.
    const ends = cuts.map((cut) => this.maker?.shaper(cut as Values, true) ?? cut);
    const queries = [...ends, undefined].map((through, i) =>
      this.views.compile(
        this.query({ after: ends[i - 1], through, limit: this.#limit(i < cuts.length) } as Page<never>),
      ),
    );
    const keys = queries.map(({ key }) => key);
    if (new Set(keys).size < keys.length) throw new TypeError("a page's query must use after and through");
    // A function is listed once, and two layouts share most of their views.
    const update = () => this.#update();
    const readers = keys.map((key) => this.views.reader(key));
    const stops = queries.map((query) => this.views.watch(query.key, query, {}, update));
    const stop = () => {
      for (const stop of stops.splice(0)) stop();
    };
    return { cuts, read: () => readers.map((read) => read()), stop };
  }

  /** The open page reads one row more than it shows, to know whether there are more. */
  #limit(closed: boolean): number {
    return closed ? (splitFactor + 1) * this.size : this.size + 1;
  }

  #update(): void {
    let results = this.#shown!.read();
    for (;;) {
      if (this.#next) {
        const next = this.#next.read();
        if (next.some(({ state }) => state === "loading")) break;
        if (this.#next.cuts.at(-1) !== this.#shown!.cuts.at(-1)) this.#wantsMore = false;
        this.#shown!.stop();
        [this.#shown, this.#next, results] = [this.#next, undefined, next];
      }
      const cuts = this.#recut(results);
      if (!cuts) break;
      this.#next = this.#open(cuts);
    }
    this.#changed?.();
  }

  /** Splits the pages that have grown, joins those that have shrunk, and adds one if that is wanted. */
  #recut(results: readonly Result<unknown>[]): unknown[] | undefined {
    const old = this.#shown!.cuts;
    if (!this.#startedAgain && results.slice(0, -1).some(mayBlameCut)) {
      this.#startedAgain = true;
      return [];
    }
    if (results.some(({ state }) => state === "loading" || state === "error")) return undefined;
    this.#startedAgain &&= old.length === 0;
    const ordered = pagesInOrder(results);
    if (ordered < results.length) return old.slice(0, ordered);
    const cuts: unknown[] = [];
    let run = 0;
    old.forEach((cut, i) => {
      const { rows } = results[i]!;
      const large = rows.length > splitFactor * this.size;
      if (large) cuts.push(rows[this.size - 1]);
      run += rows.length;
      if (!large && i + 1 < old.length && run + results[i + 1]!.rows.length <= this.size / 2) return;
      cuts.push(cut);
      run = 0;
    });
    const dropped = cuts.splice(this.#maxCuts);
    const open = results.at(-1)!.rows;
    this.#wantsMore &&= open.length > this.size;
    if (this.#wantsMore && dropped.length === 0) cuts.push(open[this.size - 1]);
    return cuts.length === old.length && cuts.every((cut, i) => cut === old[i]) ? undefined : cuts;
  }

  /** The list ends early at a page that may lack rows, until that has been split or loaded again. */
  #join(results: readonly Result<unknown>[]): Result<unknown> & { hasMore: boolean } {
    const first = results.find(({ state }) => state === "error") ?? results[0]!;
    if (first.state === "error" || first.state === "loading") return { ...first, hasMore: false };
    const rows: unknown[] = [];
    let { state } = first;
    let hasMore = false;
    const ordered = pagesInOrder(results);
    for (let i = 0; i < results.length && !hasMore; i++) {
      const page = results[i]!;
      const closed = i + 1 < results.length;
      const origin = origins.get(page.rows);
      if (origin && origin.position >= (origins.get(rows)?.position ?? 0n)) origins.set(rows, origin);
      if (page.state === "stale") state = "stale";
      hasMore = page.state === "loading" || page.rows.length === this.#limit(closed) || (closed && i + 1 === ordered);
      rows.push(...(closed ? page.rows : page.rows.slice(0, this.size)));
    }
    return { state, rows, columns: first.columns, error: undefined, hasMore };
  }
}
