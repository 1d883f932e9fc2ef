-- name: current_user
-- Version 4: { currentUser { id username fullName hasPassword gravatar } }
select to_json(__local_0__."id") as "id", to_json(__local_0__."username") as "username",
  to_json((select to_json(__local_1__) as "value" from "app_public"."users_full_name"(__local_0__) as __local_1__ where (TRUE) and (TRUE))) as "@fullName",
  to_json((select to_json(__local_2__) as "value" from "app_public"."users_has_password"(__local_0__) as __local_2__ where (TRUE) and (TRUE))) as "@hasPassword",
  to_json((select to_json(__local_3__) as "value" from "app_public"."users_gravatar"(__local_0__) as __local_3__ where (TRUE) and (TRUE))) as "@gravatar"
from "app_public"."current_user"() as __local_0__ where (not (__local_0__ is null)) and (TRUE) and (TRUE);

-- name: user_by_username
-- Version 4: { userByUsername(username: "ALICE") { nodeId createdAt userEmailsList { email } } }
-- params: ["ALICE"]
select to_json(json_build_array(__local_0__."id")) as "__identifiers", to_json(__local_0__."created_at") as "createdAt",
  to_json((select coalesce((select json_agg(__local_1__."object") from (
    select json_build_object('__identifiers'::text, json_build_array(__local_2__."id"), 'email'::text, (__local_2__."email")) as object
    from "app_public"."user_emails" as __local_2__ where (__local_2__."user_id" = __local_0__."id") and (TRUE) and (TRUE) order by __local_2__."id" ASC) as __local_1__), '[]'::json))) as "@userEmailsList"
from "app_public"."users" as __local_0__ where (__local_0__."username" = $1) and (TRUE) and (TRUE);

-- name: communities
-- Version 4: { communities { totalCount nodes { slug name theme } } }
with __local_0__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), 'slug'::text, (__local_1__."slug"), 'name'::text, (__local_1__."name"), 'theme'::text, (__local_1__."theme")))) as "@nodes"
  from (select __local_1__.* from "app_public"."communities" as __local_1__ where (TRUE) and (TRUE) order by __local_1__."id" ASC) __local_1__
), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data",
  (select json_build_object('totalCount'::text, count(1)) from "app_public"."communities" as __local_1__ where 1 = 1) as "aggregates";

-- name: topics
-- Version 4: { topics(first: 2, orderBy: CREATED_AT_DESC, condition: { forumId: 1 }) { pageInfo { hasNextPage endCursor } nodes { title status tags summary author { username } } } }
-- params: ["1"]
with __local_0__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), 'title'::text, (__local_1__."title"), 'status'::text, (__local_1__."status"), 'tags'::text, (__local_1__."tags"),
    '@summary'::text, (select to_json(__local_3__) as "value" from "app_public"."topics_summary"(__local_1__) as __local_3__ where (TRUE) and (TRUE)),
    '@author'::text, (select json_build_object('__identifiers'::text, json_build_array(__local_4__."id"), 'username'::text, (__local_4__."username")) as object from "app_public"."users" as __local_4__ where (__local_1__."author_id" = __local_4__."id") and (TRUE) and (TRUE))))) as "@nodes",
    to_json(json_build_array('created_at_desc', json_build_array(__local_1__."created_at", __local_1__."id"))) as "__cursor"
  from (select __local_1__.* from "app_public"."topics" as __local_1__ where (__local_1__."forum_id" = $1) and (TRUE) order by __local_1__."created_at" DESC, __local_1__."id" ASC limit 2) __local_1__
), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data",
  exists(select 1 from "app_public"."topics" as __local_1__ where (__local_1__."forum_id" = $1) offset 2) as "hasNextPage";

-- name: posts_after
-- Version 4: { posts(first: 3, after: $cursor, orderBy: CREATED_AT_ASC) { nodes { id body reactionCounts } } }
-- params: ["2025-04-01T11:00:00+00:00", "1"]
with __local_0__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), 'body'::text, (__local_1__."body"), 'id'::text, ((__local_1__."id"))::text,
    '@reactionCounts'::text, (select to_json(__local_3__) as "value" from "app_public"."posts_reaction_counts"(__local_1__) as __local_3__ where (TRUE) and (TRUE))))) as "@nodes"
  from (select __local_1__.* from "app_public"."posts" as __local_1__ where (((__local_1__."created_at" > $1) OR (__local_1__."created_at" = $1 AND ((__local_1__."id" > $2) OR (__local_1__."id" = $2 AND false))))) and (TRUE) order by __local_1__."created_at" ASC, __local_1__."id" ASC limit 3) __local_1__
), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: last_posts
-- Version 4: { posts(last: 2) { nodes { body } } }
with __local_0__ as (
  with __local_1__ as (select to_json((json_build_object('__identifiers'::text, json_build_array(__local_2__."id"), 'body'::text, (__local_2__."body")))) as "@nodes"
    from (select __local_2__.* from "app_public"."posts" as __local_2__ where (TRUE) and (TRUE) order by __local_2__."id" DESC limit 2) __local_2__)
  select * from __local_1__ order by (row_number() over (partition by 1)) desc
), __local_3__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_3__.data from __local_3__), '[]'::json) as "data";

