// Tallyhouse's queries in ZQL, all but totals: ZQL has no aggregates.
//
// The server adds the policies, cut down by hand to what each query can meet. A client runs the
// queries without them, since it holds only rows that its user may see.
import { defineQueries, defineQuery } from "@rocicorp/zero";
import { type schema, zql } from "./schema.ts";

/** Viewer is the signed-in user on the server, and undefined on a client. */
export type Viewer = { id: number; cleared: boolean } | undefined;

declare module "@rocicorp/zero" {
  interface DefaultTypes {
    schema: typeof schema;
    context: Viewer;
  }
}

/** Params are the SQL's parameters, as text. */
type Params = readonly string[];

function clearedJobs(viewer: Viewer) {
  return viewer && !viewer.cleared ? zql.jobs.where("confidential", false) : zql.jobs;
}

/** An open job has no assignee, so membership decides. As a scalar it is read once, and not joined. */
function openJobs(viewer: Viewer, regionText: string | undefined) {
  const region = Number(regionText);
  const open = clearedJobs(viewer)
    .where("status", "open")
    .where("region_id", region)
    .orderBy("created_at", "desc")
    .orderBy("id", "desc");
  if (!viewer) {
    return open;
  }
  return open.whereExists(
    "members",
    (m) => m.where("user_id", viewer.id).where("region_id", region).where("active", true),
    { scalar: true },
  );
}

/** The workload asks only for a user's own jobs and team, and any other request gets nothing. */
function own(viewer: Viewer, idText: string | undefined) {
  return !viewer || viewer.id === Number(idText) ? Number(idText) : -1;
}

type Request = { args: Params; ctx: Viewer };

export const queries = defineQueries({
  feed: defineQuery(({ args: [region, skill, limit], ctx }: Request) =>
    openJobs(ctx, region).where("skill", String(skill)).limit(Number(limit)),
  ),
  my_jobs: defineQuery(({ args: [id], ctx }: Request) =>
    clearedJobs(ctx)
      .where("assignee_id", own(ctx, id))
      .where("status", "IN", ["assigned", "started"])
      .related("customer", (c) =>
        ctx ? c.whereExists("members", (m) => m.where("user_id", ctx.id).where("active", true)) : c,
      )
      .orderBy("due_at", "asc")
      .orderBy("id", "asc"),
  ),
  board: defineQuery(({ args: [region, limit], ctx }: Request) => openJobs(ctx, region).limit(Number(limit))),
  ticker: defineQuery(({ args: [region], ctx }: Request) => openJobs(ctx, region).limit(5)),
  urgent: defineQuery(({ args: [region, priority], ctx }: Request) =>
    openJobs(ctx, region).where("priority", "<=", Number(priority)).limit(10),
  ),
  // A job's customer is in the job's region, so whoever sees the one may see the other.
  valuable: defineQuery(({ args: [region, price], ctx }: Request) =>
    openJobs(ctx, region).where("price", ">=", Number(price)).related("customer").limit(10),
  ),
  team_map: defineQuery(({ args: [id], ctx }: Request) =>
    zql.technicians.where("dispatcher_id", own(ctx, id)).orderBy("id", "asc"),
  ),
});

/** columns are what each query's SQL selects. ZQL always gives whole rows. */
export const columns: Record<string, readonly string[]> = {
  feed: ["id", "title", "priority", "price", "due_at"],
  my_jobs: ["id", "title", "status", "due_at", "name", "address", "phone"],
  board: ["id", "title", "skill", "priority", "price", "created_at", "due_at"],
  ticker: ["id", "title", "due_at"],
  urgent: ["id", "title", "priority", "due_at"],
  valuable: ["id", "title", "price", "due_at", "name"],
  team_map: ["id", "name", "lat", "lon", "jobs_done", "seen_at"],
};
