import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

const importsOf = (file: string) =>
  Array.from(readFileSync(file, "utf8").matchAll(/ from "(\.[^"]+)\.js"/g), ([, to]) =>
    join(dirname(file), `${to}.ts`),
  );

test("no source files import each other in a circle, even for types", () => {
  const clear = new Set<string>();
  const visit = (file: string, path: string[]) => {
    assert.ok(!path.includes(file), [...path, file].join(" imports "));
    if (!clear.has(file)) for (const next of importsOf(file)) visit(next, [...path, file]);
    clear.add(file);
  };
  for (const name of readdirSync("src", { recursive: true, encoding: "utf8" })) {
    if (name.endsWith(".ts")) visit(join("src", name), []);
  }
  assert.ok(clear.size > 40);
});