-- name: forums
-- Version 4: { forums { nodes { name topics(first: 2) { nodes { title latestPost { body } } } } } }
with __local_0__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), 'name'::text, (__local_1__."name"),
    '@topics'::text, (with __local_3__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_4__."id"), 'title'::text, (__local_4__."title"),
    '@latestPost'::text, (select json_build_object('__identifiers'::text, json_build_array(__local_6__."id"), 'body'::text, (__local_6__."body")) as object from "app_public"."topics_latest_post"(__local_4__) as __local_6__ where (not (__local_6__ is null)) and (TRUE) and (TRUE))))) as "@nodes"
  from (select __local_4__.* from "app_public"."topics" as __local_4__ where (__local_4__."forum_id" = __local_1__."id") and (TRUE) order by __local_4__."id" ASC limit 2) __local_4__
), __local_5__ as (select json_agg(to_json(__local_3__)) as data from __local_3__)
select json_build_object('data'::text, coalesce((select __local_5__.data from __local_5__), '[]'::json)))))) as "@nodes"
  from (select __local_1__.* from "app_public"."forums" as __local_1__ where (TRUE) and (TRUE) order by __local_1__."id" ASC) __local_1__
), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: search_topics
-- Version 4: { searchTopics(search: "tomato", first: 10) { edges { cursor node { title } } } }
-- params: ["tomato"]
with __local_0__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), 'title'::text, (__local_1__."title")))) as "@nodes",
    to_json(json_build_array('natural', (row_number() over (partition by 1)))) as "__cursor"
  from (select __local_1__.* from "app_public"."search_topics"($1) as __local_1__ where (TRUE) and (TRUE) limit 10) __local_1__
), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: thread
-- Version 4: { thread(rootId: 1) { nodes { parentId body } } }
-- params: ["1"]
with __local_0__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), 'parentId'::text, (__local_1__."parent_id"), 'body'::text, (__local_1__."body")))) as "@nodes"
  from (select __local_1__.* from "app_public"."thread"($1) as __local_1__ where (TRUE) and (TRUE) ) __local_1__
), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: community_by_slug
-- Version 4: { communityBySlug(slug: "CYCLISTS") { name memberships { totalCount } } }
-- params: ["CYCLISTS"]
select to_json(__local_0__."name") as "name",
  to_json((select json_build_object('totalCount'::text, count(1)) from "app_public"."memberships" as __local_1__ where (__local_1__."community_id" = __local_0__."id"))) as "@memberships"
from "app_public"."community_by_slug"($1) as __local_0__ where (not (__local_0__ is null)) and (TRUE) and (TRUE);

-- name: events
-- Version 4: { events { nodes { title fee reminder venue { city } during { start { value inclusive } end { value inclusive } } } } }
with __local_0__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), 'title'::text, (__local_1__."title"),
    'fee'::text, ((__local_1__."fee"))::numeric::text, 'reminder'::text, ((__local_1__."reminder"))::text,
    'venue'::text, (case when (__local_1__."venue") is not distinct from null then null else json_build_object('city'::text, ((__local_1__."venue")."city")) end),
    'during'::text, (case when (__local_1__."during") is null then null else json_build_object(
      'start', case when lower(__local_1__."during") is null then null else json_build_object('value', lower(__local_1__."during"), 'inclusive', lower_inc(__local_1__."during")) end,
      'end', case when upper(__local_1__."during") is null then null else json_build_object('value', upper(__local_1__."during"), 'inclusive', upper_inc(__local_1__."during")) end) end)))) as "@nodes"
  from (select __local_1__.* from "app_public"."events" as __local_1__ where (TRUE) and (TRUE) order by __local_1__."id" ASC) __local_1__
), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: filtered_topics
-- Version 4, with the filter plugin: { topics(filter: { tags: { anyEqualTo: "HELP" }, status: { in: [OPEN, LOCKED] }, posts: { some: { body: { includesInsensitive: "s" } } } }) { nodes { title } } }
-- params: ["HELP", "OPEN", "LOCKED", "%s%"]
with __local_0__ as (
  select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), 'title'::text, (__local_1__."title")))) as "@nodes"
  from (select __local_1__.* from "app_public"."topics" as __local_1__ where (($1 = ANY (__local_1__."tags")) and (__local_1__."status" IN ($2, $3))
    and (exists(select 1 from "app_public"."posts" as __local_3__ where (__local_3__."topic_id" = __local_1__."id") and (__local_3__."body" ILIKE $4)))) and (TRUE) order by __local_1__."id" ASC) __local_1__
), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__)
select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: popular_tags
-- Version 4: { popularTagsList { tag uses } }
select to_json(__local_0__."tag") as "tag", to_json(__local_0__."uses") as "uses" from "app_public"."popular_tags"() as __local_0__ where (TRUE) and (TRUE);

-- name: viewer
-- Version 5: { currentUser { id fullName isAdmin } }
select __current_user__."id"::text as "0", "app_public"."users_full_name"(__current_user__) as "1", __current_user__."is_admin"::text as "2",
  case when (__current_user__) is not distinct from null then null::text else json_build_array((((__current_user__)."id"))::text, ((__current_user__)."username"))::text end as "3"
from "app_public"."current_user"() as __current_user__;

