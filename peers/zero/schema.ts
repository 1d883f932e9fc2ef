// Tallyhouse's tables as Zero sees them. It has times only as milliseconds, and numeric only as a float.
import { boolean, createBuilder, createSchema, number, relationships, string, table } from "@rocicorp/zero";

const members = table("region_members")
  .columns({ user_id: number(), region_id: number(), kind: string(), active: boolean() })
  .primaryKey("user_id", "region_id");

const technicians = table("technicians")
  .columns({
    id: number(),
    dispatcher_id: number(),
    name: string(),
    lat: number(),
    lon: number(),
    jobs_done: number(),
    seen_at: number(),
  })
  .primaryKey("id");

const customers = table("customers")
  .columns({ id: number(), region_id: number(), name: string(), address: string(), phone: string().optional() })
  .primaryKey("id");

const jobs = table("jobs")
  .columns({
    id: number(),
    region_id: number(),
    customer_id: number(),
    assignee_id: number().optional(),
    status: string(),
    skill: string(),
    priority: number(),
    confidential: boolean(),
    title: string(),
    price: number(),
    created_at: number(),
    due_at: number(),
  })
  .primaryKey("id");

export const schema = createSchema({
  tables: [members, technicians, customers, jobs],
  relationships: [
    relationships(jobs, ({ one, many }) => ({
      customer: one({ sourceField: ["customer_id"], destSchema: customers, destField: ["id"] }),
      members: many({ sourceField: ["region_id"], destSchema: members, destField: ["region_id"] }),
    })),
    relationships(customers, ({ many }) => ({
      members: many({ sourceField: ["region_id"], destSchema: members, destField: ["region_id"] }),
    })),
  ],
});

export const zql = createBuilder(schema);
