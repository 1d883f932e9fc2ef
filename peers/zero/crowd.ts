// Holds Zero's own clients, one for each user. ../crowd/crowd.go defines what it reads and writes.
import { once } from "node:events";
import { createInterface } from "node:readline";
import { mustGetQuery, Zero } from "@rocicorp/zero";
import { columns, queries, type Viewer } from "./queries.ts";
import { schema } from "./schema.ts";

type Subscription = { name: string; params: string[]; watch: number };
type User = { url: string; token: string; sub: string; subscriptions: Subscription[] };
type Row = Record<string, unknown> & { customer?: Record<string, unknown> };

function tell(notice: object) {
  process.stdout.write(`${JSON.stringify(notice)}\n`);
}

function signIn(user: User) {
  const zero = new Zero<typeof schema, undefined, Viewer>({
    schema,
    cacheURL: user.url,
    userID: user.sub,
    auth: user.token,
    context: undefined,
    kvStore: "mem",
    logLevel: "error",
    // Its default of 5 s makes clients leave a server that is only slow, which slows it further.
    pingTimeoutMs: 60_000,
    logSink: { log: (_level, _context, ...what) => tell({ trouble: what.join(" ") }) },
  });
  return Promise.all(user.subscriptions.map((subscription) => subscribe(zero, subscription)));
}

/** subscribe resolves with the first complete result. */
function subscribe(zero: Zero, { name, params, watch }: Subscription) {
  return new Promise<void>((resolve, reject) => {
    let answered = false;
    // Zero's types take a query of one table, and this one may be of either. Only its cells are read.
    const request = mustGetQuery(queries, name)(params) as ReturnType<typeof queries.feed>;
    zero.materialize(request).addListener((data, state, error) => {
      const micros = Math.round((performance.timeOrigin + performance.now()) * 1000);
      if (state === "error") {
        tell({ trouble: JSON.stringify(error) });
        reject(new Error(`${name} failed: ${JSON.stringify(error)}`));
      }
      answered ||= state === "complete";
      if (!answered) {
        return;
      }
      if (watch) {
        const rows = (data as readonly Row[]).map((row) =>
          columns[name]?.map((column) => row[column] ?? row.customer?.[column] ?? null),
        );
        tell({ watch, micros, rows });
      }
      resolve();
    });
  });
}

const input = createInterface({ input: process.stdin }).on("close", () => process.exit());
const [line] = (await once(input, "line")) as [string];
await Promise.all((JSON.parse(line) as { users: User[] }).users.map(signIn));
tell({ ready: true });
