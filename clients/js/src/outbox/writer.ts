import type { Claims } from "../claims.js";
import { mayShow } from "../origin.js";
import { digest, parseClaims, userOf } from "../owner.js";
import { keyPrefix } from "../writekey.js";

/** Claims that tell of one sign-in, in the tokens of common providers. A write must outlast those. */
const sessionClaims =
  "aal acr aio amr at_hash auth_time c_hash event_id fva nonce origin_jti rh session_id session_state sid uti".split(
    " ",
  );

/** React Native has no `crypto`. A key need not be secret, since it counts only for its own user. */
export function randomID(): string {
  const weak = () => Math.floor(Math.random() * 2 ** 32);
  const words = globalThis.crypto?.getRandomValues(new Uint32Array(4)) ?? [Date.now() >>> 0, weak(), weak(), weak()];
  return Array.from(words, (word) => word.toString(16).padStart(8, "0")).join("");
}

/** Claims keep a token's bytes, one to a character. */
function decodeUTF8(text: string): string {
  try {
    return decodeURIComponent(escape(text));
  } catch {
    return text; // It was written with escapes.
  }
}

const membersOf = (claims: unknown) =>
  Object.entries(claims && typeof claims === "object" ? claims : {}).map(
    ([key, value]) => [Array.isArray(claims) ? key : decodeUTF8(key.slice(1)), key, value] as const,
  );

/** Follows a name as a node does: a JSON pointer, or keys between dots or slashes, which may also be part of a key. */
function claimsAt(claims: unknown, path: string): unknown[] {
  const pointer = path[0] === "/";
  return membersOf(claims).flatMap(([name, , value]) => {
    const step = pointer ? `/${name.replace(/~/g, "~0").replace(/\//g, "~1")}` : name;
    if (path === step) return [value];
    const goesOn = path.startsWith(`${step}/`) || (!pointer && path.startsWith(`${step}.`));
    return goesOn ? claimsAt(value, path.slice(step.length + (pointer ? 0 : 1))) : [];
  });
}

/** A name that finds nothing may be a slip, and the claim that it meant must still count. So then all do. */
function countedClaims(all: Record<string, unknown>, counted: readonly string[] | undefined): unknown[] {
  const members = membersOf(all);
  const listed = counted?.every((path) => claimsAt(all, path).length) ? counted : undefined;
  const whole = members.filter(([name]) => listed?.includes(name) ?? !sessionClaims.includes(name));
  const nested = (listed ?? []).filter((path) => !members.some(([name]) => name === path)).sort();
  return [...whole.map(([, key, value]) => [key, value]), ...nested.map((path) => claimsAt(all, path))];
}

/** What counted for saved writes while a name that found nothing was ignored. A path meant more than that, so it gives none. */
function earlierClaims(all: Record<string, unknown>, counted: readonly string[]): unknown[] | undefined {
  const present = counted.filter((path) => membersOf(all).some(([name]) => name === path));
  return counted.every((path) => present.includes(path) || !/[./]/.test(path))
    ? countedClaims(all, present)
    : undefined;
}

/** As whom writes are made. */
export class Writer {
  /** Names the person, whose writes all lie together. It is empty for a token with no `sub`, which cannot write. */
  readonly user: string;
  /** Names the person, the cluster and the claims that count. Only under the same is a write shown or sent. */
  readonly owner: string;
  readonly #earlierOwner: string;
  readonly #sub: string;
  #asked = { claims: "", owner: "" };

  /** `counted` names the claims that count beside `iss` and `sub`. By default all do, but those of a sign-in. */
  constructor(
    readonly claims: Claims,
    private readonly cluster: string,
    private readonly counted: readonly string[] | undefined,
  ) {
    const all = parseClaims(claims) ?? {};
    const sub = all["'sub"];
    const kept = countedClaims(all, counted);
    this.#sub = typeof sub === "string" ? decodeUTF8(sub.slice(1)) : "";
    this.user = this.#sub && userOf(claims);
    const ownerOf = (claims?: unknown[]) =>
      this.#sub && claims ? digest(JSON.stringify([cluster, this.user, claims])) : "";
    this.owner = ownerOf(kept);
    this.#earlierOwner = ownerOf(counted && earlierClaims(all, counted));
  }

  owns(owner: string): boolean {
    return [this.owner, this.#earlierOwner].some((own) => mayShow({ claims: owner, history: 0n, position: 0n }, own));
  }

  /** Whether some claims are of this writer too. */
  bears(claims: Claims): boolean {
    if (claims !== this.#asked.claims) this.#asked = new Writer(claims, this.cluster, this.counted);
    return this.owns(this.#asked.owner);
  }

  newKey(): string {
    return keyPrefix(this.#sub) + randomID();
  }
}