-- name: topic
-- Version 5: { topic(id: 1) { title createdAt tags forum { name } posts { nodes { id body } } } }
-- params: ["1"]
select __topics__."title" as "0", to_char(__topics__."created_at", 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM'::text) as "1", __topics__."tags"::text as "2", __forums__."name" as "3",
  array(select array[__posts__."id"::text, __posts__."body"]::text[] from "app_public"."posts" as __posts__ where (__posts__."topic_id" = __topics__."id") order by __posts__."id" asc)::text as "4"
from "app_public"."topics" as __topics__
left outer join "app_public"."forums" as __forums__ on (/* WHERE becoming ON */ (__forums__."id" = __topics__."forum_id"))
where (__topics__."id" = $1::"int4");

-- name: posts_of_topics
-- Version 5: the posts of several topics, in one batch.
-- params: ["[[1],[4],[5]]"]
select __posts_result__.*
from (select ids.ordinality - 1 as idx, (ids.value->>0)::"int4" as "id0" from json_array_elements($1::json) with ordinality as ids) as __posts_identifiers__,
lateral (
  select __posts__."id"::text as "0", __posts__."body" as "1", __posts_identifiers__.idx as "2"
  from "app_public"."posts" as __posts__ where (__posts__."topic_id" = __posts_identifiers__."id0") order by __posts__."id" desc limit 3
) as __posts_result__;

-- name: poll
-- Version 5: { topic(id: 4) { pollResults { nodes { label votes share } } } }
-- params: ["4"]
select (select json_agg(s) from (
  select __results__."label" as "0", __results__."votes"::text as "1", __results__."share"::text as "2", (row_number() over (partition by 1))::text as "3"
  from "app_public"."topics_poll_results"(__topics__) as __results__) s) as "0"
from "app_public"."topics" as __topics__ where (__topics__."id" = $1::"int4");

-- name: my_votes
-- Version 5: { pollVotes { nodes { option { label } } } }
select __poll_votes__."option_id"::text as "0", __poll_options__."label" as "1"
from "app_public"."poll_votes" as __poll_votes__
left outer join "app_public"."poll_options" as __poll_options__ on (__poll_votes__."option_id"::"int4" = __poll_options__."id")
order by __poll_votes__."option_id" asc, __poll_votes__."user_id" asc;

-- name: unread
-- Version 5: { notifications(condition: { readAt: null }) { nodes { id payload } } }
select __notifications__."id"::text as "0", __notifications__."payload"::text as "1"
from "app_public"."notifications" as __notifications__ where (__notifications__."read_at" is null) order by __notifications__."id" desc limit 21;

-- name: people
-- Version 5: { users(orderBy: [FULL_NAME_ASC]) { nodes { username userEmails { totalCount } blocks { totalCount } } } }
select __users__."username" as "0",
  (select (count(*))::text from "app_public"."user_emails" as __user_emails__ where (__user_emails__."user_id" = __users__."id")) as "1",
  (select (count(*))::text from "app_public"."blocks" as __blocks__ where (__blocks__."user_id" = __users__."id")) as "2"
from "app_public"."users" as __users__ order by "app_public"."users_full_name"(__users__) asc, __users__."id" asc;

-- name: post_statistics
-- Version 5, with the aggregates plugin: { posts { groupedAggregates(groupBy: [CREATED_AT_TRUNCATED_TO_DAY]) { keys distinctCount { authorId } stddevSample { id } } } }
select to_char(date_trunc('day', __posts__."created_at"), 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM'::text) as "0",
  (count(distinct __posts__."author_id"))::text as "1", (stddev_samp(__posts__."id"))::text as "2"
from "app_public"."posts" as __posts__ group by date_trunc('day', __posts__."created_at") order by date_trunc('day', __posts__."created_at") asc;

-- name: event_reminders
-- Version 5: { events { nodes { fee reminder during { start { value } } } } }
select __events__."fee"::numeric::text as "0", to_char(__events__."reminder", 'YYYY_MM_DD_HH24_MI_SS.US'::text) as "1",
  json_build_array(lower_inc(__events__."during"), to_char(lower(__events__."during"), 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM'::text))::text as "2"
from "app_public"."events" as __events__ order by __events__."id" asc;

-- name: v4_current_user
-- { currentUser { nodeId id username fullName hasPassword gravatar(size: 40) avatarUrl createdAt } }
-- params: ["40"]
select to_json(json_build_array(__local_0__."id")) as "__identifiers", to_json((__local_0__."id")) as "id", to_json((__local_0__."username")) as "username", to_json((select to_json(__local_1__) as "value"
from "app_public"."users_full_name"(__local_0__) as __local_1__

where (TRUE) and (TRUE)


)) as "@fullName", to_json((select to_json(__local_2__) as "value"
from "app_public"."users_has_password"(__local_0__) as __local_2__

where (TRUE) and (TRUE)


)) as "@hasPassword", to_json((select to_json(__local_3__) as "value"
from "app_public"."users_gravatar"(__local_0__, "size" := $1) as __local_3__

where (TRUE) and (TRUE)


)) as "@gravatar", to_json((__local_0__."avatar_url")) as "avatarUrl", to_json((__local_0__."created_at")) as "createdAt"
from "app_public"."current_user"() as __local_0__

where (not (__local_0__ is null)) and (TRUE) and (TRUE);

-- name: v4_user
-- { userByUsername(username: "ALICE") { id isAdmin userEmailsByUserId { totalCount nodes { email isPrimary } } } }
-- params: ["ALICE"]
select to_json((__local_0__."id")) as "id", to_json((__local_0__."is_admin")) as "isAdmin", to_json((with __local_1__ as (select to_json((json_build_object('email'::text, (__local_2__."email"), 'isPrimary'::text, (__local_2__."is_primary")))) as "@nodes" from (select __local_2__.*
from "app_public"."user_emails" as __local_2__

where (__local_2__."user_id" = __local_0__."id") and (TRUE) and (TRUE)
order by __local_2__."id" ASC

) __local_2__), __local_3__ as (select json_agg(to_json(__local_1__)) as data from __local_1__) select json_build_object('data'::text, coalesce((select __local_3__.data from __local_3__), '[]'::json), 'aggregates'::text, (
  select json_build_object('totalCount'::text, count(1))
  from "app_public"."user_emails" as __local_2__
  where (__local_2__."user_id" = __local_0__."id")
)) )) as "@userEmailsByUserId"
from "app_public"."users" as __local_0__

where (__local_0__."username" = $1) and (TRUE) and (TRUE);

-- name: v4_communities
-- { allCommunities { totalCount nodes { slug name theme } } }
with __local_0__ as (select to_json((json_build_object('slug'::text, (__local_1__."slug"), 'name'::text, (__local_1__."name"), 'theme'::text, (__local_1__."theme")))) as "@nodes" from (select __local_1__.*
from "app_public"."communities" as __local_1__

where (TRUE) and (TRUE)
order by __local_1__."id" ASC

) __local_1__), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data", (
  select json_build_object('totalCount'::text, count(1))
  from "app_public"."communities" as __local_1__
  where 1 = 1
) as "aggregates";

-- name: v4_topics
-- { allTopics(first: 2, offset: 1, orderBy: ID_DESC) { totalCount pageInfo { hasNextPage hasPreviousPage startCursor endCursor } edges { cursor node { title status tags createdAt summary(length: 10) userByAuthorId { username fullName } } } } }
-- params: ["10", "1"]
with __local_0__ as (select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), '@node'::text, (json_build_object('title'::text, (__local_1__."title"), 'status'::text, (__local_1__."status"), 'tags'::text, (case
when (__local_1__."tags") is null then null
when coalesce(array_length((__local_1__."tags"), 1), 0) = 0 then '[]'::json
else (
  select json_agg(__local_2__) from unnest((__local_1__."tags")) as __local_2__
)
end
), 'createdAt'::text, (__local_1__."created_at"), '@summary'::text, (select to_json(__local_3__) as "value"
from "app_public"."topics_summary"(__local_1__, "length" := $1) as __local_3__

where (TRUE) and (TRUE)


), '@userByAuthorId'::text, (select json_build_object('username'::text, (__local_4__."username"), '@fullName'::text, (select to_json(__local_5__) as "value"
from "app_public"."users_full_name"(__local_4__) as __local_5__

where (TRUE) and (TRUE)


)) as object
from "app_public"."users" as __local_4__

where (__local_1__."author_id" = __local_4__."id") and (TRUE) and (TRUE)


)))))) as "@edges", to_json(json_build_array('id_desc', json_build_array(__local_1__."id"))) as "__cursor" from (select __local_1__.*
from "app_public"."topics" as __local_1__

where (TRUE) and (TRUE)
order by __local_1__."id" DESC
limit 2
offset 1) __local_1__), __local_6__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_6__.data from __local_6__), '[]'::json) as "data", exists(
  select 1
from "app_public"."topics" as __local_1__
where (TRUE)
  and (json_build_array('id_desc', json_build_array(__local_1__."id")))::text not in (select __cursor::text from __local_0__)
  offset $2
) as "hasNextPage", TRUE as "hasPreviousPage", (
  select json_build_object('totalCount'::text, count(1))
  from "app_public"."topics" as __local_1__
  where 1 = 1
) as "aggregates";

