insert into app_public.users (id, username, first_name, last_name, is_admin) values (1, 'Alice', 'Alice', 'Ng', true), (2, 'bob', 'Bob', null, false), (3, 'Carol_9', 'Carol', 'Diaz', false);
insert into app_private.sessions (uuid, user_id) values ('22222222-0000-4000-8000-000000000001', 1), ('22222222-0000-4000-8000-000000000002', 2), ('22222222-0000-4000-8000-000000000003', 3);
insert into app_private.user_secrets values (1, crypt('hunter2', gen_salt('bf', 4))), (2, null);
insert into app_public.user_emails values (1, 1, 'Alice@example.com', true), (2, 2, 'bob@example.com', true), (3, 2, 'bob@example.org', false);
insert into app_public.communities values (1, 'Gardeners', 'Gardeners', true, 'color=>green, font=>serif'), (2, 'cyclists', 'Cyclists', false, null);
insert into app_public.memberships values (1, 1, 7), (1, 2, 3), (2, 2, 7), (2, 3, 1);
insert into app_public.forums values (1, 1, 'Vegetables', false), (2, 1, 'Moderators', true), (3, 2, 'Routes', false);
insert into app_public.topics values
  (1, 1, 1, 'Growing tomatoes', '<p>My tomatoes grow <b>slowly</b> in the shade. What helps?</p>', 'OPEN', '{Tomato,help}', '2025-04-01 10:00Z'),
  (2, 1, 2, 'Tomato sauce', 'Not ready yet', 'DRAFT', '{tomato}', '2025-04-02 10:00Z'),
  (3, 2, 1, 'Spam wave', 'Someone is selling tomatoes.', 'OPEN', '{}', '2025-04-03 10:00Z'),
  (4, 3, 3, 'Sunday ride', 'Coast or hills?', 'OPEN', '{poll,help}', '2025-04-04 10:00Z'),
  (5, 1, 3, 'Rules', 'Be kind.', 'LOCKED', '{}', '2025-03-01 10:00Z');
insert into app_public.posts values
  (1, 1, null, 2, 'More sun.', '2025-04-01 11:00Z'), (2, 1, 1, 1, 'I have none.', '2025-04-01 12:00Z'), (3, 1, 2, 3, 'Try a mirror.', '2025-04-02 13:00Z'),
  (4, 1, 1, 3, 'And water.', '2025-04-03 14:00Z'), (5, 4, null, 2, 'Hills!', '2025-04-04 11:00Z');
insert into app_public.reactions values (1, 1, '👍'), (1, 3, '👍'), (3, 2, '😂');
insert into app_public.poll_options values (1, 4, 'Coast'), (2, 4, 'Hills');
insert into app_public.poll_votes values (2, 2);
insert into app_public.events values
  (1, 1, 'Seed swap', '[2025-05-01 10:00Z,2025-05-01 12:00Z)', '("1 Mill Lane",Leeds)', 2.5, '1 day'), (2, 2, 'Night ride', '[2025-05-03 20:00Z,)', null, null, '90 minutes');
insert into app_public.notifications values (1, 1, '{"type": "reply", "post": 1}', null), (2, 2, '{"type": "reply", "post": 2}', null), (3, 2, '{"type": "welcome"}', now());
