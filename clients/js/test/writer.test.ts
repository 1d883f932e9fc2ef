import assert from "node:assert/strict";
import { test } from "node:test";
import { claimsOf } from "../src/claims.js";
import { Writer } from "../src/outbox/writer.js";

function writerOf(org: number, email: string, counted: string[]): Writer {
  const claims = {
    sub: "ann",
    email,
    role: "user",
    app: { "org/id": org, orgs: [org] },
    "https://é.example/app": { org },
  };
  const token = `h.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.s`;
  return new Writer(claimsOf(token), "cluster", counted);
}

const ownerOf = (org: number, email: string, counted: string[]) => writerOf(org, email, counted).owner;

test("a nested claim that is named counts, and no other does", () => {
  for (const path of ["app", "app.org/id", "/app/org~1id", "app/orgs/0", "https://é.example/app.org"]) {
    assert.notEqual(ownerOf(1, "a", ["role", path]), ownerOf(2, "a", ["role", path]), path);
    assert.equal(ownerOf(1, "a", ["role", path]), ownerOf(1, "b", [path, "role"]), path);
  }
});

test("all claims count if a name finds none", () => {
  for (const path of ["org", "$.app.orgs", "app.org_id", "App"]) {
    assert.notEqual(ownerOf(1, "a", ["role", path]), ownerOf(2, "a", ["role", path]), path);
  }
});

test("the writes that are saved under plain names keep their owner", () => {
  assert.equal(ownerOf(1, "a", ["role", "app"]), "a60fd082ba3b6eb9cdf2bf780227c0b86b50ce986f02df429fc2a747f84ed812");
});

test("so do those that were saved beside a name which the token lacks, unless that is a path", () => {
  const saved = ownerOf(1, "a", ["role"]);
  const owns = (missing: string) => writerOf(1, "a", ["role", missing]).owns(saved);
  assert.deepEqual([owns("tenant"), owns("app.orgs"), owns("app.tenant")], [true, false, false]);
});
