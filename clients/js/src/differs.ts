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

/**
 * Signs in a class's text of state that is no property: a private field, a WeakMap, which compilers make of one
 * (`helper(this, map)` or `map.set(this`), or code that cannot be read.
 */
const hiddenState = /\.#|\.set\(|\(this,\s*[^\s"'`]|\[(native |byte)code\]/;

const hiders = /* @__PURE__ */ new WeakMap<object, boolean>();

function hidesState(maker: object): boolean {
  if (!hiders.has(maker)) hiders.set(maker, hiddenState.test(Function.prototype.toString.call(maker)));
  return hiders.get(maker)!;
}

/** What a built-in class holds of a value besides its properties, if that is known. */
function contentsOf(value: object, maker: unknown): unknown[] | undefined {
  if (maker === Date) return [Date.prototype.getTime.call(value)];
  if (maker === Set || maker === Map) return [...(value as unknown[])];
  const printsAll = maker === RegExp || maker === globalThis.URL;
  const temporal = Object.prototype.toString.call(value).startsWith("[object Temporal.");
  return printsAll || (temporal && maker === value.constructor) ? [`${value}`] : undefined;
}

const isRoot = (kind: object) => kind === Object.prototype || kind === Array.prototype;

/** All that a value holds, or undefined if it may hold more, as a function or an instance with private fields can. */
function membersOf(value: unknown): unknown[] | undefined {
  if (typeof value !== "object" || !value) return undefined;
  const kind = Object.getPrototypeOf(value);
  if (ArrayBuffer.isView(value) && "length" in value) return [kind, Array.prototype.join.call(value)];
  const members = Reflect.ownKeys(value).flatMap((key) => [key, Reflect.get(value, key)]);
  if (!kind || isRoot(kind)) return [kind, ...members];
  for (let at = value; at && !isRoot(at); at = Object.getPrototypeOf(at)) {
    if (!Object.hasOwn(at, "constructor") || typeof at.constructor !== "function") continue;
    const contents = contentsOf(value, at.constructor);
    if (contents) return [kind, ...members, ...contents];
    if (hidesState(at.constructor)) return undefined;
  }
  // Without a class or a property, as an iterator is, it has its state elsewhere.
  return members.length > 0 && value.constructor !== Object ? [kind, ...members] : undefined;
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
