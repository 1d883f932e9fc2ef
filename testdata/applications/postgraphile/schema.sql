-- Commons: communities with forums, threaded replies, polls and events.
create extension citext;
create extension pgcrypto;
create extension hstore;
create role commons_visitor;
create schema app_public;
create schema app_hidden;
create schema app_private;
grant usage on schema public, app_public, app_hidden to commons_visitor;
alter default privileges revoke execute on functions from public;
alter default privileges in schema public, app_public, app_hidden grant execute on functions to commons_visitor;

create domain app_public.url as text check (value ~ '^https?://\S+');
create type app_public.topic_status as enum ('DRAFT', 'OPEN', 'LOCKED');
create type app_public.address as (street text, city text);
create type app_public.poll_result as (label text, votes int, share numeric);

create table app_public.users (
  id serial primary key,
  username citext not null unique check (username ~ '^[a-zA-Z][a-zA-Z0-9_]+$'),
  first_name text not null,
  last_name text,
  avatar_url app_public.url,
  is_admin boolean not null default false,
  created_at timestamptz not null default now()
);
create table app_private.sessions (uuid uuid primary key default gen_random_uuid(), user_id int not null references app_public.users on delete cascade, last_active timestamptz not null default now());
create table app_private.user_secrets (user_id int primary key references app_public.users on delete cascade, password_hash text);
create table app_public.user_emails (id serial primary key, user_id int not null references app_public.users on delete cascade, email citext not null, is_primary boolean not null default false);
create table app_public.communities (id serial primary key, slug citext not null unique, name text not null, is_public boolean not null default false, theme hstore);
create table app_public.memberships (community_id int references app_public.communities on delete cascade, user_id int references app_public.users on delete cascade, permissions int not null default 1, primary key (community_id, user_id));
comment on column app_public.memberships.permissions is 'Bits: 1 reads, 2 posts, 4 moderates.';
create table app_public.blocks (user_id int references app_public.users, blocked_id int references app_public.users, primary key (user_id, blocked_id));
create table app_public.forums (id serial primary key, community_id int not null references app_public.communities on delete cascade, name text not null, staff_only boolean not null default false);
create table app_public.topics (
  id serial primary key,
  forum_id int not null references app_public.forums on delete cascade,
  author_id int not null references app_public.users,
  title text not null,
  body text not null default '',
  status app_public.topic_status not null default 'OPEN',
  tags citext[] not null default '{}',
  created_at timestamptz not null default now()
);
create table app_public.posts (
  id bigserial primary key,
  topic_id int not null references app_public.topics on delete cascade,
  parent_id bigint references app_public.posts on delete cascade,
  author_id int not null references app_public.users,
  body text not null,
  created_at timestamptz not null default now()
);
create table app_public.reactions (post_id bigint references app_public.posts on delete cascade, user_id int references app_public.users, emoji text, primary key (post_id, user_id, emoji));
create table app_public.poll_options (id serial primary key, topic_id int not null references app_public.topics on delete cascade, label text not null);
create table app_public.poll_votes (option_id int references app_public.poll_options on delete cascade, user_id int references app_public.users, primary key (option_id, user_id));
create table app_public.events (id serial primary key, community_id int not null references app_public.communities on delete cascade, title text not null, during tstzrange not null, venue app_public.address, fee money, reminder interval);
create table app_public.notifications (id serial primary key, user_id int not null references app_public.users, payload json not null, read_at timestamptz);

create function app_public.current_session_id() returns uuid as $$
  select nullif(pg_catalog.current_setting('jwt.claims.session_id', true), '')::uuid;
$$ language sql stable;
create function app_public.current_user_id() returns int as $$
  select user_id from app_private.sessions where uuid = app_public.current_session_id();
$$ language sql stable security definer set search_path to pg_catalog, public, pg_temp;
create function app_public.current_user() returns app_public.users as $$
  select users.* from app_public.users where id = app_public.current_user_id();
$$ language sql stable;
create function app_hidden.current_user_is_admin() returns boolean as $$
  select coalesce((app_public.current_user()).is_admin, false);
$$ language sql stable;
create function app_public.current_user_community_ids(required int = 1) returns setof int as $$
  select community_id from app_public.memberships where user_id = app_public.current_user_id() and permissions & required = required;
$$ language sql stable security definer set search_path from current;
create function app_hidden.can_read_topic(topic app_public.topics) returns boolean as $$
declare
  v_forum app_public.forums;
begin
  select * into v_forum from app_public.forums where id = topic.forum_id;
  if v_forum is null then
    return false;
  elsif topic.status = 'DRAFT' then
    return topic.author_id = app_public.current_user_id();
  end if;
  return true;
end;
$$ language plpgsql stable;

alter table app_private.sessions enable row level security;
alter table app_private.user_secrets enable row level security;
alter table app_public.users enable row level security;
alter table app_public.user_emails enable row level security;
alter table app_public.communities enable row level security;
alter table app_public.memberships enable row level security;
alter table app_public.blocks enable row level security;
alter table app_public.forums enable row level security;
alter table app_public.topics enable row level security;
alter table app_public.posts enable row level security;
alter table app_public.reactions enable row level security;
alter table app_public.poll_options enable row level security;
alter table app_public.poll_votes enable row level security;
alter table app_public.events enable row level security;
alter table app_public.notifications enable row level security;
grant select on all tables in schema app_public to commons_visitor;

