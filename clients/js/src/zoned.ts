// Drizzle and Kysely send a Date in the device's time zone. That matters unless the query takes it as a `timestamptz`.

import type { FanlightError } from "./errors.js";
import type { Compiled } from "./query.js";
import type { Statement } from "./requests.js";

const maxRemembered = 1000;
/** No type of date or time reads this. */
const noTime = "a probe for the type of this parameter";

/** By a parameter's number and its query's text, whether it is a `timestamptz`. */
const known = new Map<string, Promise<boolean>>();

/** A node tells a parameter's type only in the error for a bad value. That is asked once for each, and then remembered. */
function isAbsolute(probe: Statement, name: string, ask: (probe: Statement) => Promise<unknown>): Promise<boolean> {
  if (known.size >= maxRemembered) known.clear();
  const read = ({ code, message }: FanlightError) => {
    if (code !== "22007") known.delete(name);
    return code === "22007" && message.includes("timestamp with time zone");
  };
  const answer = known.get(name) ?? ask(probe).then(() => false, read);
  known.set(name, answer);
  return answer;
}

/** Whether a query's rows may differ in another time zone. It never rejects. */
export async function dependsOnZone(query: Compiled, ask: (probe: Statement) => Promise<unknown>): Promise<boolean> {
  const { sql, params } = query;
  const portable = query.portableParams!();
  const answers = query.portableParams!(() => noTime).map((bad, at) => {
    const probe = { sql, params: params.map((cell, i) => (i === at ? bad : cell)) };
    return bad === portable[at] || isAbsolute(probe, `${at} ${sql}`, ask);
  });
  return (await Promise.all(answers)).includes(false);
}
