const stringOrNumber = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;

/** Makes a string of each number, marked apart from the others. As doubles, two tenants' 64-bit ids could be equal. */
const keepDigits = (json: string) =>
  json.replace(stringOrNumber, (found) => (found[0] === '"' ? `"'${found.slice(1)}` : `"#${found}"`));

const sortKeys = (_: string, value: unknown) =>
  value && typeof value === "object" && !Array.isArray(value)
    ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)))
    : value;

/**
 * A security context: a token's role and other claims, unverified, without those that differ at each refresh. It is a
 * JSON object whose strings begin with `'`. No token gives the empty text.
 */
export type Claims = string;

export function claimsOf(token: string): Claims {
  try {
    const claims = JSON.parse(keepDigits(atob(token.split(".")[1]!.replace(/-/g, "+").replace(/_/g, "/"))));
    for (const name of ["'exp", "'iat", "'nbf"]) delete claims[name];
    // A token with no `sub` may have only its `jti` to tell two visitors apart.
    if (claims["'sub"]?.length > 1) delete claims["'jti"];
    return JSON.stringify(claims, sortKeys);
  } catch {
    return token && "not a JWT";
  }
}
