import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";

test("the declarations of every entry compile without skipLibCheck", () => {
  const entries: { default: string }[] = Object.values(JSON.parse(readFileSync("package.json", "utf8")).exports);
  const files = entries.map((entry) => entry.default.replace(/js$/, "d.ts"));
  const options = "--ignoreConfig --noEmit --strict --module nodenext --types node --listFiles".split(" ");
  const { stdout } = spawnSync("node_modules/.bin/tsc", [...options, ...files], { encoding: "utf8" });
  assert.match(stdout, /results\.d\.ts/);
  assert.deepEqual(stdout.match(/^dist.*error.*/gm), null); // Other packages' errors are not ours.
});
