\set form random(0, :users / 50 - 1)
\set course :form * 10 + random_zipfian(0, 5, 1.1)
\set thread :course * 100
UPDATE posts SET hidden = NOT hidden WHERE id = (SELECT id FROM posts WHERE thread_id = :thread ORDER BY created_at DESC LIMIT 1);
