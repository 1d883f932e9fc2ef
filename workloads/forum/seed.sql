-- schema.sql says how things are numbered. A category has 10 topics and up to :topics more, and one topic in 20 is long.
INSERT INTO sites SELECT g, 'Forum ' || g FROM generate_series(0, :users / 25 - 1) g WHERE site_of(g) = g;
INSERT INTO users SELECT u, site_of(u / 25), 'member' || u, u = site_of(u / 25) * 25, u % 50 = 1, 1 + draw(u, 1, 3) FROM generate_series(0, :users - 1) u;
INSERT INTO user_stats SELECT id, draw(id, 2, 300), draw(id, 3, 900) FROM users;
INSERT INTO groups SELECT g, site_of(g), 'group-' || g FROM generate_series(0, :users / 25 - 1) g;
INSERT INTO group_users SELECT id / 25, id FROM users;
INSERT INTO group_users SELECT group_near(id / 25, id, 4), id FROM users WHERE id % 3 = 0 ON CONFLICT DO NOTHING;
INSERT INTO categories SELECT c, site_of(c / 2), 'Category ' || c, c, c % 2 = 1 FROM generate_series(0, :users / 25 * 2 - 1) c;
INSERT INTO category_groups SELECT 2 * id + 1, id FROM groups;
INSERT INTO category_users SELECT id, 2 * group_near(id / 25, id, 5), true FROM users WHERE id % 8 = 0;
INSERT INTO tags SELECT s.id * 10 + t, s.id, 'tag-' || t FROM sites s, generate_series(0, 9) t;

INSERT INTO topics (id, site_id, category_id, title, user_id, last_post_user_id, highest_post_number, like_count, views, bumped_at, deleted_at)
SELECT n, site_id, c, phrase(n), c / 2 * 25 + draw(n, 6, 25), c / 2 * 25 + draw(n, 7, 25), 1 + draw(n, 8, CASE WHEN draw(n, 9, 20) = 0 THEN 60 ELSE 7 END),
       draw(n, 10, 30), draw(n, 11, 2000), now() - (k * 7200 + draw(n, 12, 7200)) * interval '1 second', CASE WHEN k > 9 AND draw(n, 13, 40) = 0 THEN now() END
FROM (SELECT id AS c, site_id, k, id * 1000::bigint + k AS n FROM categories, generate_series(0, 9 + draw(id, 14, :topics)) k) t;
INSERT INTO topics (id, site_id, archetype, title, user_id, last_post_user_id, highest_post_number, bumped_at)
SELECT -1 - id, site_id, 'private_message', phrase(id), id, id, 1 + draw(id, 15, 4), now() - draw(id, 16, 500000) * interval '1 second' FROM users;
INSERT INTO topic_allowed_users SELECT -1 - id, id FROM users;
INSERT INTO topic_allowed_users SELECT -1 - id, group_near(id / 25, id, 17) * 25 + draw(id, 18, 25) FROM users ON CONFLICT DO NOTHING;
INSERT INTO topic_allowed_groups SELECT -1 - id, id / 25 FROM users WHERE id % 10 = 0;
INSERT INTO topic_tags SELECT id, site_id * 10 + least(draw(id, 19 + j, 10), draw(id, 29 + j, 10))
FROM topics, generate_series(1, 2) j WHERE id >= 0 AND draw(id, 40 + j, 2) = 0 ON CONFLICT DO NOTHING;

INSERT INTO posts (topic_id, post_number, user_id, whisper, cooked, created_at)
SELECT id, j, user_id / 25 * 25 + draw(abs(id) + j, 43, 25), j % 15 = 0, '<p>' || phrase(abs(id) + j) || '? ' || phrase(abs(id) + 7 * j) || '.</p>',
       bumped_at - (highest_post_number - j) * interval '5 minutes'
FROM topics, generate_series(1, highest_post_number) j;
INSERT INTO post_actions SELECT id, user_id / 25 * 25 + draw(id, 44 + j, 25), 'like' FROM posts, generate_series(1, 3) j WHERE draw(id, 50, 6) = 0 ON CONFLICT DO NOTHING;

INSERT INTO topic_users
SELECT id, (group_near(id / 25, id, 51 + j) * 2 * (j % 2) + id / 25 * 2 * (1 - j % 2)) * 1000::bigint + draw(id, 71 + j, 10), 1 + draw(id, j, 4), 1 + draw(id, 91 + j, 3)
FROM users, generate_series(1, 12) j ON CONFLICT DO NOTHING;
INSERT INTO notifications (user_id, topic_id, kind, read, created_at)
SELECT user_id, topic_id, 'replied', last_read_post_number > 1, now() - last_read_post_number * interval '1 hour' FROM topic_users WHERE notification_level = 3;
