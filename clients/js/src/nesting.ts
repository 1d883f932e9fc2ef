// Keeps all that the application sends inside the transaction of `applyOnce`. A COMMIT would save the key with half a
// write, and a statement that comes after the end would commit by itself.

import { rewriteStatements } from "./statements.js";

const control =
  /^(?:(begin|start)|(commit|end)|rollback|abort)(?: work| transaction)?(?: ((?:isolation|read|not|deferrable)\b.*)| and (?:no chain|(chain)))?$/;

/** Turns the application's transactions into savepoints. The database pairs them up, as it alone knows which ran. */
class Nesting {
  /** No savepoint of the application's may have this name, or a ROLLBACK would stop at that one. */
  readonly #name = `write_${Math.random().toString(36).slice(2)}`;
  open = 0;
  /** Counts the ends of transactions that have not been seen to succeed. After a failure, the savepoint may still be there. */
  unsettled = 0;
  #begun = false;
  /** Set by a ROLLBACK in a write that never began a transaction. It means the whole write. */
  withdrawn = false;

  rewrite = (statement: string): string | undefined => {
    if (/^prepare transaction ['e$]/.test(statement)) throw new Error("a write's transaction cannot be prepared");
    const [found, begins, commits, modes, chains] = control.exec(statement) ?? [];
    if (!found) return undefined;
    const name = this.#name;
    if (begins) this.#begun = true;
    else if (this.open || this.unsettled) this.unsettled++;
    else {
      this.withdrawn ||= !commits && !this.#begun;
      return " "; // A bare connection only warns. An error would hide the one that the write is about to throw.
    }
    if (!chains) this.open = Math.max(this.open + (begins ? 1 : -1), 0);
    // The database refuses another isolation level than the outer one.
    if (begins) return `SAVEPOINT ${name}${modes ? `; SET TRANSACTION ${modes}` : ""}`;
    return `${commits ? "" : `ROLLBACK TO ${name}; `}RELEASE ${name}${chains ? `; SAVEPOINT ${name}` : ""}`;
  };
}

type Callback = (error: Error) => void;
type Statement = string | { text?: unknown; callback?: Callback; submit?: unknown; handleError?: Callback } | undefined;

/** Fails a call in the way that `pg` would: through its cursor or stream, its callback, or its promise. */
function refuse(error: Error, first: Statement, rest: unknown[]): unknown {
  const config = typeof first === "object" ? first : undefined;
  const callback = [...rest, config?.callback].find((argument) => typeof argument === "function") as Callback;
  if (!config?.submit && !callback) return Promise.reject(error);
  queueMicrotask(() => (callback ? callback(error) : config?.handleError?.(error)));
  return config?.submit ? config : undefined;
}

/** Lends a connection to `work`, until that ends. Only its lender may release it. Gives whether the work is to be kept. */
export async function lend<Db extends { query(text: string): unknown }>(db: Db, work: (db: Db) => unknown) {
  const nesting = new Nesting();
  let ended = false;
  const query = (first: Statement, ...rest: unknown[]): unknown => {
    const text = typeof first === "string" ? first : first?.text;
    const { unsettled } = nesting;
    let sent = text;
    try {
      if (ended) throw new Error("the write's transaction has ended: want each statement awaited");
      if (typeof text === "string") sent = rewriteStatements(text, nesting.rewrite);
    } catch (error) {
      return refuse(error as Error, first, rest);
    }
    if (sent === text) return Reflect.apply(db.query, db, [first, ...rest]);
    // A cursor or a stream must stay the object that its caller listens to.
    const config = typeof first === "object" && (first.submit ? first : { ...first });
    const ends = nesting.unsettled - unsettled;
    const answer: Partial<Promise<unknown>> | undefined = Reflect.apply(db.query, db, [
      config ? Object.assign(config, { text: sent, name: undefined }) : sent,
      ...rest,
    ]);
    return (
      answer?.then?.((result) => {
        nesting.unsettled -= ends;
        return result;
      }) ?? answer
    );
  };
  const release = () => {};
  const get = (_: Db, name: string | symbol) =>
    name === "query" ? query : name === "release" ? release : Reflect.get(db, name);
  try {
    await work(new Proxy(db, { get }));
  } finally {
    ended = true;
  }
  if (nesting.open) throw new Error("the write has left a transaction open: want a COMMIT or ROLLBACK for each BEGIN");
  return !nesting.withdrawn;
}