-- name: v4_last_posts
-- { allPosts(last: 2) { pageInfo { hasPreviousPage } nodes { id body reactionCounts postByParentId { body } } } }
with __local_0__ as (select to_json((json_build_object('id'::text, ((__local_1__."id"))::text, 'body'::text, (__local_1__."body"), '@reactionCounts'::text, (select to_json(__local_2__) as "value"
from "app_public"."posts_reaction_counts"(__local_1__) as __local_2__

where (TRUE) and (TRUE)


), '@postByParentId'::text, (select json_build_object('body'::text, (__local_3__."body")) as object
from "app_public"."posts" as __local_3__

where (__local_1__."parent_id" = __local_3__."id") and (TRUE) and (TRUE)


)))) as "@nodes", to_json(json_build_array('primary_key_asc', json_build_array(__local_1__."id"))) as "__cursor" from (with __local_4__ as (
  select __local_1__.*
from "app_public"."posts" as __local_1__

where (TRUE) and (TRUE)
order by __local_1__."id" DESC
limit 2

)
select *
from __local_4__
order by (row_number() over (partition by 1)) desc) __local_1__), __local_5__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_5__.data from __local_5__), '[]'::json) as "data", exists(
  select 1
from "app_public"."posts" as __local_1__
where (TRUE)
  and (json_build_array('primary_key_asc', json_build_array(__local_1__."id")))::text not in (select __cursor::text from __local_0__)
  
) as "hasPreviousPage";

-- name: v4_posts_after
-- query($after: Cursor) { allPosts(first: 2, after: $after) { pageInfo { hasNextPage hasPreviousPage endCursor } nodes { id body } } }
-- params: ["primary_key_asc", "1"]
with __local_0__ as (select to_json((json_build_object('id'::text, ((__local_1__."id"))::text, 'body'::text, (__local_1__."body")))) as "@nodes", to_json(json_build_array('primary_key_asc', json_build_array(__local_1__."id"))) as "__cursor" from (select __local_1__.*
from "app_public"."posts" as __local_1__

where ((((('primary_key_asc') = ($1)) AND ((  (__local_1__."id" > $2)
OR  (    __local_1__."id" = $2  AND    false  )))))) and (TRUE)
order by __local_1__."id" ASC
limit 2
) __local_1__), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data", exists(
  select 1
from "app_public"."posts" as __local_1__
where ((((('primary_key_asc') = ($1)) AND ((  (__local_1__."id" > $2)
OR  (    __local_1__."id" = $2  AND    false  ))))))
  and (json_build_array('primary_key_asc', json_build_array(__local_1__."id")))::text not in (select __cursor::text from __local_0__)
  
) as "hasNextPage", exists(
  select 1
from "app_public"."posts" as __local_1__
  where 1 = 1
  and not ((((('primary_key_asc') = ($1)) AND ((  (__local_1__."id" > $2)
OR  (    __local_1__."id" = $2  AND    false  ))))))
) as "hasPreviousPage";

