// An era is the time between two erasures of a store. Its text tells other clients who has signed out.

/** Stands for the user in the era that follows a `clear`, which signs nobody out. */
export const nobody = "-";
/** Stands for the user in the sign-out of a client that never had a token. */
export const anybody = "*";

const idOf = (era: string) => era.split(" ")[1];

/** An era has the time of its sign-out, an id, the id of the era before, and the user who signed out. A store's first has the time 0. */
export const eraAfter = (last: string, user: string): string => `${Date.now()} ${Math.random()} ${idOf(last)} ${user}`;

export const follows = (era: string, last: string): boolean => !!last && era.split(" ")[2] === idOf(last);

/** Who has signed out from one era to another. Of eras that were missed, nothing is known. */
export function whoLeft(last: string, era: string): string {
  if (era === last || !(Number.parseInt(era, 10) > 0)) return nobody;
  return follows(era, last) ? era.split(" ")[3]! : anybody;
}
