export type Timer = ReturnType<typeof setTimeout>;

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