-- name: v4_forums
-- { allForums { nodes { name communityByCommunityId { name } topicsByForumId(first: 2) { totalCount pageInfo { hasNextPage } nodes { title latestPost { body userByAuthorId { fullName } } postsByTopicId(last: 2) { nodes { body reactionsByPostId { nodes { emoji } } } } } } } } }
with __local_0__ as (select to_json((json_build_object('name'::text, (__local_1__."name"), '@communityByCommunityId'::text, (select json_build_object('name'::text, (__local_2__."name")) as object
from "app_public"."communities" as __local_2__

where (__local_1__."community_id" = __local_2__."id") and (TRUE) and (TRUE)


), '@topicsByForumId'::text, (with __local_3__ as (select to_json((json_build_object('title'::text, (__local_4__."title"), '@latestPost'::text, (select (case when (__local_5__ is null) then null else json_build_object('body'::text, (__local_5__."body"), '@userByAuthorId'::text, (select json_build_object('@fullName'::text, (select to_json(__local_6__) as "value"
from "app_public"."users_full_name"(__local_7__) as __local_6__

where (TRUE) and (TRUE)


)) as object
from "app_public"."users" as __local_7__

where (__local_5__."author_id" = __local_7__."id") and (TRUE) and (TRUE)


)) end) as object
from "app_public"."topics_latest_post"(__local_4__) as __local_5__

where (not (__local_5__ is null)) and (TRUE) and (TRUE)


), '@postsByTopicId'::text, (with __local_8__ as (select to_json((json_build_object('body'::text, (__local_9__."body"), '@reactionsByPostId'::text, (with __local_10__ as (select to_json((json_build_object('emoji'::text, (__local_11__."emoji")))) as "@nodes" from (select __local_11__.*
from "app_public"."reactions" as __local_11__

where (__local_11__."post_id" = __local_9__."id") and (TRUE) and (TRUE)
order by __local_11__."post_id" ASC,__local_11__."user_id" ASC,__local_11__."emoji" ASC

) __local_11__), __local_12__ as (select json_agg(to_json(__local_10__)) as data from __local_10__) select json_build_object('data'::text, coalesce((select __local_12__.data from __local_12__), '[]'::json)) )))) as "@nodes" from (with __local_13__ as (
  select __local_9__.*
from "app_public"."posts" as __local_9__

where (__local_9__."topic_id" = __local_4__."id") and (TRUE) and (TRUE)
order by __local_9__."id" DESC
limit 2

)
select *
from __local_13__
order by (row_number() over (partition by 1)) desc) __local_9__), __local_14__ as (select json_agg(to_json(__local_8__)) as data from __local_8__) select json_build_object('data'::text, coalesce((select __local_14__.data from __local_14__), '[]'::json)) )))) as "@nodes", to_json(json_build_array('primary_key_asc', json_build_array(__local_4__."id"))) as "__cursor" from (select __local_4__.*
from "app_public"."topics" as __local_4__

where (__local_4__."forum_id" = __local_1__."id") and (TRUE) and (TRUE)
order by __local_4__."id" ASC
limit 2
) __local_4__), __local_15__ as (select json_agg(to_json(__local_3__)) as data from __local_3__) select json_build_object('data'::text, coalesce((select __local_15__.data from __local_15__), '[]'::json), 'hasNextPage'::text, exists(
  select 1
from "app_public"."topics" as __local_4__
where (__local_4__."forum_id" = __local_1__."id") and (TRUE)
  and (json_build_array('primary_key_asc', json_build_array(__local_4__."id")))::text not in (select __cursor::text from __local_3__)
  
), 'aggregates'::text, (
  select json_build_object('totalCount'::text, count(1))
  from "app_public"."topics" as __local_4__
  where (__local_4__."forum_id" = __local_1__."id")
)) )))) as "@nodes" from (select __local_1__.*
from "app_public"."forums" as __local_1__

where (TRUE) and (TRUE)
order by __local_1__."id" ASC

) __local_1__), __local_16__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_16__.data from __local_16__), '[]'::json) as "data";

-- name: v4_search
-- { searchTopics(search: "tomato", first: 2) { totalCount pageInfo { hasNextPage } edges { cursor node { title summary } } } }
-- params: ["tomato"]
with __local_0__ as (select to_json((json_build_object('__identifiers'::text, json_build_array(__local_1__."id"), '@node'::text, (json_build_object('title'::text, (__local_1__."title"), '@summary'::text, (select to_json(__local_2__) as "value"
from "app_public"."topics_summary"(__local_1__) as __local_2__

where (TRUE) and (TRUE)


)))))) as "@edges", to_json(json_build_array('natural', (row_number() over (partition by 1)))) as "__cursor"
from "app_public"."search_topics"($1) as __local_1__

where (TRUE) and (TRUE)

limit 2
), __local_3__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_3__.data from __local_3__), '[]'::json) as "data", exists(
  select 1
from "app_public"."search_topics"($1) as __local_1__
where (TRUE)
  offset 2
) as "hasNextPage", (
  select json_build_object('totalCount'::text, count(1))
  from "app_public"."search_topics"($1) as __local_1__
  where 1 = 1
) as "aggregates";

