\set form random(0, :users / 50 - 1)
\set course :form * 10 + random_zipfian(0, 5, 1.1)
\set student :form * 50 + random(0, 29)
\set thread :course * 100 + random_zipfian(0, 3, 1.3)
BEGIN;
INSERT INTO posts (thread_id, author_id, body) VALUES (:thread, person(:student), 'Did anyone get part two?');
UPDATE threads SET last_post_at = now() WHERE id = :thread;
COMMIT;
