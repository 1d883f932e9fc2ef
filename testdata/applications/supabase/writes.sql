-- name: chat
insert into messages (id, channel_id, user_id, message) values (41, 1, '00000000-0000-4000-8000-000000000002', 'Shipping "v2" today 🎉'), (42, 2, '00000000-0000-4000-8000-000000000001', null);
insert into comments (id, page_id, user_id, content) values (4, 3, '00000000-0000-4000-8000-000000000003', 'Can I help?');

-- name: edit a page
update pages set body = 'Releasing is easy: release early and often.', tags = '{tech,howto}', properties = properties || '{"priority": 5}' where id = 2;

-- name: move a page under the shared one
update pages set parent_id = 3 where id = 4;

-- name: accept an invitation
delete from invitations;
insert into members values ('11111111-0000-4000-8000-000000000002', '00000000-0000-4000-8000-000000000003', 'admin');
insert into invitations (workspace_id, email) values ('11111111-0000-4000-8000-000000000002', 'ana@example.com');

-- name: stop sharing
delete from page_shares;
update pages set is_published = (id = 5);

-- name: let moderators read messages
insert into role_permissions (role, permission) values ('moderator', 'messages.read'), ('moderator', 'workspaces.read');

-- name: enrol a second factor
insert into auth.mfa_factors (user_id, status) values ('00000000-0000-4000-8000-000000000001', 'verified'), ('00000000-0000-4000-8000-000000000002', 'verified');

-- name: sign up and upload
insert into auth.users (id, email, raw_user_meta_data) values ('00000000-0000-4000-8000-000000000004', 'martina@example.com', '{"full_name": "Martina Ruiz"}');
insert into members values ('11111111-0000-4000-8000-000000000001', '00000000-0000-4000-8000-000000000004', 'member');
insert into storage.objects (bucket_id, name, metadata) values ('attachments', '11111111-0000-4000-8000-000000000001/plans/q2.pdf', '{"size": 70000}');

-- name: bin a page and revoke its link
update pages set deleted_at = now() where id = 3;
delete from share_links;

-- name: demote a member
update members set role = 'guest' where user_id = '00000000-0000-4000-8000-000000000002' and workspace_id = '11111111-0000-4000-8000-000000000001';

-- name: close a workspace
delete from workspaces where slug = 'globex';
