-- A moderator hides a topic's last post, or shows it again.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set topic (:group * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
UPDATE posts SET hidden = NOT hidden WHERE id = (SELECT id FROM posts WHERE topic_id = :topic ORDER BY post_number DESC LIMIT 1);
