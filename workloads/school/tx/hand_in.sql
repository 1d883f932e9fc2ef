\set form random(0, :users / 50 - 1)
\set course :form * 10 + random_zipfian(0, 5, 1.1)
\set student :form * 50 + random(0, 29)
\set assignment :course * 100 + random(1, 3)
INSERT INTO submissions (assignment_id, student_id) VALUES (:assignment, person(:student))
ON CONFLICT (assignment_id, student_id) DO UPDATE SET attempt = submissions.attempt + 1, submitted_at = now();
