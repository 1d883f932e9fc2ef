export interface Timer {
  readonly id: ReturnType<typeof setTimeout>;
  cleared?: true;
}

export const isHidden = (): boolean => !!globalThis.document?.hidden;

/** A browser also holds back the timers of another site's frame that is out of sight, and does not tell it so. */
const mayBeHeldBack = (): boolean => isHidden() || (globalThis.top ?? globalThis) !== globalThis;

/** A browser wakes a hidden page's timers only this often. */
const hiddenTickMs = 1000;
/** A wait on memory cannot be cleared, so long timers do without. */
const maxWaitMs = 2000;

type WaitAsync = (cells: Int32Array, index: number, value: number, ms: number) => { value: Promise<unknown> };

let cells: Int32Array | undefined;

/** The timeout of a wait on shared memory is a timer that a browser does not hold back. Not all have it. */
function punctualTimer(): ((ms: number) => Promise<unknown>) | undefined {
  try {
    const { waitAsync } = Atomics as { waitAsync?: WaitAsync };
    // A page that is not isolated has no SharedArrayBuffer but this one.
    cells ??= new Int32Array(new WebAssembly.Memory({ initial: 1, maximum: 1, shared: true }).buffer);
    return waitAsync && ((ms) => waitAsync(cells!, 0, 0, ms).value);
  } catch {
    return undefined;
  }
}

/** How late the browser may let a short timer be that is set now. */
export const timerDelayMs = (): number => (isHidden() && !punctualTimer() ? hiddenTickMs : 0);

/**
 * A short timer is punctual if it can be. In a hidden page a chain of ordinary ones, each set by the last, is woken
 * only once a minute. So there the callback runs in a message's task, which ends the chain.
 */
export function setTimer(run: () => void, ms: number): Timer {
  const runOnce = () => {
    if (timer.cleared) return;
    clearTimer(timer);
    run();
  };
  const fire = () => {
    if (!isHidden() || !globalThis.MessageChannel) return runOnce();
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      runOnce();
    };
    port2.postMessage(0);
  };
  const timer: Timer = { id: setTimeout(fire, ms) };
  // A wait of no time would end within the task at hand.
  const waited = mayBeHeldBack() && ms <= maxWaitMs && punctualTimer()?.(Math.max(ms, 1));
  if (waited) void waited.then(runOnce);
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
