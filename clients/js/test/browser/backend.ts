// The server of outbox.ts. It knows its user by a cookie, which another tab may have changed. It prints its port.

import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import pg from "pg";
import { appliedWritesSql, applyOnce } from "../../src/server.js";

const pools = new Map<string, pg.Pool>();

/** The proxy says which database is the primary. */
function poolOf(connectionString: string): pg.Pool {
  const pool = pools.get(connectionString) ?? new pg.Pool({ connectionString }).on("error", () => {});
  pools.set(connectionString, pool);
  return pool;
}

await poolOf(process.argv[2]!).query(appliedWritesSql);

const server = createServer(async (request, response) => {
  try {
    const user = request.headers.cookie!.replace("user=", "");
    const note = await text(request);
    const pool = poolOf(`${request.headers["x-database"]}`);
    const answer = await applyOnce(pool, { key: request.headers["idempotency-key"], user }, (db) =>
      db.query("INSERT INTO notes (owner, text) VALUES ($1, $2)", [user, note]),
    );
    response.end(JSON.stringify(answer));
  } catch (error) {
    response.writeHead(500).end(`${error}`);
  }
});
server.listen(0, "127.0.0.1", () => console.log((server.address() as AddressInfo).port));
