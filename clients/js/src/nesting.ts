// Keeps the application's own transactions inside that of `applyOnce`. A COMMIT would save the key with half a write.

const control =
  /^\s*(?:(begin|start)|(commit|end)|rollback|abort)\b(?:\s+(?:work|transaction))?\s*((?:isolation|read|not|deferrable)\b[^;]*)?[\s;]*$/i;

/** Gives a connection on which a statement that begins or ends a transaction works on a savepoint. */
export function nested<Db extends { query(text: string): unknown }>(db: Db): Db {
  const translate = (text: string): string => {
    const [found, begins, commits, modes] = control.exec(text) ?? [];
    if (!found) return text;
    // The database refuses another isolation level than the outer one.
    if (begins) return `SAVEPOINT nested${modes ? `; SET TRANSACTION ${modes}` : ""}`;
    return `${commits ? "" : "ROLLBACK TO nested; "}RELEASE nested`;
  };
  const query = (first: unknown, ...rest: unknown[]): unknown => {
    const text = typeof first === "string" ? first : (first as { text?: unknown } | undefined)?.text;
    const sent = typeof text === "string" ? translate(text) : text;
    return Reflect.apply(db.query, db, [sent === text ? first : sent, ...rest]);
  };
  return new Proxy(db, { get: (target, name) => (name === "query" ? query : Reflect.get(target, name)) });
}