-- name: v4_thread
-- { thread(rootId: "1") { nodes { id parentId body userByAuthorId { username } } } }
-- params: ["1"]
with __local_0__ as (select to_json((json_build_object('id'::text, ((__local_1__."id"))::text, 'parentId'::text, ((__local_1__."parent_id"))::text, 'body'::text, (__local_1__."body"), '@userByAuthorId'::text, (select json_build_object('username'::text, (__local_2__."username")) as object
from "app_public"."users" as __local_2__

where (__local_1__."author_id" = __local_2__."id") and (TRUE) and (TRUE)


)))) as "@nodes"
from "app_public"."thread"($1) as __local_1__

where (TRUE) and (TRUE)


), __local_3__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_3__.data from __local_3__), '[]'::json) as "data";

-- name: v4_membership
-- { communityById(id: 2) { name membershipsByCommunityId { nodes { permissions userByUserId { username } } } } }
-- params: ["2"]
select to_json((__local_0__."name")) as "name", to_json((with __local_1__ as (select to_json((json_build_object('permissions'::text, (__local_2__."permissions"), '@userByUserId'::text, (select json_build_object('username'::text, (__local_3__."username")) as object
from "app_public"."users" as __local_3__

where (__local_2__."user_id" = __local_3__."id") and (TRUE) and (TRUE)


)))) as "@nodes" from (select __local_2__.*
from "app_public"."memberships" as __local_2__

where (__local_2__."community_id" = __local_0__."id") and (TRUE) and (TRUE)
order by __local_2__."community_id" ASC,__local_2__."user_id" ASC

) __local_2__), __local_4__ as (select json_agg(to_json(__local_1__)) as data from __local_1__) select json_build_object('data'::text, coalesce((select __local_4__.data from __local_4__), '[]'::json)) )) as "@membershipsByCommunityId"
from "app_public"."communities" as __local_0__

where (__local_0__."id" = $1) and (TRUE) and (TRUE);

-- name: v4_events
-- { allEvents { nodes { title fee reminder { days hours minutes } venue { street city } during { start { value inclusive } end { value inclusive } } } } }
with __local_0__ as (select to_json((json_build_object('title'::text, (__local_1__."title"), 'fee'::text, ((__local_1__."fee"))::numeric::text, 'reminder'::text, ((__local_1__."reminder"))::text, 'venue'::text, (case when ((__local_1__."venue") is not distinct from null) then null else json_build_object('street'::text, ((__local_1__."venue")."street"), 'city'::text, ((__local_1__."venue")."city")) end), 'during'::text, case
when ((__local_1__."during")) is null then null
else json_build_object(
  'start',
  case when lower((__local_1__."during")) is null then null
  else json_build_object('value', lower((__local_1__."during")), 'inclusive', lower_inc((__local_1__."during")))
  end,
  'end',
  case when upper((__local_1__."during")) is null then null
  else json_build_object('value', upper((__local_1__."during")), 'inclusive', upper_inc((__local_1__."during")))
  end
)
end))) as "@nodes" from (select __local_1__.*
from "app_public"."events" as __local_1__

where (TRUE) and (TRUE)
order by __local_1__."id" ASC

) __local_1__), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: v4_poll
-- { topicById(id: 4) { pollResults { totalCount nodes { label votes share } } } }
-- params: ["4"]
select to_json((with __local_0__ as (select to_json((json_build_object('label'::text, (__local_1__."label"), 'votes'::text, (__local_1__."votes"), 'share'::text, ((__local_1__."share"))::text))) as "@nodes"
from "app_public"."topics_poll_results"(__local_2__) as __local_1__

where (TRUE) and (TRUE)


), __local_3__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select json_build_object('data'::text, coalesce((select __local_3__.data from __local_3__), '[]'::json), 'aggregates'::text, (
  select json_build_object('totalCount'::text, count(1))
  from "app_public"."topics_poll_results"(__local_2__) as __local_1__
  where 1 = 1
)) )) as "@pollResults"
from "app_public"."topics" as __local_2__

where (__local_2__."id" = $1) and (TRUE) and (TRUE);

-- name: v4_tags
-- { popularTags { nodes { tag uses } } }
with __local_0__ as (select to_json(__local_1__) as "value", to_json((json_build_object('@tag'::text, (__local_1__."tag"), '@uses'::text, (__local_1__."uses")))) as "@nodes" from (select __local_1__.*
from "app_public"."popular_tags"() as __local_1__

where (TRUE) and (TRUE)


) __local_1__), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: v4_ids
-- { currentUserCommunityIds(required: 2) { totalCount nodes } currentUserId }
-- params: ["2"]
with __local_0__ as (select to_json(__local_1__) as "value", to_json((to_json(__local_1__))) as "@nodes"
from "app_public"."current_user_community_ids"("required" := $1) as __local_1__

where (TRUE) and (TRUE)


), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data", (
  select json_build_object('totalCount'::text, count(1))
  from "app_public"."current_user_community_ids"("required" := $1) as __local_1__
  where 1 = 1
) as "aggregates";

-- name: v4_ids_2
-- { currentUserCommunityIds(required: 2) { totalCount nodes } currentUserId }
select to_json(__local_0__) as "value"
from "app_public"."current_user_id"() as __local_0__

where (TRUE) and (TRUE);

-- name: v4_notifications
-- { allNotifications(orderBy: ID_DESC) { nodes { id payload readAt } } }
with __local_0__ as (select to_json((json_build_object('id'::text, (__local_1__."id"), 'payload'::text, (__local_1__."payload"), 'readAt'::text, (__local_1__."read_at")))) as "@nodes" from (select __local_1__.*
from "app_public"."notifications" as __local_1__

where (TRUE) and (TRUE)
order by __local_1__."id" DESC

) __local_1__), __local_2__ as (select json_agg(to_json(__local_0__)) as data from __local_0__) select coalesce((select __local_2__.data from __local_2__), '[]'::json) as "data";

