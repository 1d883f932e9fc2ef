\set form random(0, :users / 50 - 1)
\set course :form * 10 + random_zipfian(0, 5, 1.1)
\set student :form * 50 + random(0, 29)
\set assignment :course * 100 + random(2, 4)
\set score random(3, 10)
INSERT INTO grades (assignment_id, student_id, score) VALUES (:assignment, person(:student), :score)
ON CONFLICT (assignment_id, student_id) DO UPDATE SET score = excluded.score, graded_at = now();
