insert into auth.users (id, email, raw_user_meta_data) values
  ('00000000-0000-4000-8000-000000000001', 'ana@example.com', '{"full_name": "Ana Martins"}'),
  ('00000000-0000-4000-8000-000000000002', 'ben@example.com', '{"full_name": "Ben Martin"}'),
  ('00000000-0000-4000-8000-000000000003', 'cho@example.com', '{"full_name": "Cho Min-jun"}');
insert into user_roles values ('00000000-0000-4000-8000-000000000003', 'moderator');
insert into role_permissions (role, permission) values ('support', 'workspaces.read');
insert into workspaces (id, slug, name, settings) values
  ('11111111-0000-4000-8000-000000000001', 'acme', 'Acme', '{"theme": {"color": "teal"}}'),
  ('11111111-0000-4000-8000-000000000002', 'globex', 'Globex', '{}');
insert into members values
  ('11111111-0000-4000-8000-000000000001', '00000000-0000-4000-8000-000000000001', 'owner'),
  ('11111111-0000-4000-8000-000000000001', '00000000-0000-4000-8000-000000000002', 'member'),
  ('11111111-0000-4000-8000-000000000002', '00000000-0000-4000-8000-000000000002', 'owner'),
  ('11111111-0000-4000-8000-000000000001', '00000000-0000-4000-8000-000000000003', 'guest');
insert into invitations (workspace_id, email) values ('11111111-0000-4000-8000-000000000002', 'Cho@example.com');
insert into pages (id, workspace_id, parent_id, author_id, title, body, tags, properties, is_published) values
  (1, '11111111-0000-4000-8000-000000000001', null, '00000000-0000-4000-8000-000000000001', 'Handbook', 'How we plan, build and release our products.', '{company}', '{"status": "done"}', true),
  (2, '11111111-0000-4000-8000-000000000001', 1, '00000000-0000-4000-8000-000000000001', 'Engineering', 'Engineers review every release before it ships.', '{company,tech}', '{"status": "draft", "priority": 2}', false),
  (3, '11111111-0000-4000-8000-000000000001', 2, '00000000-0000-4000-8000-000000000002', 'Release checklist', 'Run the tests, then release on a Tuesday. Never release on Fridays!', '{tech}', '{"status": "draft", "priority": 1}', false),
  (4, '11111111-0000-4000-8000-000000000001', null, '00000000-0000-4000-8000-000000000001', 'Salaries', 'Bands are reviewed each spring.', '{}', '{}', false),
  (5, '11111111-0000-4000-8000-000000000002', null, '00000000-0000-4000-8000-000000000002', 'Press releases', 'Globex released a new reactor.', '{press}', '{"status": "draft"}', false);
insert into page_shares values (2, '00000000-0000-4000-8000-000000000003');
insert into share_links values (3, encode(extensions.digest('open-sesame', 'sha256'), 'hex'));
insert into comments (id, page_id, user_id, content) values (1, 1, '00000000-0000-4000-8000-000000000002', 'Looks good'), (2, 3, '00000000-0000-4000-8000-000000000001', 'Why Tuesday?'), (3, 3, '00000000-0000-4000-8000-000000000002', 'Tradition');
insert into channels values (1, '11111111-0000-4000-8000-000000000001', 'general', null), (2, '11111111-0000-4000-8000-000000000001', 'founders', '{00000000-0000-4000-8000-000000000001}'), (3, '11111111-0000-4000-8000-000000000002', 'general', null);
insert into messages (id, channel_id, user_id, message, inserted_at)
  select n, 1 + n % 3, '00000000-0000-4000-8000-000000000001', 'Message ' || n, timestamptz '2025-03-01 09:00Z' + n * interval '5 hours' from generate_series(1, 40) n;
insert into subscriptions values ('sub_1', '11111111-0000-4000-8000-000000000001', 'active', 4900, now() + interval '20 days'), ('sub_2', '11111111-0000-4000-8000-000000000002', 'trialing', 900, now() + interval '3 days');
insert into storage.buckets values ('avatars', 'avatars', true), ('attachments', 'attachments', false);
insert into storage.objects (bucket_id, name, metadata) values
  ('avatars', 'ana.png', '{"size": 2048}'), ('avatars', 'notes.txt', '{"size": 10}'),
  ('attachments', '11111111-0000-4000-8000-000000000001/plans/q1.pdf', '{"size": 1500000}'),
  ('attachments', '11111111-0000-4000-8000-000000000002/logo.svg', '{"size": 900}'), ('attachments', 'lost/found.txt', '{"size": 1}');
