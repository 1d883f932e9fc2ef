// Names for claims that leave the client, to a store or with a page. They are hashes, since claims may be private.

import type { Claims } from "./claims.js";
import { sha256 } from "./sha256.js";

/** Those that say nothing of a token's bearer. `ref` names a project of Supabase. */
const commonClaims = ["'role", "'iss", "'aud", "'ref"];

export function parseClaims(claims: Claims): Record<string, unknown> | undefined {
  try {
    return JSON.parse(claims);
  } catch {
    return undefined;
  }
}

export const digest = (text: string) =>
  Array.from(sha256(new TextEncoder().encode(text)), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** Names a security context, within a cluster if one is given. What is not a JWT has the empty name, which matches nothing. */
export const ownerOf = (claims: Claims, cluster = ""): string => (parseClaims(claims) ? digest(cluster + claims) : "");

export const hasUser = (claims: Claims): boolean => !!parseClaims(claims)?.["'sub"];

/** Names all contexts of one user. */
export function userOf(claims: Claims, cluster = ""): string {
  const all = parseClaims(claims);
  return digest(cluster + (all?.["'sub"] ? JSON.stringify([all["'iss"], all["'sub"]]) : claims));
}

/** Whether any visitor may bear these claims. */
export function arePublic(claims: Claims): boolean {
  const all = parseClaims(claims);
  return (
    !!all && (all["'role"] ?? "'anon") === "'anon" && Object.keys(all).every((name) => commonClaims.includes(name))
  );
}
