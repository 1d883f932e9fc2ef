// Whether a later render's conversions make other rows. JavaScript cannot compare what two functions close over,
// so their values are compared, and one that cannot be seen through counts as different.

import type { Maker, Shaper, Values } from "./drizzle.js";
import { clearTimer, setTimer } from "./time.js";
import { PreciseDate } from "./timestamp.js";

const thrown = /* @__PURE__ */ Symbol();

function attempt(shaper: Shaper, values: Values): unknown {
  try {
    return shaper(values);
  } catch {
    return thrown;
  }
}

/** The marks of libraries whose values keep all their state in properties. */
interface Marks {
  toStringTag?: unknown;
  _isBigNumber?: unknown;
  $isDayjsObject?: unknown;
  constructor?: { roundHalfEven?: unknown; DP?: unknown };
}

/** Whether it is of decimal.js, bignumber.js, Day.js or big.js, or of a subclass. */
function isOfLibrary(value: Marks): boolean {
  const big = value.constructor?.roundHalfEven === 2 && typeof value.constructor.DP === "number";
  return value.toStringTag === "[object Decimal]" || value._isBigNumber === true || !!value.$isDayjsObject || big;
}

const parentOf = Object.getPrototypeOf;

/** What a value holds besides its properties, if its class is a known one. A subclass is not, as it may hold more. */
function contentsOf(value: object, kind: object | null): unknown[] | undefined {
  if (!kind || kind === Object.prototype || kind === Array.prototype) return [];
  if (kind === Date.prototype) return [Date.prototype.getTime.call(value)];
  if (kind === PreciseDate.prototype) return [(value as Date).toJSON()];
  if (kind === Set.prototype || kind === Map.prototype) return [...(value as unknown[])];
  if (kind === RegExp.prototype || kind === globalThis.URL?.prototype) return [`${value}`];
  if (parentOf(kind) !== Object.prototype) return undefined;
  if (Object.prototype.toString.call(value).startsWith("[object Temporal.")) return [`${value}`];
  return isOfLibrary(value as Marks) ? [] : undefined;
}

/** A value's class and all that it holds, or undefined if it may hold more, as one of an unknown class can. */
function membersOf(value: unknown): unknown[] | undefined {
  if (typeof value !== "object" || !value) return undefined;
  const kind = parentOf(value);
  const buffer = (globalThis as { Buffer?: { prototype: object } }).Buffer;
  if (kind && (parentOf(kind) === parentOf(Uint8Array.prototype) || kind === buffer?.prototype)) {
    return [kind, Array.prototype.join.call(value)];
  }
  const contents = contentsOf(value, kind);
  return contents && [kind, ...Reflect.ownKeys(value).flatMap((key) => [key, Reflect.get(value, key)]), ...contents];
}

/**
 * Whether `made` differs from the former function's value. That ran `before` and `after` it, so a part that reads
 * the clock or draws at random shows no difference. `seen` has the pairs that are being compared, for cycles.
 * `opaque` is the answer for a part that cannot be seen through.
 */
function changed(before: unknown, made: unknown, after: unknown, seen: Map<unknown, unknown>, opaque = true): boolean {
  if (Object.is(before, made)) return false;
  if (Object(before) !== before) return Object.is(before, after);
  if (seen.has(before)) return seen.get(before) !== made;
  seen.set(before, made);
  const [old, members, again] = [before, made, after].map(membersOf);
  if (!old || !members) return opaque;
  if (old[0] !== members[0]) return old[0] === again?.[0];
  if (old.length !== members.length) return old.length === again?.length;
  return old.some((member, i) => changed(member, members[i], again?.[i], seen, opaque));
}

/** Whether two values are known to hold the same. */
export const alike = (one: unknown, other: unknown): boolean => !changed(one, other, one, new Map());

export function differs(rows: readonly Values[], maker: Maker, former: Maker): boolean {
  return former.conversions.some(([oldSource, old], i) => {
    const [source, shaper] = maker.conversions[i]!;
    const changes = (values: Values) =>
      changed(attempt(old, values), attempt(shaper, values), attempt(old, values), new Map());
    try {
      return source !== oldSource && rows.some(changes);
    } catch {
      return true; // A getter threw, or a value is too deep.
    }
  });
}

/** Whether conversions that are written inline now give other rows than they did, as when they read a store. */
export function drifted(rows: readonly Values[], maker: Maker, { shaper, conversions, rows: made }: Maker): boolean {
  if (conversions.every(([source], i) => source === maker.conversions[i]![0])) return false;
  const changes = (values: Values) =>
    made.has(values) && changed(attempt(shaper, values), made.get(values), attempt(shaper, values), new Map(), false);
  try {
    return rows.some(changes);
  } catch {
    return false; // `differs` answers for such values.
  }
}

/** Renders that are closer than this may have caused each other. */
const chainMs = 100;
/** A conversion that reads the clock drifts at every render, so a chain follows only so many drifts. */
const maxDrifts = 5;
/** After so many new rows in a row, one render keeps the last ones. That ends a loop, while an animation goes on. */
const loopLength = 100;
/** Renders that follow faster than this are a loop too, which another hook may keep going. */
const loopMs = 4;
/** An animation may end just then, but not so often in a row. */
const loopProofs = 2;

/** Chooses the render whose conversions a hook uses. */
export class Conversions {
  #chain = 0;
  #firstAt = 0;
  #lastAt = 0;
  #proofs = 0;
  /** How far the test for a loop has come. */
  #test: "rendering" | "committed" | "quiet" | undefined;

  constructor(public maker: Maker | undefined) {}

  /** Takes a render's conversions if they make other rows. */
  consider(rows: readonly Values[], maker: Maker): void {
    const [former, at] = [this.maker!, performance.now()];
    if (former.shaper === looping || this.#test === "rendering") return;
    if (this.#test) {
      const loops = this.#test === "quiet" || at - this.#firstAt < loopLength * loopMs;
      this.#proofs = loops ? this.#proofs + 1 : 0;
      this.#chain = 0;
      this.#test = undefined;
    } else if (at - this.#lastAt > chainMs) {
      this.#chain = this.#proofs = 0;
    }
    if (!differs(rows, maker, former) && !(this.#chain < maxDrifts && drifted(rows, maker, former))) {
      this.#chain = this.#proofs = 0;
      return;
    }
    if (this.#chain === 0) this.#firstAt = at;
    this.#lastAt = at;
    if (++this.#chain > loopLength) this.#test = "rendering";
    else this.maker = this.#proofs < loopProofs ? maker : { ...maker, shaper: looping };
  }

  /** An effect for each render. If that kept the last rows and no other follows, it asks for one. */
  afterRender(render: () => void): (() => void) | undefined {
    if (!this.#test) return undefined;
    this.#test = "committed";
    const timer = setTimer(() => {
      this.#test &&= "quiet";
      render();
    }, chainMs);
    return () => clearTimer(timer);
  }
}

function looping(): never {
  throw new TypeError("an inline conversion gives new rows at each render, in a loop: put it into useCallback");
}
