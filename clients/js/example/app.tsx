// A technician's jobs, which can be read and finished without a network.

import { sql } from "@fanlight/client";
import { offlineStorage } from "@fanlight/client/offline";
import { createClient, type OutboxClient, type Write } from "@fanlight/client/outbox";
import { FanlightProvider, useLiveQuery } from "@fanlight/client/react";
import { useEffect, useState, useSyncExternalStore } from "react";
import { createRoot } from "react-dom/client";

/** The server puts in its nodes' addresses. */
declare const NODES: string[];

type Job = { id: bigint; title: string };
type Client = OutboxClient<{ finish: Job }>;

const openJobs = sql<Job>`SELECT id, title FROM jobs WHERE NOT done ORDER BY id`;
const details = (id: bigint) => sql<{ address: string }>`SELECT address FROM jobs WHERE id = ${id}`;

const finish: Write<Job> = {
  optimistic: ({ patch }, { id }) => patch(openJobs, (rows) => rows.filter((job) => job.id !== id)),
  async run({ id }, { key, token, signal }) {
    const headers = { Authorization: `Bearer ${token}`, "Idempotency-Key": key };
    return (await fetch("/api/finish", { method: "POST", headers, body: `${id}`, signal })).json();
  },
};

function Details({ id }: { id: bigint }) {
  return <address>{useLiveQuery(details(id)).rows[0]?.address ?? "Loading…"}</address>;
}

function JobItem({ client, job }: { client: Client; job: Job }) {
  const [open, setOpen] = useState(false);
  // Its details must be there for the day, even if nobody opens them while there is a signal.
  useEffect(() => void client.keep(details(job.id)).catch(() => {}), [client, job.id]);
  return (
    <li>
      <button type="button" aria-expanded={open} onClick={() => setOpen(!open)}>
        {job.title}
      </button>{" "}
      <button type="button" name="finish" onClick={() => client.write("finish", job).catch(alert)}>
        Finish
      </button>
      {open && <Details id={job.id} />}
    </li>
  );
}

function Jobs({ client }: { client: Client }) {
  const { outbox } = client;
  const { rows, state, error } = useLiveQuery(openJobs);
  const writes = useSyncExternalStore(outbox.onChange, () => outbox.writes);
  const waiting = writes.filter(({ refusal }) => !refusal).length;
  async function signOut() {
    if (waiting > 0 && !confirm("Your finished jobs will wait here for your next sign-in. Sign out?")) return;
    localStorage.removeItem("token");
    await client.signOut({ unsent: "keep" });
    render();
  }
  return (
    <>
      <h1>My jobs</h1>
      <p role="status">
        {error?.message ?? `The list is ${state}.`} Waiting to be sent: {waiting}.
      </p>
      {writes.map(
        ({ id, args, refusal }) =>
          refusal && (
            <p role="alert" key={id}>
              {args.title}: {refusal.message}{" "}
              <button type="button" onClick={() => outbox.discard(id)}>
                Dismiss
              </button>
            </p>
          ),
      )}
      <ul className={state}>
        {rows.map((job) => (
          <JobItem key={job.id} client={client} job={job} />
        ))}
      </ul>
      <button type="button" name="out" onClick={signOut}>
        Sign out
      </button>
    </>
  );
}

/** A real application gets its token from an identity provider, and passes the last one as `lastToken`. */
function SignIn() {
  async function signIn(form: FormData) {
    const response = await fetch("/api/token", { method: "POST", body: `${form.get("user")}` });
    localStorage.setItem("token", await response.text());
    render();
  }
  return (
    <form action={signIn}>
      <input name="user" aria-label="Name" placeholder="ann or bob" required /> <button type="submit">Sign in</button>
    </form>
  );
}

const root = createRoot(document.querySelector("main")!);

/** Each sign-in gets a client of its own. */
function render() {
  const token = localStorage.getItem("token");
  if (!token) return root.render(<SignIn />);
  const client = createClient({ url: NODES, token, storage: offlineStorage(), writes: { finish } });
  root.render(
    <FanlightProvider client={client}>
      <Jobs client={client} />
    </FanlightProvider>,
  );
}

render();
await navigator.serviceWorker?.register("worker.js");
