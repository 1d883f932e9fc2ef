-- A post in the forum that the whole school reads.
\set form random(0, :users / 50 - 1)
\set student :form * 50 + random(0, 29)
\set k random_zipfian(0, 90, 1.3)
BEGIN;
INSERT INTO posts (thread_id, author_id, body) VALUES ((school_of(:form) * 10 + 9) * 100 + :k, person(:student), 'Is the library open today?');
UPDATE threads SET last_post_at = now() WHERE id = (school_of(:form) * 10 + 9) * 100 + :k;
COMMIT;
