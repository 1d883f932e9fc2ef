import { sha256 } from "./sha256.js";

const stringOrNumber = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;

/** Makes a string of each number, marked apart from the others. As doubles, two tenants' 64-bit ids could be equal. */
const keepDigits = (json: string) =>
  json.replace(stringOrNumber, (found) => (found[0] === '"' ? `"'${found.slice(1)}` : `"#${found}"`));

const sortKeys = (_: string, value: unknown) =>
  value && typeof value === "object" && !Array.isArray(value)
    ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)))
    : value;

/**
 * Names a token's security context: its role and other claims, without those that differ at each refresh. A token
 * with no `sub` may have only its `jti` to tell two visitors apart. What is not a JWT has no name.
 */
export function ownerOf(token: string): string | undefined {
  try {
    const claims = JSON.parse(keepDigits(atob(token.split(".")[1]!.replace(/-/g, "+").replace(/_/g, "/"))));
    for (const name of ["'exp", "'iat", "'nbf"]) delete claims[name];
    if (claims["'sub"]?.length > 1) delete claims["'jti"];
    const digest = sha256(new TextEncoder().encode(JSON.stringify(claims, sortKeys)));
    return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
  } catch {
    return undefined;
  }
}