-- name: v5_current_user
-- { currentUser { nodeId id username fullName hasPassword gravatar(size: 40) avatarUrl createdAt } }
-- params: ["40"]
select
__current_user__."id"::text as "0",
__current_user__."username" as "1",
"app_public"."users_full_name"(__current_user__) as "2",
("app_public"."users_has_password"(__current_user__))::text as "3",
"app_public"."users_gravatar"(__current_user__,
$1::"int4") as "4",
__current_user__."avatar_url" as "5",
to_char(__current_user__."created_at", 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM'::text) as "6"
from "app_public"."current_user"() as __current_user__;

-- name: v5_user
-- { userByUsername(username: "ALICE") { id isAdmin userEmailsByUserId { totalCount nodes { email isPrimary } } } }
-- params: ["ALICE"]
select
__users__."id"::text as "0",
__users__."is_admin"::text as "1",
array(select array[
__user_emails__."email",
__user_emails__."is_primary"::text
]::text[]
from "app_public"."user_emails" as __user_emails__
where (__user_emails__."user_id" = __users__."id")
order by __user_emails__."id" asc)::text as "2",
array(select array[
(count(*))::text
]::text[]
from "app_public"."user_emails" as __user_emails__
where (__user_emails__."user_id" = __users__."id"))::text as "3"
from "app_public"."users" as __users__
where (__users__."username" = $1::"citext");

-- name: v5_communities
-- { allCommunities { totalCount nodes { slug name theme } } }
select
__communities__."slug" as "0",
__communities__."name" as "1",
__communities__."theme"::text as "2"
from "app_public"."communities" as __communities__
order by __communities__."id" asc;

-- name: v5_communities_2
-- { allCommunities { totalCount nodes { slug name theme } } }
select
(count(*))::text as "0"
from "app_public"."communities" as __communities__;

-- name: v5_topics
-- { allTopics(first: 2, offset: 1, orderBy: ID_DESC) { totalCount pageInfo { hasNextPage hasPreviousPage startCursor endCursor } edges { cursor node { title status tags createdAt summary(length: 10) userByAuthorId { username fullName } } } } }
-- params: ["10"]
select
__topics__."title" as "0",
__topics__."status"::text as "1",
__topics__."tags"::text as "2",
to_char(__topics__."created_at", 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM'::text) as "3",
"app_public"."topics_summary"(__topics__,
$1::"int4") as "4",
__users__."username" as "5",
"app_public"."users_full_name"(__users__) as "6",
__topics__."id"::text as "7"
from "app_public"."topics" as __topics__
left outer join "app_public"."users" as __users__
on (
/* WHERE becoming ON */ (__users__."id" = __topics__."author_id"))
order by __topics__."id" desc
limit 3
offset 1;

-- name: v5_topics_2
-- { allTopics(first: 2, offset: 1, orderBy: ID_DESC) { totalCount pageInfo { hasNextPage hasPreviousPage startCursor endCursor } edges { cursor node { title status tags createdAt summary(length: 10) userByAuthorId { username fullName } } } } }
select
(count(*))::text as "0"
from "app_public"."topics" as __topics__;

-- name: v5_last_posts
-- { allPosts(last: 2) { pageInfo { hasPreviousPage } nodes { id body reactionCounts postByParentId { body } } } }
select
__posts__."id"::text as "0",
__posts__."body" as "1",
("app_public"."posts_reaction_counts"(__posts__))::text as "2",
__posts_2."body" as "3"
from "app_public"."posts" as __posts__
left outer join "app_public"."posts" as __posts_2
on (
/* WHERE becoming ON */ (__posts_2."id" = __posts__."parent_id"))
order by __posts__."id" desc
limit 3;

-- name: v5_posts_after
-- query($after: Cursor) { allPosts(first: 2, after: $after) { pageInfo { hasNextPage hasPreviousPage endCursor } nodes { id body } } }
-- params: ["1"]
select
__posts__."id"::text as "0",
__posts__."body" as "1"
from "app_public"."posts" as __posts__
where (__posts__."id" > $1::"int8")
order by __posts__."id" asc
limit 3;

-- name: v5_forums
-- { allForums { nodes { name communityByCommunityId { name } topicsByForumId(first: 2) { totalCount pageInfo { hasNextPage } nodes { title latestPost { body userByAuthorId { fullName } } postsByTopicId(last: 2) { nodes { body reactionsByPostId { nodes { emoji } } } } } } } } }
select
__forums__."name" as "0",
__communities__."name" as "1",
array(select array[
__topics__."title",
__topics_latest_post__."body",
"app_public"."users_full_name"(__users__),
__users__."id"::text,
array(select array[
__posts__."body",
array(select array[
__reactions__."emoji"
]::text[]
from "app_public"."reactions" as __reactions__
where (__reactions__."post_id" = __posts__."id")
order by __reactions__."post_id" asc, __reactions__."user_id" asc, __reactions__."emoji" asc)::text
]::text[]
from "app_public"."posts" as __posts__
where (__posts__."topic_id" = __topics__."id")
order by __posts__."id" desc
limit 2)::text
]::text[]
from "app_public"."topics" as __topics__
left outer join "app_public"."topics_latest_post"(__topics__) as __topics_latest_post__
on TRUE
left outer join "app_public"."users" as __users__
on (
/* WHERE becoming ON */ (__users__."id" = __topics_latest_post__."author_id"))
where (__topics__."forum_id" = __forums__."id")
order by __topics__."id" asc
limit 3)::text as "2",
array(select array[
(count(*))::text
]::text[]
from "app_public"."topics" as __topics__
where (__topics__."forum_id" = __forums__."id"))::text as "3"
from "app_public"."forums" as __forums__
left outer join "app_public"."communities" as __communities__
on (
/* WHERE becoming ON */ (__communities__."id" = __forums__."community_id"))
order by __forums__."id" asc;

-- name: v5_search
-- { searchTopics(search: "tomato", first: 2) { totalCount pageInfo { hasNextPage } edges { cursor node { title summary } } } }
-- params: ["tomato"]
select
__search_topics__."title" as "0",
"app_public"."topics_summary"(__search_topics__) as "1",
(row_number() over (partition by 1))::text as "2"
from "app_public"."search_topics"($1::"text") as __search_topics__
limit 3;

-- name: v5_search_2
-- { searchTopics(search: "tomato", first: 2) { totalCount pageInfo { hasNextPage } edges { cursor node { title summary } } } }
-- params: ["tomato"]
select
(count(*))::text as "0"
from "app_public"."search_topics"($1::"text") as __search_topics__;

-- name: v5_thread
-- { thread(rootId: "1") { nodes { id parentId body userByAuthorId { username } } } }
-- params: ["1"]
select
__thread__."id"::text as "0",
__thread__."parent_id"::text as "1",
__thread__."body" as "2",
__thread__."author_id"::text as "3"
from "app_public"."thread"($1::"int8") as __thread__;

-- name: v5_thread_2
-- { thread(rootId: "1") { nodes { id parentId body userByAuthorId { username } } } }
-- params: ["[[2],[1],[3]]"]
-- order: any
select __users_result__.*
from (select ids.ordinality - 1 as idx, (ids.value->>0)::"int4" as "id0" from json_array_elements($1::json) with ordinality as ids) as __users_identifiers__,
lateral (select
__users__."username" as "0",
__users_identifiers__.idx as "1"
from "app_public"."users" as __users__
where (__users__."id" = __users_identifiers__."id0")) as __users_result__;

-- name: v5_membership
-- { communityById(id: 2) { name membershipsByCommunityId { nodes { permissions userByUserId { username } } } } }
-- params: ["2"]
select
__communities__."name" as "0",
array(select array[
__memberships__."permissions"::text,
__users__."username"
]::text[]
from "app_public"."memberships" as __memberships__
left outer join "app_public"."users" as __users__
on (
/* WHERE becoming ON */ (__users__."id" = __memberships__."user_id"))
where (__memberships__."community_id" = __communities__."id")
order by __memberships__."community_id" asc, __memberships__."user_id" asc)::text as "1"
from "app_public"."communities" as __communities__
where (__communities__."id" = $1::"int4");

-- name: v5_events
-- { allEvents { nodes { title fee reminder { days hours minutes } venue { street city } during { start { value inclusive } end { value inclusive } } } } }
select
__events__."title" as "0",
__events__."fee"::numeric::text as "1",
to_char(__events__."reminder", 'YYYY_MM_DD_HH24_MI_SS.US'::text) as "2",
json_build_array(lower_inc(__events__."during"),
to_char(lower(__events__."during"), 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM'::text),
to_char(upper(__events__."during"), 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM'::text),
upper_inc(__events__."during"))::text as "3",
__frmcdc_address__."street" as "4",
__frmcdc_address__."city" as "5",
(not (__frmcdc_address__ is null))::text as "6"
from "app_public"."events" as __events__
left outer join lateral (select (__events__."venue").*) as __frmcdc_address__
on TRUE
order by __events__."id" asc;

-- name: v5_poll
-- { topicById(id: 4) { pollResults { totalCount nodes { label votes share } } } }
-- params: ["4"]
select
__topics__."id"::text as "0",
array(select array[
__topics_poll_results__."label",
__topics_poll_results__."votes"::text,
__topics_poll_results__."share"::text,
(not (__topics_poll_results__ is null))::text
]::text[]
from "app_public"."topics_poll_results"(__topics__) as __topics_poll_results__)::text as "1",
array(select array[
(count(*))::text
]::text[]
from "app_public"."topics_poll_results"(__topics__) as __topics_poll_results__)::text as "2"
from "app_public"."topics" as __topics__
where (__topics__."id" = $1::"int4");

-- name: v5_tags
-- { popularTags { nodes { tag uses } } }
select
__popular_tags__."tag" as "0",
__popular_tags__."uses"::text as "1",
(not (__popular_tags__ is null))::text as "2"
from "app_public"."popular_tags"() as __popular_tags__;

-- name: v5_ids
-- { currentUserCommunityIds(required: 2) { totalCount nodes } currentUserId }
-- params: ["2"]
select
__current_user_community_ids__.v::text as "0"
from "app_public"."current_user_community_ids"($1::"int4") as __current_user_community_ids__(v);

-- name: v5_ids_2
-- { currentUserCommunityIds(required: 2) { totalCount nodes } currentUserId }
select
__current_user_id__.v::text as "0"
from "app_public"."current_user_id"() as __current_user_id__(v);

-- name: v5_ids_3
-- { currentUserCommunityIds(required: 2) { totalCount nodes } currentUserId }
-- params: ["2"]
select
(count(*))::text as "0"
from "app_public"."current_user_community_ids"($1::"int4") as __current_user_community_ids__(v);

-- name: v5_notifications
-- { allNotifications(orderBy: ID_DESC) { nodes { id payload readAt } } }
select
__notifications__."id"::text as "0",
__notifications__."payload"::text as "1",
to_char(__notifications__."read_at", 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM'::text) as "2"
from "app_public"."notifications" as __notifications__
order by __notifications__."id" desc;
