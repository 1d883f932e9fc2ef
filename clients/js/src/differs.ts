// Whether a later render's conversions make other rows. JavaScript cannot compare what two functions close over,
// so their values are compared, and one that cannot be seen through counts as different.

import type { Maker, Shaper, Values } from "./drizzle.js";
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
 */
function changed(before: unknown, made: unknown, after: unknown, seen: Map<unknown, unknown>): boolean {
  if (Object.is(before, made)) return false;
  if (Object(before) !== before) return Object.is(before, after);
  if (seen.has(before)) return seen.get(before) !== made;
  seen.set(before, made);
  const [old, members, again] = [before, made, after].map(membersOf);
  if (!old || !members) return true;
  if (old[0] !== members[0]) return old[0] === again?.[0];
  if (old.length !== members.length) return old.length === again?.length;
  return old.some((member, i) => changed(member, members[i], again?.[i], seen));
}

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
