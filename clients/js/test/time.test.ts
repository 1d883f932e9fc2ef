import assert from "node:assert/strict";
import { test } from "node:test";
import { clearTimer, setTimer } from "../src/time.js";

test("in a hidden page, a timer's callback runs outside the timer's task, unless it is cleared meanwhile", async (t) => {
  Object.assign(globalThis, { document: { hidden: true } });
  t.after(() => Reflect.deleteProperty(globalThis, "document"));
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const ran: string[] = [];
  const cleared = setTimer(() => ran.push("cleared"), 10);
  t.mock.timers.tick(10);
  clearTimer(cleared);
  await new Promise<void>((resolve) => {
    setTimer(() => {
      ran.push("kept");
      resolve();
    }, 10);
    t.mock.timers.tick(10);
    assert.deepEqual(ran, []);
  });
  assert.deepEqual(ran, ["kept"]);
});

test("in a frame, a short timer does not need the browser's own", async (t) => {
  Object.assign(globalThis, { top: {} });
  t.after(() => Reflect.deleteProperty(globalThis, "top"));
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(Atomics as unknown as { waitAsync(): unknown }, "waitAsync", () => ({ value: Promise.resolve() }));
  const run = t.mock.fn();
  setTimer(run, 10);
  await Promise.resolve();
  assert.equal(run.mock.callCount(), 1);
});
