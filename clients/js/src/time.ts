export interface Timer {
  readonly id: ReturnType<typeof setTimeout>;
  cleared?: true;
}

export const isHidden = (): boolean => !!globalThis.document?.hidden;

/**
 * A browser wakes the timers of a hidden page once a second, and a chain of them, each set by the last, only
 * once a minute. So there the callback runs in a message's task, which ends the chain.
 */
export function setTimer(run: () => void, ms: number): Timer {
  const fire = () => {
    if (!isHidden() || !globalThis.MessageChannel) return run();
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      if (!timer.cleared) run();
    };
    port2.postMessage(0);
  };
  const timer: Timer = { id: setTimeout(fire, ms) };
  return timer;
}

export function clearTimer(timer: Timer | undefined): void {
  if (!timer) return;
  timer.cleared = true;
  clearTimeout(timer.id);
}

/** A time by both clocks, in milliseconds. The monotonic one stops while a device sleeps, and the wall clock may be set back. */
export interface Moment {
  readonly monotonic: number;
  readonly wall: number;
}

export const now = (): Moment => ({ monotonic: performance.now(), wall: Date.now() });

/** The moment before all others. */
export const never: Moment = { monotonic: -Infinity, wall: -Infinity };

/** The time from one moment to another, by whichever clock says more. */
export const since = (then: Moment, at: Moment): number => Math.max(at.monotonic - then.monotonic, at.wall - then.wall);

export const plus = ({ monotonic, wall }: Moment, ms: number): Moment => ({
  monotonic: monotonic + ms,
  wall: wall + ms,
});

/** Between half of a time and all of it. */
export const jitter = (ms: number): number => ms * (1 - Math.random() / 2);
