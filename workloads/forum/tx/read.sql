-- A member reads a topic to its end.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set user :group * 25 + random(0, 24)
\set topic (:group * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
INSERT INTO topic_users (user_id, topic_id, last_read_post_number) SELECT :user, id, highest_post_number FROM topics WHERE id = :topic
ON CONFLICT (user_id, topic_id) DO UPDATE SET last_read_post_number = excluded.last_read_post_number;
