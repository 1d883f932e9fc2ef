-- name: profile
-- from('profiles').select('username, full_name, avatar_url').eq('id', id).single()
-- params: ["00000000-0000-4000-8000-000000000002"]
WITH pgrst_source AS (
  SELECT "public"."profiles"."username", "public"."profiles"."full_name", "public"."profiles"."avatar_url" FROM "public"."profiles" WHERE "public"."profiles"."id" = $1)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t)->0, 'null') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: workspaces
-- from('workspaces').select('name, color:settings->theme->>color, members(role, profiles(username))').order('name')
-- params: ["theme", "color"]
-- order: any
WITH pgrst_source AS (
  SELECT "public"."workspaces"."name", "public"."workspaces"."settings"->$1->>$2 AS "color", COALESCE("workspaces_members_1"."workspaces_members_1", '[]') AS "members" FROM "public"."workspaces"
  LEFT JOIN LATERAL (SELECT json_agg("workspaces_members_1")::jsonb AS "workspaces_members_1" FROM (
    SELECT "members_1"."role", row_to_json("members_profiles_2".*)::jsonb AS "profiles" FROM "public"."members" AS "members_1"
  LEFT JOIN LATERAL (SELECT "profiles_2"."username" FROM "public"."profiles" AS "profiles_2" WHERE "profiles_2"."id" = "members_1"."user_id") AS "members_profiles_2" ON TRUE WHERE "members_1"."workspace_id" = "public"."workspaces"."id") AS "workspaces_members_1") AS "workspaces_members_1" ON TRUE
  ORDER BY "public"."workspaces"."name" ASC)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: messages
-- from('messages').select('*, author:profiles(*)', { count: 'exact' }).eq('channel_id', 1).order('inserted_at', { ascending: false }).range(0, 9)
-- params: ["1", "10", "0", "1"]
WITH pgrst_source AS (
  SELECT "public"."messages".*, row_to_json("messages_author_1".*)::jsonb AS "author" FROM "public"."messages"
  LEFT JOIN LATERAL (SELECT "profiles_1".* FROM "public"."profiles" AS "profiles_1" WHERE "profiles_1"."id" = "public"."messages"."user_id") AS "messages_author_1" ON TRUE
  WHERE "public"."messages"."channel_id" = $1 ORDER BY "public"."messages"."inserted_at" DESC LIMIT $2 OFFSET $3),
pgrst_source_count AS (
  SELECT 1 FROM "public"."messages" WHERE "public"."messages"."channel_id" = $4)
SELECT (SELECT pg_catalog.count(*) FROM pgrst_source_count) AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: top_pages
-- from('pages').select('id, title, comments(count)').is('parent_id', null).order('title')
WITH pgrst_source AS (
  SELECT "public"."pages"."id", "public"."pages"."title", COALESCE("pages_comments_1"."pages_comments_1", '[]') AS "comments" FROM "public"."pages"
  LEFT JOIN LATERAL (SELECT json_agg("pages_comments_1")::jsonb AS "pages_comments_1" FROM (
    SELECT COUNT(*) AS "count" FROM "public"."comments" AS "comments_1" WHERE "comments_1"."page_id" = "public"."pages"."id") AS "pages_comments_1") AS "pages_comments_1" ON TRUE
  WHERE "public"."pages"."parent_id" IS NULL ORDER BY "public"."pages"."title" ASC)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: page
-- from('pages').select().eq('id', 3).maybeSingle()
-- params: ["3"]
WITH pgrst_source AS (
  SELECT "public"."pages".* FROM "public"."pages" WHERE "public"."pages"."id" = $1)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: tagged_drafts
-- from('pages').select('id, tags').overlaps('tags', ['tech', 'press']).contains('properties', { status: 'draft' })
-- params: ["{tech,press}", "{\"status\":\"draft\"}"]
-- order: any
WITH pgrst_source AS (
  SELECT "public"."pages"."id", "public"."pages"."tags" FROM "public"."pages" WHERE "public"."pages"."tags" && $1 AND "public"."pages"."properties" @> $2)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: text_search
-- from('pages').select('id, title').textSearch('fts', 'release -friday', { type: 'websearch', config: 'english' }).order('id')
-- params: ["english", "release -friday"]
WITH pgrst_source AS (
  SELECT "public"."pages"."id", "public"."pages"."title" FROM "public"."pages" WHERE "public"."pages"."fts" @@ websearch_to_tsquery($1, $2) ORDER BY "public"."pages"."id" ASC)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: title_search
-- from('pages').select('title').textSearch('title', `'handbook' | 'release'`).order('id')
-- params: ["'handbook' | 'release'"]
WITH pgrst_source AS (
  SELECT "public"."pages"."title" FROM "public"."pages" WHERE to_tsvector("public"."pages"."title") @@ to_tsquery($1) ORDER BY "public"."pages"."id" ASC)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: filter_pages
-- from('pages').select('id').or('title.ilike.*eng*,id.in.(1,4)').order('properties->priority', { nullsFirst: false }).order('id')
-- params: ["%eng%", "{1,4}", "priority"]
WITH pgrst_source AS (
  SELECT "public"."pages"."id" FROM "public"."pages" WHERE ("public"."pages"."title" ilike $1 OR "public"."pages"."id" = ANY ($2)) ORDER BY "public"."pages"."properties"->$3 ASC NULLS LAST, "public"."pages"."id" ASC)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: workspace_comments