create policy select_all on app_public.users for select using (true);
create policy update_self on app_public.users for update using (id = app_public.current_user_id());
create policy select_own on app_public.user_emails for select using (user_id = app_public.current_user_id());
create policy select_admin on app_public.user_emails for select using (app_hidden.current_user_is_admin());
create policy select_visible on app_public.communities for select using (is_public or id in (select app_public.current_user_community_ids()));
create policy select_member on app_public.memberships for select using (community_id in (select app_public.current_user_community_ids()));
create policy manage_own on app_public.blocks for all using (user_id = app_public.current_user_id());
create policy select_visible on app_public.forums for select using (
  exists (select 1 from app_public.communities c where c.id = community_id)
  and (staff_only is false or community_id in (select app_public.current_user_community_ids(required => 4))));
create policy select_visible on app_public.topics for select using (app_hidden.can_read_topic(topics));
create policy select_visible on app_public.posts for select using (
  topic_id in (select id from app_public.topics) and author_id not in (select blocked_id from app_public.blocks));
create policy select_visible on app_public.reactions for select using (exists (select 1 from app_public.posts where posts.id = reactions.post_id));
create policy select_visible on app_public.poll_options for select using (exists (select 1 from app_public.topics where topics.id = topic_id));
create policy manage_own on app_public.poll_votes using (user_id = app_public.current_user_id());
create policy select_member on app_public.events for select using (community_id in (select app_public.current_user_community_ids()));
create policy select_own on app_public.notifications for select using (user_id = nullif(current_setting('jwt.claims.user_id', true), '')::integer);

create function app_public.users_full_name(u app_public.users) returns text as $$ select concat_ws(' ', u.first_name, u.last_name) $$ language sql stable;
create function app_public.users_has_password(u app_public.users) returns boolean as $$
  select password_hash is not null from app_private.user_secrets where user_id = u.id and u.id = app_public.current_user_id();
$$ language sql stable security definer set search_path to pg_catalog, public, pg_temp;
create function app_public.users_gravatar(u app_public.users, size int = 80) returns text as $$
  select format('https://avatars.example.com/%s?s=%s', md5(lower(trim(email))), size) from app_public.user_emails where user_id = u.id and is_primary;
$$ language sql stable security definer;
create function app_public.topics_summary(topic app_public.topics, length int = 30, omission text = '…') returns text as $$
  select case when char_length(topic.body) > length then left(regexp_replace(topic.body, '<[^>]*>', '', 'g'), length) || omission else topic.body end
$$ language sql stable;
create function app_public.topics_latest_post(topic app_public.topics) returns app_public.posts as $$
  select * from app_public.posts where topic_id = topic.id order by created_at desc, id desc limit 1
$$ language sql stable;
create function app_public.topics_poll_results(topic app_public.topics) returns setof app_public.poll_result as $$
  select o.label, count(v.*)::int, round(100.0 * count(v.*) / nullif(sum(count(v.*)) over (), 0), 1)
  from app_public.poll_options o left join app_public.poll_votes v on v.option_id = o.id where o.topic_id = topic.id group by o.id order by o.id
$$ language sql stable security definer;
create function app_public.posts_reaction_counts(post app_public.posts) returns jsonb as $$
  select coalesce(jsonb_object_agg(emoji, n), '{}') from (select emoji, count(*) n from app_public.reactions where post_id = post.id group by emoji) r
$$ language sql stable;
create function app_public.search_topics(search text) returns setof app_public.topics as $$
  select * from app_public.topics where to_tsvector('english', title || ' ' || body) @@ plainto_tsquery('english', search) or title ilike '%' || search || '%'
  order by ts_rank_cd(to_tsvector('english', title || ' ' || body), plainto_tsquery('english', search)) desc, id
$$ language sql stable;
create function app_public.thread(root_id bigint) returns setof app_public.posts as $$
  with recursive tree as (
    select p, array[p.id] as path from app_public.posts p where p.id = root_id
    union all
    select child, tree.path || child.id from app_public.posts child, tree where child.parent_id = (tree.p).id
  ) select (p).* from tree order by path
$$ language sql stable;
create function app_public.community_by_slug(slug citext) returns app_public.communities as $$
declare
  v_community app_public.communities;
begin
  select * into strict v_community from app_public.communities c where c.slug = community_by_slug.slug;
  return v_community;
exception when no_data_found then
  raise exception 'No such community: %', slug using errcode = 'NTFND';
end;
$$ language plpgsql stable strict;
comment on function app_public.community_by_slug is E'@name requireCommunity';
create function app_public.popular_tags() returns table (tag text, uses int) as $$
declare
  r record;
begin
  for r in select lower(t) as name, count(*) as n from app_public.topics, unnest(tags) t group by 1 order by 2 desc, 1 limit 5 loop
    tag := r.name;
    uses := r.n;
    return next;
  end loop;
end;
$$ language plpgsql stable;
