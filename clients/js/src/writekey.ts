// What an outbox and the application's server agree on.

import { digest } from "./owner.js";
import type { Receipt } from "./position.js";

/** Why a server will never apply a write. */
export interface Refusal {
  readonly message: string;
  /** The SQLSTATE, if the database refused, or a code of the application's own. */
  readonly code?: string | undefined;
}

/** What a server says to a write. `applyOnce` gives it. Anything else has the write sent again. */
export type WriteAnswer =
  Receipt | { readonly receipt: Receipt; readonly refusal?: Refusal | undefined } | { readonly refusal: Refusal };

/** How every key of one user begins. So a server can turn away a write that comes with the next user's cookie. */
export const keyPrefix = (sub: string): string => `${digest(sub).slice(0, 32)}-`;
