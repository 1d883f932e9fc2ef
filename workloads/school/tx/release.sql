-- A teacher releases an assignment's grades, or takes them back.
\set form random(0, :users / 50 - 1)
\set course :form * 10 + random_zipfian(0, 5, 1.1)
\set assignment :course * 100 + 3
\set release random(0, 2)
UPDATE grades SET released = :release > 0 WHERE assignment_id = :assignment;
