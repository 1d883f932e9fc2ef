// The app's server. It reads the line of `fanlight dev --json`, makes the tables, and serves the page and its writes.

import { createHmac, timingSafeEqual } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { appliedWritesSql, applyOnce, RefusedWrite } from "@fanlight/client/server";
import { buildSync } from "esbuild";
import pg from "pg";

const [line] = await once(createInterface({ input: process.stdin }), "line");
const cluster: { db: string; jwt_secret: string; nodes: { url: string }[] } = JSON.parse(line);
const pool = new pg.Pool({ connectionString: cluster.db }).on("error", console.error);
await pool.query(`${await readFile("example/schema.sql")}; ${appliedWritesSql}`).catch((error) => {
  if (error.code !== "42P07") throw error; // An earlier run has made the tables.
});

// These stand in for an identity provider, and ask for no password.
const encode = (part: object) => Buffer.from(JSON.stringify(part)).toString("base64url");
const signature = (signed: string) => createHmac("sha256", cluster.jwt_secret).update(signed).digest();

class UnknownUser extends Error {}

function tokenOf(name: string): string {
  const sub = name.trim().toLowerCase();
  if (!["ann", "bob"].includes(sub)) throw new UnknownUser("There is no such user. Try ann or bob.");
  const signed = `${encode({ alg: "HS256" })}.${encode({ role: "authenticated", sub })}`;
  return `${signed}.${signature(signed).toString("base64url")}`;
}

function userOf({ headers }: IncomingMessage): string {
  const [head, claims = "", given = ""] = `${headers.authorization}`.replace("Bearer ", "").split(".");
  if (!timingSafeEqual(signature(`${head}.${claims}`), Buffer.from(given, "base64url"))) throw new Error("a bad token");
  return JSON.parse(Buffer.from(claims, "base64url").toString()).sub;
}

async function finish(request: IncomingMessage): Promise<string> {
  const [id, user] = [await text(request), userOf(request)];
  const answer = await applyOnce(pool, { key: request.headers["idempotency-key"], user }, async (db) => {
    const { rowCount } = await db.query("UPDATE jobs SET done = true WHERE id = $1 AND owner = $2", [id, user]);
    if (!rowCount) throw new RefusedWrite("This job is no longer yours.");
  });
  return JSON.stringify(answer);
}

function bundle(file: string): string {
  const define = { NODES: JSON.stringify(cluster.nodes.map(({ url }) => url)) };
  return buildSync({ entryPoints: [file], bundle: true, minify: true, format: "esm", define, write: false })
    .outputFiles[0]!.text;
}

const routes: Record<string, [type: string, answer: (request: IncomingMessage) => string | Promise<string>]> = {
  "/": ["text/html", () => readFile("example/index.html", "utf8")],
  "/app.js": ["text/javascript", () => bundle("example/app.tsx")],
  "/worker.js": ["text/javascript", () => bundle("example/worker.ts")],
  "/api/token": ["text/plain", async (request) => tokenOf(await text(request))],
  "/api/finish": ["application/json", finish],
};

const server = createServer(async (request, response) => {
  const route = routes[request.url!];
  try {
    const body = await route?.[1](request);
    response.writeHead(route ? 200 : 404, { "Content-Type": route?.[0] ?? "text/plain" }).end(body);
  } catch (error) {
    const status = error instanceof UnknownUser ? 403 : 500;
    response.writeHead(status, { "Content-Type": "text/plain" }).end((error as Error).message);
  }
});
server.listen(0, "127.0.0.1", () => console.log(`Open http://127.0.0.1:${(server.address() as AddressInfo).port}`));
