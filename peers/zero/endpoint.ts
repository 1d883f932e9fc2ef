// The application's query endpoint. Zero asks it for the ZQL of a named query, for a signed-in user.
import { createServer, type IncomingMessage } from "node:http";
import { json } from "node:stream/consumers";
import { mustGetQuery, type ReadonlyJSONValue } from "@rocicorp/zero";
import { handleQueryRequest } from "@rocicorp/zero/server";
import { jwtVerify } from "jose";
import { queries } from "./queries.ts";
import { schema } from "./schema.ts";

const secret = new TextEncoder().encode(process.env.JWT_SECRET);

async function answer(request: IncomingMessage) {
  const { payload } = await jwtVerify(request.headers.authorization?.replace("Bearer ", "") ?? "", secret);
  const ctx = { id: Number(payload.sub), cleared: payload.cleared === true };
  return handleQueryRequest({
    handler: (name, args) => mustGetQuery(queries, name).fn({ args, ctx }),
    schema,
    userID: payload.sub,
    query: new URL(request.url ?? "", "http://localhost").searchParams,
    body: (await json(request)) as ReadonlyJSONValue,
  });
}

createServer((request, response) => {
  answer(request).then(
    (body) => response.setHeader("Content-Type", "application/json").end(JSON.stringify(body)),
    (error: unknown) => response.writeHead(401).end(String(error)),
  );
}).listen(Number(process.env.PORT), "127.0.0.1");
