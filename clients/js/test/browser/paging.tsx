// A page that loads an endless list to its end. Each render is compared with one query for the whole list.

import { StrictMode, useEffect, useLayoutEffect } from "react";
import { createRoot } from "react-dom/client";
import { createClient, sql } from "../../src/index.js";
import { FanlightProvider, useLivePages, useLiveQuery } from "../../src/react.js";

type Post = { id: number; at: Date };

const given = new URLSearchParams(location.search);
const client = createClient({ url: given.get("url")!, token: given.get("token")! });
const seen = { compared: 0, faults: [] as string[] };
Object.assign(globalThis, { client, seen });

function Feed() {
  const { rows, state, hasMore, loadingMore, loadMore } = useLivePages<Post>(
    ({ after, through, limit }) => sql`SELECT id, at FROM posts
      WHERE ${after ? sql`(at, id) < (${after.at}, ${after.id})` : sql`true`}
        AND ${through ? sql`(at, id) >= (${through.at}, ${through.id})` : sql`true`}
      ORDER BY at DESC, id DESC LIMIT ${limit}`,
  );
  const whole = useLiveQuery(sql<{ id: number }>`SELECT id FROM posts ORDER BY at DESC, id DESC`);
  useLayoutEffect(() => {
    if (state === "loading" || whole.state === "loading") return;
    seen.compared++;
    const wrong = rows.findIndex((post, i) => post.id !== whole.rows[i]?.id);
    if (wrong >= 0) seen.faults.push(`row ${wrong} of ${rows.length} is wrong at ${client.position}`);
    if (!hasMore && rows.length !== whole.rows.length) seen.faults.push(`the list ends early at ${client.position}`);
  });
  useEffect(() => {
    if (hasMore && !loadingMore) loadMore();
  });
  return (
    <main>
      <h1>{`${state}: ${rows.length} rows${hasMore ? " so far" : " in all"}`}</h1>
      {rows.map((post) => (
        <p key={post.id}>{post.id}</p>
      ))}
    </main>
  );
}

createRoot(document.body.appendChild(document.createElement("div"))).render(
  <StrictMode>
    <FanlightProvider client={client}>
      <Feed />
    </FanlightProvider>
  </StrictMode>,
);
