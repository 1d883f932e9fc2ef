// PostgreSQL's timestamps as Dates that lose nothing on their way back into a query.

/** The latest time that a Date can hold. It stands for `infinity`. */
const endOfTime = 8.64e15;

/**
 * A Date that keeps the microseconds, and prints them. A page that starts after the last row's time
 * would otherwise skip or repeat the rows of that millisecond.
 */
export class PreciseDate extends Date {
  readonly #digits: string;

  /** Libraries such as date-fns and Lodash copy a Date by calling its constructor with one argument. */
  constructor(time: number | string | Date, digits = "") {
    super(time);
    this.#digits = digits;
  }

  override toISOString(): string {
    return `${super.toISOString().slice(0, -1)}${this.#digits}Z`;
  }
}

/** Adds to a Date the digits past the milliseconds of the text that it was read from. */
function withMicroseconds(date: Date, text: string): Date {
  const point = text.indexOf(".");
  let end = point + 1;
  while (point >= 0 && text[end]! >= "0" && text[end]! <= "9") end++;
  return end > point + 4 ? new PreciseDate(date, text.slice(point + 4, end)) : date;
}

/** The digits that a Date prints past its milliseconds. Nothing else of that text counts, since a subclass may print its own zone. */
export const finerDigits = (date: Date): string => /\.\d{3}(\d*)/.exec(date.toISOString())?.[1] ?? "";

/** The text that PostgreSQL reads as this time, in a zone that is some seconds east of UTC. It takes no sign before a year. */
export function printTimestamp(date: Date, east = 0): string {
  if (Math.abs(date.getTime()) === endOfTime) return date.getTime() < 0 ? "-infinity" : "infinity";
  const shifted = new Date(date.getTime() + 1000 * east);
  const year = shifted.getUTCFullYear();
  const zone = east ? (east < 0 ? "-" : "+") + new Date(1000 * Math.abs(east)).toISOString().slice(11, 19) : "Z";
  const rest = shifted.toISOString().slice(-20, -1) + finerDigits(date) + zone;
  return year > 0 ? String(year).padStart(4, "0") + rest : `${String(1 - year).padStart(4, "0")}${rest} BC`;
}

/** The same in the device's zone. `getTimezoneOffset` would drop the seconds that old zones have. */
function printLocalTimestamp(date: Date): string {
  const wall = new Date(date.getTime());
  wall.setUTCFullYear(date.getFullYear(), date.getMonth(), date.getDate());
  wall.setUTCHours(date.getHours(), date.getMinutes(), date.getSeconds());
  return printTimestamp(date, (wall.getTime() - date.getTime()) / 1000);
}

/** Reads a `date` or a timestamp in UTC. */
const parseAsUTC = (text: string) => parseTimestamp(text.replace(/( BC)?$/, " 00:00:00$1"));

/** Reads a `date` as the start of that day in the device's zone. */
export function parseLocalDate(text: string): Date {
  if (text.endsWith("infinity")) return parseTimestamp(text);
  const day = parseAsUTC(text);
  const date = new Date(2000, 0, 1, 12);
  date.setFullYear(day.getUTCFullYear(), day.getUTCMonth(), day.getUTCDate());
  date.setHours(0);
  return date;
}

/** Reads a timestamp in UTC. Engines agree only on ISO's own format, which PostgreSQL's is not. */
export function parseTimestamp(text: string): Date {
  if (text.endsWith("infinity")) return new Date(text[0] === "-" ? -endOfTime : endOfTime);
  const yearEnd = text.indexOf("-");
  const digit = (offset: number) => text.charCodeAt(yearEnd + offset) - 48;
  const pair = (offset: number) => 10 * digit(offset) + digit(offset + 1);
  let milliseconds = 0;
  if (text[yearEnd + 15] === ".") {
    for (let at = 16, scale = 100; scale >= 1 && digit(at) >= 0; at++, scale /= 10) milliseconds += scale * digit(at);
  }
  const year = Number(text.slice(0, yearEnd));
  // Date.UTC reads the years 0 to 99 as 1900 to 1999, so the year is set apart. 2000 has every day.
  const date = new Date(Date.UTC(2000, pair(1) - 1, pair(4), pair(7), pair(10), pair(13), milliseconds));
  date.setUTCFullYear(text.endsWith("BC") ? 1 - year : year);
  return withMicroseconds(date, text);
}

/** The Dates that were read as UTC from a value with no zone. They must go back so to find their own rows. */
const zoneless = /* @__PURE__ */ new WeakSet<Date>();

/** Remembers a Date that was read from a text, if that has no zone. */
export function noteZone(date: Date, text: string): Date {
  if (!/:.*[+-]/.test(text)) zoneless.add(date);
  return date;
}

/** Gives a Date the microseconds and the zone of a text, if it is that text read as UTC. Any other is the application's own. */
export const restore = (date: Date, text: string): Date =>
  +date === +parseAsUTC(text) ? noteZone(withMicroseconds(date, text), text) : date;

/** The `pg` driver sends a Date in the device's zone, so that a `date` reads the local day. */
export const printDriverDate = (date: Date): string =>
  zoneless.has(date) ? printTimestamp(date) : printLocalTimestamp(date);
