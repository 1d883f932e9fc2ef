# The testers' leads on the clients

Topic: Testing and measuring

These were read, and not run. None needed a change.

- **A worker that gets `53000` starts afresh.** A full node refuses a resume with the whole connection, so the cursor stays and goes to another node. Only a query that outgrows its room while it runs is ended, and its next item says `reset`.
- **`-0` goes as `0`, and a lone surrogate is replaced.** So they do under `pg`, which also prints a number with `toString` and sends UTF-8.
- **`preload` does not retry `57P03`.** It tries each node once, and rejects with that code. A page's request should not wait out an outage.
