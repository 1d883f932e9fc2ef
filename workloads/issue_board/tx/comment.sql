-- A comment notifies the issue's watchers.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
\set issue :project * 1000 + random_zipfian(0, 7, 1.1)
\set user :team * 10 + random(0, 9)
\set salt random(0, 1000000000)
BEGIN;
INSERT INTO comments (issue_id, author_id, body) VALUES (id_of('issue', :issue), id_of('user', :user), phrase(:salt) || ' should come first.');
INSERT INTO notifications (user_id, issue_id, actor_id, reason)
SELECT user_id, issue_id, id_of('user', :user), 'comment' FROM watchers WHERE issue_id = id_of('issue', :issue) AND user_id <> id_of('user', :user);
COMMIT;
