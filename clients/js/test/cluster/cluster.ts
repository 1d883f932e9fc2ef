// The tests in this folder need a running cluster. `go test ./clients` starts one, and runs them.

import { after } from "node:test";
import { Kysely, PostgresDialect } from "kysely";
import pg from "pg";
import WebSocket from "ws";
import { type ClientOptions, createClient, type Query, type RowOf } from "../../src/index.js";
import { receiptSql } from "../../src/server.js";

const { FANLIGHT_URL = "", FANLIGHT_TOKEN = "", OWNER_URL } = process.env;

export const pool = new pg.Pool({ connectionString: OWNER_URL });
export const client = connect({ kysely: new Kysely({ dialect: new PostgresDialect({ pool }) }) });

after(() => pool.end());

/** Makes a client, which lasts as long as the running test, or else the file. */
export function connect(options: Partial<ClientOptions> = {}) {
  const client = createClient({ url: FANLIGHT_URL, token: FANLIGHT_TOKEN, WebSocket, ...options });
  after(() => client.close());
  return client;
}

/** Commits, and waits until the client has seen it. */
export async function write(sql: string): Promise<void> {
  await client.waitFor(await commit(sql));
}

/** Runs statements in one transaction, and gives its receipt. */
export async function commit(sql: string): Promise<string> {
  const results = (await pool.query(`${sql}; ${receiptSql}`)) as unknown as pg.QueryResult[];
  return results.at(-1)!.rows[0].receipt;
}

export async function rowsOf<Q extends Query>(query: Q): Promise<readonly RowOf<Q>[]> {
  return (await client.subscribe(query).ready()).rows;
}
