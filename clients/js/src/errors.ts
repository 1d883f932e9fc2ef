/** A failure with a SQLSTATE, such as 42501 for a missing grant or 28000 for a bad token. */
export class FanlightError extends Error {
  override name = "FanlightError";

  constructor(
    readonly code: string,
    message: string,
    /** Set on a refusal for now, which the client retries by itself. */
    readonly retryAfterMs = 0,
  ) {
    super(message);
  }
}

/** The node said something that the protocol does not allow. */
export class Violation extends Error {
  override name = "Violation";

  constructor(what: string) {
    super(`the node sent a bad ${what}`);
  }
}

export const badToken = "28000";
export const overLimit = "54000";
export const nodeFull = "53000";

/**
 * A wait did not find its write. It is `lost` if the database has no commit with its receipt, and `unknown` if
 * nobody can tell. After either, a write that is safe to repeat can be made again.
 */
export class WriteError extends FanlightError {
  constructor(readonly outcome: "lost" | "unknown") {
    super(
      "08007",
      outcome === "lost"
        ? "the database lacks this write: it was rolled back, or a failover lost it"
        : "the node cannot tell whether the database has this write",
    );
  }
}

export const closedError = (): FanlightError => new FanlightError("08003", "the subscription or its client is closed");

export const asError = (thrown: unknown): Error => (thrown instanceof Error ? thrown : new Error(String(thrown)));
