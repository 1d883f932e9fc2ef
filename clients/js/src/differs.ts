// Whether a later render's conversions make other rows. JavaScript cannot compare what two functions close over,
// so their values are compared, and one that cannot be seen through counts as different.

import type { Maker, Shaper, Values } from "./drizzle.js";

const thrown = /* @__PURE__ */ Symbol();

function attempt(shaper: Shaper, values: Values): unknown {
  try {
    return shaper(values);
  } catch {
    return thrown;
  }
}

/** All that a value holds, or undefined if it may hold more, as a function or an instance of a class can. */
function membersOf(value: unknown): unknown[] | undefined {
  if (value instanceof Date) return [Date, value.toJSON()];
  if (value instanceof Uint8Array) return [Uint8Array, value.join()];
  const kind = Object(value) === value ? Object.getPrototypeOf(value) : undefined;
  if ([Array.prototype, Set.prototype, Map.prototype].includes(kind))
    return [kind.constructor, ...(value as unknown[])];
  if (kind !== null && kind !== Object.prototype) return undefined;
  return Reflect.ownKeys(value as object).flatMap((key) => [key, Reflect.get(value as object, key)]);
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
  if (old.length !== members.length) return old.length === again?.length;
  return old.some((member, i) => changed(member, members[i], again?.[i], seen));
}

export function differs(rows: readonly Values[], maker: Maker, former: Maker): boolean {
  return former.conversions.some(([oldSource, old], i) => {
    const [source, shaper] = maker.conversions[i]!;
    const changes = (values: Values) =>
      changed(attempt(old, values), attempt(shaper, values), attempt(old, values), new Map());
    return source !== oldSource && rows.some(changes);
  });
}
