/** A token's `sub` claim, unverified. It is empty for a token without one. */
export function userOf(token: string): string {
  try {
    const payload = atob(token.split(".")[1]!.replace(/-/g, "+").replace(/_/g, "/"));
    const claims = new TextDecoder().decode(Uint8Array.from(payload, (byte) => byte.charCodeAt(0)));
    return `${JSON.parse(claims).sub ?? ""}`;
  } catch {
    return "";
  }
}
