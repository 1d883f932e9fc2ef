-- Someone opens an issue, and so reads its notifications.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
\set issue :project * 1000 + random_zipfian(0, 7, 1.1)
\set user :team * 10 + random(0, 9)
BEGIN;
UPDATE watchers SET last_read_at = now() WHERE issue_id = id_of('issue', :issue) AND user_id = id_of('user', :user);
UPDATE notifications SET read_at = now() WHERE issue_id = id_of('issue', :issue) AND user_id = id_of('user', :user) AND read_at IS NULL;
COMMIT;
