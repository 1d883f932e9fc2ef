-- A member adds to a private message.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set user :group * 25 + random(0, 24)
\set salt random(0, 1000000000)
WITH bumped AS (
  UPDATE topics SET highest_post_number = highest_post_number + 1, last_post_user_id = :user, bumped_at = now() WHERE id = -1 - :user RETURNING id, highest_post_number)
INSERT INTO posts (topic_id, post_number, user_id, cooked) SELECT id, highest_post_number, :user, '<p>' || phrase(:salt) || '.</p>' FROM bumped;
