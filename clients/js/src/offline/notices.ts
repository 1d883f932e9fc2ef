// How the clients of a store hear of each other's sign-outs and saves, in this tab and in others.

import { openChannel } from "../channel.js";
import type { Place } from "../records.js";

/** Tells of a new era, or of a save in an era: its owner, and the place since which its rows have been so. */
export interface Notice {
  readonly era: string;
  readonly saved?: { readonly owner: string; readonly since: Place };
}

export interface NoticeListener {
  /** Hears of any store. With no notice, it may have missed one. */
  hear(notice?: Notice): void;
}

/** They are weak, since React drops clients without closing them. */
const listeners = new Set<WeakRef<NoticeListener>>();
let channel: BroadcastChannel | undefined;

function tellHere(notice?: Notice): void {
  for (const listener of [...listeners]) {
    if (listener.deref()) listener.deref()!.hear(notice);
    else listeners.delete(listener);
  }
}

/** A page gets no messages while the browser keeps it for its back button. */
const wake = () => tellHere();

/** Returns a function that stops that. */
export function listen(listener: NoticeListener): () => void {
  const weak = globalThis.WeakRef ? new WeakRef(listener) : ({ deref: () => listener } as WeakRef<NoticeListener>);
  listeners.add(weak);
  channel ??= openChannel("fanlight-shelf", tellHere);
  globalThis.addEventListener?.("pageshow", wake);
  return () => {
    if (!listeners.delete(weak) || listeners.size > 0) return;
    globalThis.removeEventListener?.("pageshow", wake);
    channel?.close();
    channel = undefined;
  };
}

export function announce(notice: Notice): void {
  const outlet = channel ?? openChannel("fanlight-shelf");
  outlet?.postMessage(notice);
  if (!channel) outlet?.close();
  tellHere(notice);
}
