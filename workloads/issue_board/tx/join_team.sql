-- Someone swaps the teams that they help in for another, and its confidential issues with them.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set user :team * 10 + random(0, 9)
\set salt random(0, 1000000000)
BEGIN;
DELETE FROM team_members WHERE user_id = id_of('user', :user) AND NOT is_home;
INSERT INTO team_members VALUES (id_of('team', org_of(:team) + draw(:salt, 1, teams_beside(:team))), id_of('user', :user)) ON CONFLICT DO NOTHING;
COMMIT;
