// A technician's list of jobs, which opens without a network. It notes all that it has ever rendered.

import { StrictMode, useLayoutEffect } from "react";
import { createRoot } from "react-dom/client";
import { createClient, sql } from "../../src/index.js";
import { offlineStorage } from "../../src/offline/index.js";
import { FanlightProvider, useLiveQuery } from "../../src/react.js";

type Job = { id: number; title: string; state: string; due_at: Date };

const given = new URLSearchParams(location.search);
const client = createClient({ url: given.get("url")!, token: given.get("token")!, storage: offlineStorage() });
const seen = { renders: [] as string[], steps: [] as string[], faults: [] as string[] };
const myJobs = sql<Job>`SELECT id, title, state, due_at FROM jobs ORDER BY id`;
Object.assign(globalThis, { client, seen });

client.onEvent((event) => {
  if (event.kind === "unsaved" || event.kind === "failed") seen.faults.push(event.error.message);
  if (event.kind === "disconnected" && event.error.name === "Violation") seen.faults.push(event.error.message);
  if (event.kind !== "step") return;
  const changes = event.changes.map(({ kind, reason, subscription }) => {
    return `${reason ?? kind} ${subscription.result.rows.length}`;
  });
  seen.steps.push(`${event.replayed ? "replayed " : ""}${changes.sort().join(", ")}`);
});

function Jobs() {
  const jobs = useLiveQuery(myJobs);
  const total = useLiveQuery(sql<{ n: number }>`SELECT count(*)::int AS n FROM jobs`);
  const heading = `${jobs.state}: ${jobs.rows.length} jobs`;
  useLayoutEffect(() => {
    Object.assign(globalThis, { jobs });
    if (seen.renders.at(-1) !== heading) seen.renders.push(heading);
    const counted = total.rows[0]?.n;
    if (counted && jobs.rows[0] && counted !== jobs.rows.length) seen.faults.push(`${heading} beside ${counted}`);
  });
  return (
    <main>
      <h1>{heading}</h1>
      {jobs.rows.slice(0, 5).map((job) => (
        <p key={job.id}>{job.title}</p>
      ))}
    </main>
  );
}

/** The text of all that IndexedDB has. */
function saved(): Promise<string> {
  return new Promise((resolve) => {
    const opening = indexedDB.open("fanlight");
    opening.onsuccess = () => {
      const reading = opening.result.transaction("fanlight").objectStore("fanlight").getAll();
      reading.onsuccess = () => resolve(reading.result.join("\n"));
    };
  });
}
Object.assign(globalThis, { saved });

createRoot(document.body.appendChild(document.createElement("div"))).render(
  <StrictMode>
    <FanlightProvider client={client}>
      <Jobs />
    </FanlightProvider>
  </StrictMode>,
);
