// Writes, as the application defines and sees them.

import type { Patcher } from "../optimistic.js";
import type { Refusal, WriteAnswer } from "../writekey.js";

/** One sending of a write. */
export interface Attempt {
  /** It is the same at each attempt. The server must apply a key only once, as `applyOnce` does. */
  readonly key: string;
  /** The latest JWT of the user who made the write. */
  readonly token: string;
  /** Aborts when the attempt is given up. */
  readonly signal: AbortSignal;
}

/** One kind of write. A saved write may meet the next release of these functions. */
export interface Write<Args> {
  /** As for `mutate`. It is called in each tab, and again at each start while the write waits. */
  optimistic?(patcher: Patcher, args: Args): void;
  /** Sends it to your server, and gives the answer. If it throws, the write is sent again. */
  run(args: Args, attempt: Attempt): WriteAnswer | Promise<WriteAnswer>;
}

/** The kinds of write by name, given the arguments of each. */
export type Writes<Args = Record<string, unknown>> = { readonly [Name in keyof Args]: Write<Args[Name]> };

/** A write in the outbox. */
export type SavedWrite<Args = Record<string, unknown>> = {
  [Name in keyof Args]: {
    readonly id: string;
    readonly name: Name;
    readonly args: Args[Name];
    /** By the device's clock. */
    readonly madeAt: Date;
    /** Set if the server has refused it. It then holds up no other, and stays until `retry` or `discard`. */
    readonly refusal: Refusal | undefined;
    /** Why this tab's last attempt failed. The next is on its way. */
    readonly error: Error | undefined;
  };
}[keyof Args];

/** The writes of the client's user that have no receipt yet, or were refused. */
export interface Outbox<Args = Record<string, unknown>> {
  /** In the order of sending. It never changes: a later state is another array. */
  readonly writes: readonly SavedWrite<Args>[];
  /** How many more this user made under other claims or URLs, or that cannot be read. They are neither shown nor sent. */
  readonly held: number;
  /** Calls the listener after each change, from any tab. Returns a function that stops that. */
  onChange(this: void, listener: () => void): () => void;
  /** Resolves once `writes` has what the store has. At the start it is empty until then. */
  ready(): Promise<void>;
  /** Sends a refused write again, under a new key and after those that wait. */
  retry(id: string): Promise<void>;
  /** Erases a write. One that has been sent may have committed, or still commit. */
  discard(id: string): Promise<void>;
  /** Has the `held` writes shown and sent under the present claims and URLs. */
  adopt(): Promise<void>;
}
