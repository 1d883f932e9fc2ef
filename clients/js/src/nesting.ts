// Keeps all that the application sends inside the transaction of `applyOnce`. A COMMIT would save the key with half a
// write, and a statement that comes after the end would commit by itself.

const control =
  /^\s*(?:(begin|start)|(commit|end)|rollback|abort)\b(?:\s+(?:work|transaction))?\s*(?:((?:isolation|read|not|deferrable)\b.*)|and\s+(?:no\s+chain|(chain)))?\s*$/is;

/** Comments, which are the first group, and then each kind of quoted text. */
const opaque =
  /(--[^\n\r]*|\/\*[\s\S]*?\*\/)|\be'(?:[^'\\]|\\[\s\S]|'')*'|'[^']*'|"[^"]*"|\$([a-z_]\w*)?\$[\s\S]*?\$\2\$/gi;

function onSavepoint(statement: string): string | undefined {
  const [found, begins, commits, modes, chains] = control.exec(statement) ?? [];
  if (!found) return undefined;
  // The database refuses another isolation level than the outer one.
  if (begins) return `SAVEPOINT nested${modes ? `; SET TRANSACTION ${modes}` : ""}`;
  return `${commits ? "" : "ROLLBACK TO nested; "}RELEASE nested${chains ? "; SAVEPOINT nested" : ""}`;
}

/** Has each statement that begins or ends a transaction work on a savepoint. */
export function nest(text: string): string {
  const bare = text.replace(opaque, (found, comment) => (comment ? " " : "?").repeat(found.length));
  return bare.replace(/[^;]+/g, (statement, at) => onSavepoint(statement) ?? text.slice(at, at + statement.length));
}

/** Lends a connection to `work`, until that ends. Only its lender may release it. */
export async function lend<Db extends { query(text: string): unknown }>(db: Db, work: (db: Db) => unknown) {
  let ended = false;
  const query = (first: string | { text?: unknown } | undefined, ...rest: unknown[]): unknown => {
    if (ended) return Promise.reject(new Error("the write's transaction has ended: want each statement awaited"));
    const text = typeof first === "string" ? first : first?.text;
    const sent = typeof text === "string" ? nest(text) : text;
    const changed = typeof first === "string" ? sent : { ...first, text: sent, name: undefined };
    return Reflect.apply(db.query, db, [sent === text ? first : changed, ...rest]);
  };
  const release = () => {};
  const get = (_: Db, name: string | symbol) =>
    name === "query" ? query : name === "release" ? release : Reflect.get(db, name);
  try {
    await work(new Proxy(db, { get }));
  } finally {
    ended = true;
  }
}
