-- Work for the course that the whole school takes.
\set form random(0, :users / 50 - 1)
\set student :form * 50 + random(0, 29)
INSERT INTO submissions (assignment_id, student_id) VALUES ((school_of(:form) * 10 + 9) * 100 + 2, person(:student))
ON CONFLICT (assignment_id, student_id) DO UPDATE SET attempt = submissions.attempt + 1, submitted_at = now();
