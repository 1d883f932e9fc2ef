-- A member starts a topic.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set user :group * 25 + random(0, 24)
\set salt random(0, 1000000000)
WITH begun AS (
  INSERT INTO topics (id, site_id, category_id, title, user_id, last_post_user_id)
  VALUES (nextval('arrivals'), site_of(:group), :group * 2 + :salt % 2, phrase(:salt), :user, :user) RETURNING id)
INSERT INTO posts (topic_id, post_number, user_id, cooked) SELECT id, 1, :user, '<p>' || phrase(:salt + 1) || '?</p>' FROM begun;
