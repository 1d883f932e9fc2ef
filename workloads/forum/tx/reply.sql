-- A member replies, which tells the topic's author.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set user :group * 25 + random(0, 24)
\set topic (:group * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
\set salt random(0, 1000000000)
BEGIN;
WITH bumped AS (
  UPDATE topics SET highest_post_number = highest_post_number + 1, last_post_user_id = :user, bumped_at = now() WHERE id = :topic RETURNING id, highest_post_number)
INSERT INTO posts (topic_id, post_number, user_id, cooked) SELECT id, highest_post_number, :user, '<p>' || phrase(:salt) || '.</p>' FROM bumped;
UPDATE user_stats SET post_count = post_count + 1 WHERE user_id = :user;
INSERT INTO notifications (user_id, topic_id, kind) SELECT user_id, id, 'replied' FROM topics WHERE id = :topic;
COMMIT;
