-- A student drops music, or takes it up again.
\set form random(0, :users / 50 - 1)
\set student :form * 50 + random(0, 29)
\set course :form * 10 + 5
UPDATE enrollments SET dropped_at = CASE WHEN dropped_at IS NULL THEN now() END WHERE course_id = :course AND person_id = person(:student);
