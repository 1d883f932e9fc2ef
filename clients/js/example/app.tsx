// A technician's jobs, which can be read and finished without a network.

import { sql } from "@fanlight/client";
import { offlineStorage } from "@fanlight/client/offline";
import { createClient, type OutboxClient, type Write } from "@fanlight/client/outbox";
import { FanlightProvider, useLiveQuery } from "@fanlight/client/react";
import { useEffect, useRef, useState, useSyncExternalStore } from "react";
import { createRoot } from "react-dom/client";

/** The server puts in its nodes' addresses. */
declare const NODES: string[];

type Job = { id: bigint; title: string };
type Client = OutboxClient<{ finish: Job }>;

const openJobs = sql<Job>`SELECT id, title FROM jobs WHERE NOT done ORDER BY id`;
const details = (id: bigint) => sql<{ address: string }>`SELECT address FROM jobs WHERE id = ${id}`;

/** It throws an error that can be shown, unless the server has agreed. */
async function post(path: string, request: RequestInit): Promise<Response> {
  const response = await fetch(path, { method: "POST", ...request }).catch(() => undefined);
  if (!response) throw new Error("The server cannot be reached.");
  if (response.ok) return response;
  throw new Error(response.status === 403 ? await response.text() : `The server answered ${response.status}.`);
}

const finish: Write<Job> = {
  optimistic: ({ patch }, { id }) => patch(openJobs, (rows) => rows.filter((job) => job.id !== id)),
  async run({ id }, { key, token, signal }) {
    const headers = { Authorization: `Bearer ${token}`, "Idempotency-Key": key };
    return (await post("/api/finish", { headers, body: `${id}`, signal })).json();
  },
};

function Details({ id }: { id: bigint }) {
  return <address>{useLiveQuery(details(id)).rows[0]?.address ?? "Loading…"}</address>;
}

function JobItem({ client, job, onFinish }: { client: Client; job: Job; onFinish: (() => void) | undefined }) {
  const [open, setOpen] = useState(false);
  // Its details must be there for the day, even if nobody opens them while there is a signal.
  useEffect(() => void client.keep(details(job.id)).catch(() => {}), [client, job.id]);
  return (
    <li>
      <button type="button" aria-expanded={open} onClick={() => setOpen(!open)}>
        {job.title}
      </button>
      <button type="button" name="finish" aria-disabled={!onFinish} onClick={onFinish}>
        Finish
      </button>
      {open && <Details id={job.id} />}
    </li>
  );
}

function Jobs({ client, user }: { client: Client; user: string }) {
  const { outbox } = client;
  const { rows, state, error } = useLiveQuery(openJobs);
  const writes = useSyncExternalStore(outbox.onChange, () => outbox.writes);
  const waiting = writes.filter(({ refusal }) => !refusal);
  const heading = useRef<HTMLHeadingElement>(null);
  // The next job slides under the finger, so a double tap would finish that one too.
  const [resting, setResting] = useState(false);
  function finishJob(job: Job) {
    setResting(true);
    heading.current?.focus({ preventScroll: true });
    client
      .write("finish", job)
      .catch(alert)
      .finally(() => setTimeout(setResting, 600, false));
  }
  async function signOut() {
    if (waiting.length > 0 && !confirm("Your finished jobs will wait here for your next sign-in. Sign out?")) return;
    localStorage.removeItem("token");
    await client.signOut({ unsent: "keep" }).catch(alert);
    root.render(<SignIn />);
  }
  return (
    <>
      <h1 ref={heading} tabIndex={-1}>
        Jobs of {user}
      </h1>
      <p role="status">
        {error?.message ?? `The list is ${state}.`} Waiting to be sent: {waiting.length}.
        {waiting[0]?.error && ` The last try failed: ${waiting[0].error.message}`}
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
          <JobItem key={job.id} client={client} job={job} onFinish={resting ? undefined : () => finishJob(job)} />
        ))}
      </ul>
      <button type="button" name="out" onClick={signOut}>
        Sign out
      </button>
    </>
  );
}

/** A real application gets its token from an identity provider, and passes the last one as `lastToken`. */
function SignIn({ reason }: { reason?: string }) {
  const [problem, setProblem] = useState(reason);
  async function signIn(form: FormData) {
    try {
      const token = await (await post("/api/token", { body: `${form.get("user")}` })).text();
      if (!userOf(token)) throw new Error("The server gave no token.");
      localStorage.setItem("token", token);
      render();
    } catch (error) {
      setProblem((error as Error).message);
    }
  }
  return (
    <form action={signIn}>
      <input name="user" aria-label="Name" placeholder="ann or bob" required /> <button type="submit">Sign in</button>
      {problem && <p role="alert">{problem}</p>}
    </form>
  );
}

function userOf(token: string): string | undefined {
  try {
    return JSON.parse(atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/"))).sub;
  } catch {
    return undefined;
  }
}

const root = createRoot(document.querySelector("main")!);

/** Each sign-in gets a client of its own. */
function render() {
  const token = localStorage.getItem("token") ?? "";
  const user = userOf(token);
  if (!user) return root.render(<SignIn />);
  const client = createClient({ url: NODES, token, storage: offlineStorage(), writes: { finish } });
  // The token is no longer good, or the user has signed out in another tab.
  client.onEvent((event) => {
    if (event.kind !== "failed") return;
    client.close();
    root.render(<SignIn reason={`Please sign in again: ${event.error.message}.`} />);
  });
  root.render(
    <FanlightProvider client={client}>
      <Jobs client={client} user={user} />
    </FanlightProvider>,
  );
}

render();
await navigator.serviceWorker?.register("worker.js");