-- from('comments').select('content, pages!inner(title)').eq('pages.workspace_id', id).order('id')
-- params: ["11111111-0000-4000-8000-000000000001"]
WITH pgrst_source AS (
  SELECT "public"."comments"."content", row_to_json("comments_pages_1".*)::jsonb AS "pages" FROM "public"."comments"
  INNER JOIN LATERAL (SELECT "pages_1"."title" FROM "public"."pages" AS "pages_1" WHERE "pages_1"."workspace_id" = $1 AND "pages_1"."id" = "public"."comments"."page_id") AS "comments_pages_1" ON TRUE
  ORDER BY "public"."comments"."id" ASC)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: activity
-- from('page_activity').select().order('last_activity', { ascending: false }).order('id').limit(3)
-- params: ["3"]
WITH pgrst_source AS (
  SELECT "public"."page_activity".* FROM "public"."page_activity" ORDER BY "public"."page_activity"."last_activity" DESC, "public"."page_activity"."id" ASC LIMIT $1)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: billing
-- from('subscriptions').select().in('status', ['trialing', 'active'])
-- params: ["{trialing,active}"]
-- order: any
WITH pgrst_source AS (
  SELECT "public"."subscriptions".* FROM "public"."subscriptions" WHERE "public"."subscriptions"."status" = ANY ($1))
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: search_pages
-- rpc('search_pages', { query: 'release' })
-- params: ["{\"query\": \"release\"}"]
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "query" FROM json_to_record(pgrst_payload.json_data) AS _("query" text) LIMIT 1) pgrst_body,
  LATERAL "public"."search_pages"("query" := pgrst_body."query") pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: search_pages_by_prefix
-- rpc('search_pages_by_prefix', { prefix: 'Rel' }).select('id, title')
-- params: ["{\"prefix\": \"Rel\"}"]
-- order: any
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "prefix" FROM json_to_record(pgrst_payload.json_data) AS _("prefix" text) LIMIT 1) pgrst_body,
  LATERAL "public"."search_pages_by_prefix"("prefix" := pgrst_body."prefix") pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record"."id", "record"."title" FROM "pgrst_source" AS "record") _postgrest_t;

-- name: find_people
-- rpc('find_people', { term: 'martin' })
-- params: ["{\"term\": \"martin\"}"]
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "term" FROM json_to_record(pgrst_payload.json_data) AS _("term" text) LIMIT 1) pgrst_body,
  LATERAL "public"."find_people"("term" := pgrst_body."term") pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: breadcrumbs
-- rpc('breadcrumbs', { page_id: 4 })
-- params: ["{\"page_id\": 4}"]
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "page_id" FROM json_to_record(pgrst_payload.json_data) AS _("page_id" bigint) LIMIT 1) pgrst_body,
  LATERAL "public"."breadcrumbs"("page_id" := pgrst_body."page_id") pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: get_shared_page
-- rpc('get_shared_page', { token })
-- params: ["{\"token\": \"open-sesame\"}"]
WITH pgrst_source AS (
  SELECT pgrst_call.pgrst_scalar FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "token" FROM json_to_record(pgrst_payload.json_data) AS _("token" text) LIMIT 1) pgrst_body,
  LATERAL (SELECT "public"."get_shared_page"("token" := pgrst_body."token") pgrst_scalar) pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t.pgrst_scalar)->0, 'null') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: workspace_overview
-- rpc('workspace_overview', { workspace_slug: 'acme' })
-- params: ["{\"workspace_slug\": \"acme\"}"]
WITH pgrst_source AS (
  SELECT pgrst_call.pgrst_scalar FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "workspace_slug" FROM json_to_record(pgrst_payload.json_data) AS _("workspace_slug" text) LIMIT 1) pgrst_body,
  LATERAL (SELECT "public"."workspace_overview"("workspace_slug" := pgrst_body."workspace_slug") pgrst_scalar) pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t.pgrst_scalar)->0, 'null') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: invitations
-- The rest is SQL that the application's own server sends.
select i.email, w.name, i.expires_at::date - current_date as days_left
from invitations i left join workspaces w on w.id = i.workspace_id order by i.id;

-- name: sidebar
-- The tree of pages.
-- params: ["11111111-0000-4000-8000-000000000001"]
with recursive tree as (
  select id, title, 0 as depth, array[title] as path from pages where parent_id is null and workspace_id = $1
  union all
  select p.id, p.title, t.depth + 1, t.path || p.title from pages p join tree t on p.parent_id = t.id
)
select id, repeat('  ', depth) || title as label from tree order by path;

-- name: last_messages
-- Each channel's last message.
select distinct on (m.channel_id) m.channel_id, c.slug, m.message
from messages m left join channels c on c.id = m.channel_id order by m.channel_id, m.inserted_at desc;

-- name: messages_by_day
-- A chart with no gaps.
-- params: ["2025-03-01"]
select d::date as day, count(m.id)
from generate_series($1::timestamptz, $1::timestamptz + interval '6 days', '1 day') d
left join messages m on date_trunc('day', m.inserted_at) = d group by d order by d;

-- name: files
-- The file browser.
select b.name as bucket, o.path_tokens[array_upper(o.path_tokens, 1)] as file, pg_size_pretty((o.metadata ->> 'size')::bigint) as size
from storage.objects o left join storage.buckets b on b.id = o.bucket_id order by o.name;

-- name: my_access
-- The account page.
select (select array_agg(p.permission order by p.permission) from user_roles r join role_permissions p using (role)) as permissions,
  (select count(*) from page_shares) as shared_with_me, (select count(*) from share_links) as links, enum_range(null::workspace_role) as roles;
