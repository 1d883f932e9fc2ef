// A technician's list of jobs, which opens without a network.

import { createClient, sql } from "@fanlight/client";
import { offlineStorage } from "@fanlight/client/offline";
import { FanlightProvider, useClient, useLiveQuery } from "@fanlight/client/react";
import { createRoot } from "react-dom/client";

const url = "ws://127.0.0.1:7400";
const myJobs = sql<{ id: bigint; title: string }>`SELECT id, title FROM jobs ORDER BY id`;

function Jobs() {
  const client = useClient();
  const { rows, state, error } = useLiveQuery(myJobs);
  async function signOut() {
    localStorage.removeItem("token");
    await client.signOut();
    render();
  }
  return (
    <>
      <h1>My jobs</h1>
      <p role="status">{error?.message ?? `The list is ${state}.`}</p>
      <ul className={state}>
        {rows.map((job) => (
          <li key={job.id}>{job.title}</li>
        ))}
      </ul>
      <button type="button" onClick={signOut}>
        Sign out
      </button>
    </>
  );
}

/** An application gets its token from an identity provider, and keeps the last one for when it is offline. */
function SignIn() {
  function signIn(form: FormData) {
    localStorage.setItem("token", String(form.get("token")).trim());
    render();
  }
  return (
    <form action={signIn}>
      <input name="token" aria-label="Token" placeholder="Token" required /> <button type="submit">Sign in</button>
    </form>
  );
}

const root = createRoot(document.querySelector("main")!);

/** Each user gets a client of their own. */
function render() {
  const token = localStorage.getItem("token");
  root.render(
    token ? (
      <FanlightProvider client={createClient({ url, token, storage: offlineStorage() })}>
        <Jobs />
      </FanlightProvider>
    ) : (
      <SignIn />
    ),
  );
}

render();
await navigator.serviceWorker?.register("worker.js");
