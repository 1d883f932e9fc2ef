-- One label replaces an issue's others.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
\set issue :project * 1000 + random_zipfian(0, 7, 1.1)
\set label random_zipfian(0, 9, 1.2)
BEGIN;
DELETE FROM issue_labels WHERE issue_id = id_of('issue', :issue) AND label_id <> id_of('label', org_of(:team) * 100 + :label);
INSERT INTO issue_labels VALUES (id_of('issue', :issue), id_of('label', org_of(:team) * 100 + :label)) ON CONFLICT DO NOTHING;
COMMIT;
