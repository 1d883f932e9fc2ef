\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
\set issue :project * 1000 + random_zipfian(0, 7, 1.1)
\set user :team * 10 + random(0, 9)
INSERT INTO watchers (issue_id, user_id) VALUES (id_of('issue', :issue), id_of('user', :user)) ON CONFLICT DO NOTHING;
