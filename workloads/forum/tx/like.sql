-- A member likes one of a topic's last posts.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set user :group * 25 + random(0, 24)
\set topic (:group * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
\set back random(0, 2)
BEGIN;
UPDATE topics SET like_count = like_count + 1 WHERE id = :topic;
INSERT INTO post_actions SELECT id, :user, 'like' FROM posts WHERE topic_id = :topic ORDER BY post_number DESC LIMIT 1 OFFSET :back ON CONFLICT DO NOTHING;
UPDATE user_stats SET likes_received = likes_received + 1 WHERE user_id = (SELECT last_post_user_id FROM topics WHERE id = :topic);
COMMIT;
