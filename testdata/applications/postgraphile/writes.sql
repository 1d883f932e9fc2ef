-- name: reply and react
insert into app_public.posts values (6, 1, 3, 2, 'A mirror works.', '2025-04-05 09:00Z');
insert into app_public.reactions values (6, 1, '🎉'), (1, 2, '🎉');
insert into app_public.notifications values (4, 3, '{"type": "reply", "post": 6}', null);

-- name: publish a draft
update app_public.topics set status = 'OPEN', body = 'Simmer the tomatoes for an hour, and add basil to the tomatoes.' where id = 2;

-- name: block
insert into app_public.blocks values (1, 3);

-- name: join and vote
insert into app_public.memberships values (2, 1, 3);
insert into app_public.poll_votes values (1, 1), (1, 3);

-- name: promote a moderator
update app_public.memberships set permissions = permissions | 4 where user_id = 2;
update app_public.users set is_admin = (id = 2), last_name = 'Stone' where id in (1, 2);

-- name: go private
update app_public.communities set is_public = false, theme = theme || 'color=>brown' where id = 1;

-- name: move a reply and an event
update app_public.posts set parent_id = 4 where id = 2;
update app_public.events set venue.city = 'York', during = '[2025-05-02 10:00Z,2025-05-02 12:00Z]' where id = 1;
update app_public.notifications set read_at = now() where id = 2;

-- name: log out
delete from app_private.sessions where user_id = 2;

-- name: delete a topic
delete from app_public.topics where id = 1;

-- name: log in again
insert into app_private.sessions (uuid, user_id) values ('22222222-0000-4000-8000-000000000002', 2);
