// How a sign-out reaches the other clients of a store, in this tab and in others.

import { openChannel } from "../channel.js";

/** Stands for the user in the era that follows a `clear`, which signs nobody out. */
export const nobody = "-";
/** Stands for the user in the sign-out of a client that never had a token. */
export const anybody = "*";

const idOf = (era: string) => era.split(" ")[1];

/** An era has the time of its sign-out, an id, the id of the era before, and the user who signed out. A store's first has the time 0. */
export const eraAfter = (last: string, user: string): string => `${Date.now()} ${Math.random()} ${idOf(last)} ${user}`;

export const follows = (era: string, last: string): boolean => !!last && era.split(" ")[2] === idOf(last);

/** Who has signed out from one era to another. Of eras that were missed, nothing is known. */
export function whoLeft(last: string, era: string): string {
  if (era === last || !(Number.parseInt(era, 10) > 0)) return nobody;
  return follows(era, last) ? era.split(" ")[3]! : anybody;
}

export interface EraListener {
  /** Hears of a new era of any store. With none, it may have missed one. */
  hear(era?: string): void;
}

/** They are weak, since React drops clients without closing them. */
const listeners = new Set<WeakRef<EraListener>>();
let channel: BroadcastChannel | undefined;

function tellHere(era?: string): void {
  for (const listener of [...listeners]) {
    if (listener.deref()) listener.deref()!.hear(era);
    else listeners.delete(listener);
  }
}

/** A page gets no messages while the browser keeps it for its back button. */
const wake = () => tellHere();

/** Returns a function that stops that. */
export function listenForEras(listener: EraListener): () => void {
  const weak = globalThis.WeakRef ? new WeakRef(listener) : ({ deref: () => listener } as WeakRef<EraListener>);
  listeners.add(weak);
  channel ??= openChannel("fanlight-era", tellHere);
  globalThis.addEventListener?.("pageshow", wake);
  return () => {
    if (!listeners.delete(weak) || listeners.size > 0) return;
    globalThis.removeEventListener?.("pageshow", wake);
    channel?.close();
    channel = undefined;
  };
}

export function announceEra(era: string): void {
  const outlet = channel ?? openChannel("fanlight-era");
  outlet?.postMessage(era);
  if (!channel) outlet?.close();
  tellHere(era);
}
